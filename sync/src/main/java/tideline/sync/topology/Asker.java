package tideline.sync.topology;

import org.jspecify.annotations.Nullable;
import tideline.sync.link.Session;

/**
 * A replica that is restoring, and wants a depot's word.
 *
 * @param asking null if it is the peer of that link. Otherwise it lists no depot, and that peer has passed this on.
 */
record Asker(Session session, @Nullable Long asking) {
    static Asker peerOf(Session session) {
        return new Asker(session, null);
    }

    /** It stays the same when the link is reset. */
    String id() {
        return asking == null ? session.link().process() : Long.toHexString(asking);
    }

    /** The train whose upload it need not wait for, since it has all that from its own disk or by way of its neighbours. */
    String name() {
        return session.link().name();
    }
}
