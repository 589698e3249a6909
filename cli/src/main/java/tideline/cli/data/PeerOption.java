package tideline.cli.data;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tideline.client.Saved;

/** The flags with which a command that writes waits for a second replica. */
final class PeerOption {
    private enum WaitFor {
        PEER
    }

    @Option(names = "--wait-for", paramLabel = "peer", description = "Wait until a second replica has the write.")
    private @Nullable WaitFor waitFor;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "How long to wait. Default: 10s.")
    private Duration timeout = Duration.ofSeconds(10);

    /** Null for no wait. */
    @Nullable
    Duration timeout() {
        return waitFor == WaitFor.PEER ? timeout : null;
    }

    ExitCode outcomeOf(Saved saved) {
        return waitFor == WaitFor.PEER && !saved.onPeer()
                ? DataCommand.fail(
                        ExitCode.NOT_YET,
                        "saved here, but no peer has it yet; it is sent as soon as one can be reached")
                : ExitCode.DONE;
    }
}
