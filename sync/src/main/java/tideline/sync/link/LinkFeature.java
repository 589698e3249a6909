package tideline.sync.link;

import java.util.List;
import java.util.function.Consumer;
import tideline.clock.ClockMap;
import tideline.record.block.Block;
import tideline.sync.wire.Message;

/** One feature's conversation on one link that is up. It lives as long as the link, and runs on the loop. */
public interface LinkFeature {
    /** Returns false for a message of another feature. */
    boolean on(Message.Tagged message);

    /** Sends whatever has become due. It is called for every link whenever anything changes, so it must be cheap. */
    default void pump() {}

    /** See {@link tideline.sync.wire.Peer#willSendWrites}. */
    default void willSendWrites(long logPosition) {}

    /** See {@link tideline.sync.delta.DeltaReceiver.Listener#mayLog}. */
    default boolean mayLog(List<Block> blocks, Consumer<List<Block>> logPart) {
        return true;
    }

    /** See {@link tideline.sync.catchup.Inbound.Listener#mayClaim}. */
    default boolean mayClaim(ClockMap claimed) {
        return true;
    }

    /** The link is down. */
    default void close() {}
}
