package tideline.sync.link;

import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.model.ProtocolVersions;

/**
 * Refuses a peer that is too old to be served, once its writes have been fetched.
 *
 * <p>A refusal ends the link, but the peer may hold the only copy of some writes. So its requests go unanswered while those
 * come in. It is then sent a map, which confirms them, and is given a moment to check that map. The refusal follows, and the
 * peer dials again with whatever it has written since.
 */
final class OutdatedPeer {
    private final Environment env;
    private final Link link;
    private final String reason;

    /** The peer's map when the link came up, so that a peer which never stops writing is still told. */
    private final ClockMap heldByPeer;

    /** Null until all of that map is held here. */
    private @Nullable Long confirmedMillis;

    private OutdatedPeer(Environment env, Link link, String reason, ClockMap heldByPeer) {
        this.env = env;
        this.link = link;
        this.reason = reason;
        this.heldByPeer = heldByPeer;
    }

    /** Null if the peer can be served. */
    static @Nullable OutdatedPeer of(Link link, ClockMap newest, Environment env) {
        int least = env.settings().minPeerVersion();
        if (link.version() < ProtocolVersions.APPLICATIONS
                && (env.store().hasInternalRecords()
                        || !env.store().updatedFields().isEmpty())) {
            // It would refuse every block and snapshot that has a user, history, a counter or a set, and ask again at
            // once.
            least = Math.max(least, ProtocolVersions.APPLICATIONS);
        }
        if (link.version() >= least) {
            return null;
        }
        String reason = "%s serves link version %d and up, and %s speaks %d: upgrade it. Its writes are still taken"
                .formatted(env.name(), least, link.name(), link.version());
        return new OutdatedPeer(env, link, reason, newest);
    }

    void pump(OwnAnnouncements told) {
        if (confirmedMillis == null) {
            if (env.causalContext(env.newest()).covers(heldByPeer)) {
                confirmedMillis = env.nowMillis();
                told.sendMap(true);
            }
        } else if (link.hasHadItsSaySince(confirmedMillis)) {
            link.refuse(reason);
        }
    }
}
