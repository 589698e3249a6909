package tideline.server.api.call;

import static java.util.stream.Collectors.joining;

import tideline.server.api.json.StateHeader;
import tideline.server.http.Problem;
import tideline.sync.model.ReplicaState;

/** A restoring replica may lack any record, so it answers from what it holds only to a call that asks for that. */
public final class PartialAnswers {
    private static final int MOST_WAITS = 3;

    private PartialAnswers() {}

    public static boolean areWithheld(ReplicaState state, Call call) {
        return state == ReplicaState.RESTORING && !call.allowsPartial();
    }

    public static Problem refusal(BlockingReplica replica) {
        return refusal(
                replica,
                "so it may lack what this call depends on, and nothing was changed. Wait until it is current, ask"
                        + " another replica, or add allow_partial=true (--allow-partial) to go by what it holds.");
    }

    /**
     * The answer for a record, a field or a user that the store does not show. A restoring replica cannot say that it does
     * not exist, even to a call that allows a partial answer.
     *
     * @param state from before the read
     * @param detail for the 404
     */
    public static Problem absence(BlockingReplica replica, ReplicaState state, String detail) {
        return state == ReplicaState.RESTORING
                ? refusal(
                        replica,
                        "so it cannot tell whether that exists. Ask again with wait_for=current, or ask another replica.")
                : new Problem(404, detail).withHeader(StateHeader.NAME, state.toString());
    }

    public static Problem inPlaceOfSync(BlockingReplica replica) {
        return refusal(replica, "so it may lack records. Wait until it is current, or ask another replica.");
    }

    public static Problem refusal(BlockingReplica replica, String consequence) {
        String waits = replica.waitingFor().stream()
                .limit(MOST_WAITS)
                .map(wait -> " Held up: " + wait.message() + ".")
                .collect(joining());
        return Problem.unavailable("This replica is restoring, " + consequence + waits)
                .withHeader(StateHeader.NAME, ReplicaState.RESTORING.toString());
    }
}
