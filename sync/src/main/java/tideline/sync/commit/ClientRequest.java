package tideline.sync.commit;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.record.Edit;
import tideline.sync.host.Environment;
import tideline.sync.model.RevertedException;
import tideline.sync.model.WriteOutcome;

/**
 * A client's edits, which share one fate.
 *
 * @param key what its tags are to be kept under in the {@link IdempotencyRecordFile}, if anything
 * @param vmGeneration when it came
 */
record ClientRequest(List<Edit> edits, @Nullable String key, long vmGeneration, Consumer<WriteOutcome> done) {
    static void requireOfThisGeneration(List<ClientRequest> requests, Environment env) throws RequestFault {
        long present = env.vmGeneration();
        for (ClientRequest request : requests) {
            if (request.vmGeneration != present) {
                throw new RequestFault(new RevertedException());
            }
        }
    }

    /** Its edits are then all copies of stranded writes, and get a clock and a commit to themselves. */
    boolean isSalvaged() {
        return !edits.isEmpty() && edits.getFirst().salvaged() != null;
    }
}
