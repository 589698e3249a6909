package tideline.cli.data;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.client.Tideline;

@Command(
        name = "accept-loss",
        description = "Ends a replica's wait for writes that are gone. It deletes nothing. Needs admin access.")
public final class AcceptLossCommand extends DataCommand {
    /**
     * Saves running salvage first, a gain that was not measured. Off because writes that could still be entered again
     * would be given up unread. Turn it on only if nobody wants them. See
     * journal/off-by-default.md.
     */
    @Option(
            names = "--force",
            description = "Even if salvage/ has intact writes that 'tideline salvage' has not printed.")
    private boolean force;

    /** Off because a thief's forgeries look the same as an honest train's unsigned writes. */
    @Option(
            names = "--trust",
            paramLabel = "TRAIN",
            description =
                    "Give up no writes, and only take those that this train carries without signatures. Name only a train that you know was not stolen.")
    private @Nullable String trusted;

    @Override
    ExitCode run(Tideline replica) throws IOException {
        if (trusted != null && force) {
            throw new IllegalArgumentException("--trust does not go with --force");
        }
        JsonNode answer = trusted == null ? replica.acceptLoss(force) : replica.trust(trusted);
        String givenUp = answer.path("given_up")
                .valueStream()
                .map(what -> "gave up " + what.asText() + "\n")
                .collect(joining());
        print(
                answer,
                (givenUp.isEmpty() ? "there was nothing to give up\n" : givenUp) + "the replica is "
                        + answer.path("state").asText() + "; writes that a peer does hold will still arrive");
        return answer.path("saved").asBoolean()
                ? ExitCode.DONE
                : fail(
                        ExitCode.NOT_YET,
                        "it is still fetching what its peers hold, or its disk is full or slow, so a restart now would bring the wait back");
    }
}
