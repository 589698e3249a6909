package tideline.cli.data;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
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

    @Override
    ExitCode run(Tideline replica) throws IOException {
        JsonNode answer = replica.acceptLoss(force);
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
