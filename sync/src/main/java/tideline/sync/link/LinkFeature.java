package tideline.sync.link;

import java.util.List;
import java.util.function.Consumer;
import tideline.clock.ClockMap;
import tideline.record.block.Block;
import tideline.sync.custody.Copies;

/** One feature's conversation on one link that is up. It lives as long as the link, and runs on the loop. */
public interface LinkFeature {
    /** Names the messages that it takes. */
    void register(MessageRoutes routes);

    /** Called once, before the map of the peer's handshake confirms or settles anything. */
    default void start(Copies atPeer) {}

    /** The peer has announced a map, in the handshake or since. */
    default void onPeerHolds(Copies atPeer) {}

    /** Sends whatever has become due. It is called for every link whenever anything changes, so it must be cheap. */
    default void pump() {}

    /** The connection has room again. */
    default void onWritable() {
        pump();
    }

    /** Called twice a second. */
    default void onTimer() {}

    /** Sends what must go just ahead of a heartbeat. */
    default void beforeHeartbeat() {}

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
