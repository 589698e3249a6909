package tideline.cli.data;

import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.client.FleetStatus;
import tideline.client.Tideline;

@Command(name = "fleet", description = "Shows the whole fleet, from any depot: who is behind, silent or out of date.")
public final class FleetCommand extends DataCommand {
    private static final int MOST_ROWS = 25;

    @Option(names = "--all", description = "List every replica, and not only the " + MOST_ROWS + " most urgent.")
    private boolean all;

    @Option(
            names = "--retire",
            paramLabel = "NAME",
            description = "Take a scrapped replica off every depot's list. Needs admin access.")
    private @Nullable String retire;

    @Override
    ExitCode run(Tideline depot) throws IOException {
        if (retire == null) {
            FleetStatus fleet = depot.fleet();
            print(fleet, FleetReport.describe(fleet, all ? Integer.MAX_VALUE : MOST_ROWS));
        } else if (depot.retire(retire)) {
            print(Map.of("retired", true), retire + " is off the list, until it links again");
        } else {
            return fail(ExitCode.FAILED, "no replica called " + retire + " is listed");
        }
        return ExitCode.DONE;
    }
}
