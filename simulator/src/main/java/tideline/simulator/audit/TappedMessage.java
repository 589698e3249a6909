package tideline.simulator.audit;

import java.util.function.Supplier;
import tideline.simulator.model.WriteSet;
import tideline.sync.wire.Message;

/**
 * A message, and the truth about its sender when it left.
 *
 * @param announced what its map, or else its log, held
 * @param lacked a backlog that it was owed by a third depot
 * @param share with a heartbeat on a link that carries shares: writes of its trains and clients that no other depot held
 */
public record TappedMessage(Message message, WriteSet announced, Lacked lacked, WriteSet share) {
    /** @param writes fewer later on, if their holder has lost some since */
    public record Lacked(String holder, Supplier<WriteSet> writes) {
        public static final Lacked NOTHING = new Lacked("", () -> WriteSet.EMPTY);
    }
}
