package tideline.sync.link;

import tideline.sync.wire.Message;

/** One feature's conversation on one link that is up. It lives as long as the link, and runs on the loop. */
public interface LinkFeature {
    /** Returns false for a message of another feature. */
    boolean on(Message.Tagged message);

    /** Sends whatever has become due. It is called for every link whenever anything changes, so it must be cheap. */
    default void pump() {}

    /** See {@link tideline.sync.wire.Peer#willSendWrites}. */
    default void willSendWrites(long logPosition) {}

    /** The link is down. */
    default void close() {}
}
