package tideline.server.api.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.json.JsonOutput;
import tideline.server.http.Problem;
import tideline.server.http.Response;
import tideline.sync.model.ReplicaState;

/** The call with which an operator ends a wait for writes that are gone. */
public record AcceptLossCall(BlockingReplica replica) {
    private static final Duration SAVING = Duration.ofSeconds(10);

    /** @param saved false while peers are delivering, or the disk is full or slow. A restart would bring the wait back. */
    public record Accepted(List<String> givenUp, boolean saved, ReplicaState state) {}

    public Response accept(Call call) throws IOException {
        boolean isForced = isForced(call);
        Accepted accepted =
                call.target().query().containsKey("trust") ? trust(call.text("trust"), isForced) : giveUp(isForced);
        return JsonOutput.object(200, json -> JsonOutput.writeMembers(json, accepted));
    }

    private Accepted trust(String train, boolean isForced) throws IOException {
        if (isForced) {
            throw Problem.badRequest("'trust' does not go with 'force'.");
        }
        String givenUp = replica.waiveSignatures(train)
                .orElseThrow(
                        () -> Problem.badRequest("No writes from '" + train + "' are waiting for a signature here."));
        return new Accepted(List.of(givenUp), replica.awaitWaiverUsed(train, SAVING), replica.state());
    }

    private Accepted giveUp(boolean isForced) throws IOException {
        List<String> givenUp = replica.acceptLoss(isForced)
                .orElseThrow(() -> new Problem(
                        409,
                        "Intact writes wait in salvage/. Stop the replica, keep what 'tideline salvage' prints, and try"
                                + " again; or else force it."));
        return new Accepted(givenUp, replica.awaitLossAccepted(SAVING), replica.state());
    }

    private static boolean isForced(Call call) {
        return switch (call.parameter("force")) {
            case null -> false;
            case "false" -> false;
            case "true" -> true;
            default -> throw Problem.badRequest("'force' is true or false.");
        };
    }
}
