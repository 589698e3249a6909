package tideline.sync.link;

import org.jspecify.annotations.Nullable;
import tideline.clock.MalformedException;
import tideline.log.Extent;
import tideline.sync.Role;
import tideline.sync.local.Confirmations;
import tideline.sync.local.Context;
import tideline.sync.send.Outbound;
import tideline.sync.wire.Message.HeldByDepots;
import tideline.sync.wire.Message.TreePlace;
import tideline.sync.wire.Peer;

/**
 * What one link carries for the sake of neighbours: each end's place in their tree, and word of what depots hold. Such
 * a train keeps all that no depot is known to hold, so without that word the log of one with no depot would only grow.
 */
final class NeighbourExchange {
    private static final long HELD_INTERVAL_MILLIS = 2_000;

    private final Context context;
    private final Peer peer;
    private final Outbound outbound;
    private final Confirmations confirmations;
    private @Nullable TreePlace peerPlace;
    private @Nullable TreePlace told;
    private long tellHeldMillis = Long.MIN_VALUE;

    /** The log as it was a moment ago. A depot that has confirmed it to its end holds its map. */
    private Extent uploading;

    NeighbourExchange(Context context, Peer peer, Outbound outbound, Confirmations confirmations) {
        this.context = context;
        this.peer = peer;
        this.outbound = outbound;
        this.confirmations = confirmations;
        uploading = context.log().extent();
    }

    /** Null unless the peer is a train with neighbours. */
    @Nullable
    TreePlace peerPlace() {
        return peerPlace;
    }

    void on(TreePlace place) {
        MalformedException.unless(peer.role() == Role.TRAIN, "a depot speaks as a neighbour");
        peerPlace = place;
        context.changed();
    }

    /** It may be another depot that holds them, so no upload leaves anything out on this account. */
    void on(HeldByDepots held) {
        MalformedException.unless(peer.isNeighbour(), "only neighbours speak for depots");
        confirmations.noteHeldByDepot(context.coverage(held.map()));
    }

    void tell(TreePlace place) {
        if (!place.equals(told) && peer.canTake(TreePlace.class)) {
            told = place;
            peer.send(place);
        }
    }

    /** For a link that is streaming. */
    void tick() {
        if (peer.isNeighbour() && context.nowMillis() >= tellHeldMillis) {
            tellHeldMillis = context.nowMillis() + HELD_INTERVAL_MILLIS;
            peer.send(new HeldByDepots(confirmations.heldByDepots()));
        } else if (peer.role() == Role.DEPOT && outbound.isConfirmedThrough(uploading.end())) {
            confirmations.noteHeldByDepot(context.coverage(uploading.newest()));
            uploading = context.log().extent();
        }
    }
}
