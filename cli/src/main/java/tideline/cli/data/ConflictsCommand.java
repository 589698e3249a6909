package tideline.cli.data;

import java.io.IOException;
import picocli.CommandLine.Command;
import tideline.client.Tideline;

@Command(
        name = "conflicts",
        description = "Lists the records that hold concurrent values which differ.",
        footer = "%nSettle one with: tideline patch COLLECTION ID '{\"field\":value}' --resolves TAG")
public final class ConflictsCommand extends ReadCommand {
    @Override
    ExitCode read(Tideline replica) throws IOException {
        printAll(
                replica.conflicts()
                        .filter(record -> !HumanText.conflicts(record).isEmpty()),
                record -> record.collection() + "/" + record.id() + "  " + record.body() + HumanText.conflicts(record));
        return ExitCode.DONE;
    }
}
