package tideline.cli.data;

import java.io.IOException;
import picocli.CommandLine.Command;
import tideline.client.Tideline;

@Command(
        name = "conflicts",
        description = "Lists the records that hold concurrent values which differ.",
        footer = {
            "%nTo settle one, look at it with `tideline get`, which gives its ETag, and then:",
            "  tideline patch COLLECTION ID '{\"field\":value}' --resolves TAG --if-match ETAG"
        })
public final class ConflictsCommand extends ReadCommand {
    @Override
    ExitCode read(Tideline replica) throws IOException {
        printAll(
                replica.conflicts()
                        .filter(record -> !HumanText.conflicts(record).isEmpty()),
                record -> record.collection() + "/" + HumanText.row(record));
        return ExitCode.DONE;
    }
}
