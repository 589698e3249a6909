package tideline.sync.link;

import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.catchup.Outbound;
import tideline.sync.host.Environment;
import tideline.sync.wire.Peer;

/**
 * Why a peer is too old to be served, and what must be had from it before it is told so.
 *
 * <p>A refusal is the only way to tell version 2 anything, and it ends the link. But the peer may hold the only copy of
 * some writes. So its requests go unanswered while those come in, and the refusal follows. It then dials again, with
 * whatever it has written since.
 *
 * @param heldByPeer its map when the link came up, so that a peer which never stops writing is still told
 */
record OutdatedPeer(String reason, ClockMap heldByPeer) {
    /** Null if the peer can be served. */
    static @Nullable OutdatedPeer of(Peer peer, ClockMap newest, CausalContext held, Environment env) {
        int least = env.settings().minPeerVersion();
        if (peer.version() < least) {
            String reason = "%s serves link version %d and up, and %s speaks %d: upgrade it. Its writes are still taken"
                    .formatted(env.name(), least, peer.name(), peer.version());
            return new OutdatedPeer(reason, newest);
        }
        if (env.isBelowCutoff(held) && !Outbound.canSendSnapshot(peer, held, env)) {
            String reason =
                    "%s has reclaimed tombstones that %s lacks, and would keep deleted records: upgrade it. Its writes are still taken"
                            .formatted(env.name(), peer.name());
            return new OutdatedPeer(reason, newest);
        }
        return null;
    }

    boolean isDue(Environment env) {
        return env.causalContext(env.newest()).covers(heldByPeer);
    }
}
