package tideline.cli.data;

import picocli.CommandLine.Option;
import tideline.client.Tideline;

/** The flag of the commands that a restoring replica would refuse. */
final class PartialOption {
    @Option(
            names = "--allow-partial",
            description = "Go by what a restoring replica holds, though it may lack any record.")
    private boolean allowed;

    Tideline applyTo(Tideline replica) {
        return allowed ? replica.allowingPartial() : replica;
    }
}
