package tideline.cli.data;

import picocli.CommandLine.Option;
import tideline.client.Tideline;

/** The flag of the commands that a restoring replica would refuse. */
final class PartialOption {
    /**
     * Gives an answer where a restoring replica would give 503, a gain that was not measured. Off because "no such
     * record" may then be wrong. Turn it on where part of the data is better than none, as for a crew with a new disk
     * in a tunnel. See journal/off-by-default.md.
     */
    @Option(
            names = "--allow-partial",
            description = "Go by what a restoring replica holds, though it may lack any record.")
    private boolean allowed;

    boolean isAllowed() {
        return allowed;
    }

    Tideline applyTo(Tideline replica) {
        return allowed ? replica.allowingPartial() : replica;
    }
}
