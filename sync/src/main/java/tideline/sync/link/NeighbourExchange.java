package tideline.sync.link;

import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.log.LogExtent;
import tideline.sync.catchup.Outbound;
import tideline.sync.custody.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.model.Role;
import tideline.sync.wire.Message.HeldByDepots;
import tideline.sync.wire.Message.TreePlace;
import tideline.sync.wire.Peer;

/**
 * What one link carries for the sake of neighbours: each end's place in their tree, and word of what depots hold. Such
 * a train keeps all that no depot is known to hold, so without that word the log of one with no depot would only grow.
 */
public final class NeighbourExchange implements LinkFeature {
    private static final long HELD_INTERVAL_MILLIS = 2_000;

    private final Environment env;
    private final Peer peer;
    private final Outbound outbound;
    private final Confirmations confirmations;
    private @Nullable TreePlace peerPlace;
    private @Nullable TreePlace told;
    private long tellHeldMillis = Long.MIN_VALUE;

    /** The log as it was a moment ago. A depot that has confirmed it to its end holds its map. */
    private LogExtent uploading;

    public NeighbourExchange(Environment env, Peer peer, Outbound outbound, Confirmations confirmations) {
        this.env = env;
        this.peer = peer;
        this.outbound = outbound;
        this.confirmations = confirmations;
        uploading = env.log().extent();
    }

    /** Null unless the peer is a train with neighbours. */
    public @Nullable TreePlace peerPlace() {
        return peerPlace;
    }

    @Override
    public void register(MessageRoutes routes) {
        routes.add(TreePlace.class, this::on);
        routes.add(HeldByDepots.class, this::on);
    }

    private void on(TreePlace place) {
        MalformedException.unless(peer.role() == Role.TRAIN, "a depot speaks as a neighbour");
        peerPlace = place;
        env.changed();
    }

    /** It may be another depot that holds them, so no upload leaves anything out on this account. */
    private void on(HeldByDepots held) {
        MalformedException.unless(peer.isNeighbour(), "only neighbours speak for depots");
        CausalContext writes = env.causalContext(held.map());
        confirmations.relayed().note(peer.certificate(), writes);
        confirmations.noteHeldByDepot(writes);
    }

    public void tell(TreePlace place) {
        if (!place.equals(told)) {
            told = place;
            peer.send(place);
        }
    }

    /** For a link that is streaming. */
    public void shareHeldByDepots() {
        if (peer.isNeighbour() && env.nowMillis() >= tellHeldMillis) {
            tellHeldMillis = env.nowMillis() + HELD_INTERVAL_MILLIS;
            peer.send(new HeldByDepots(confirmations.heldByDepots()));
        } else if (peer.role() == Role.DEPOT && outbound.isConfirmedThrough(uploading.end())) {
            confirmations.noteHeldByDepot(env.causalContext(uploading.newest()));
            uploading = env.log().extent();
        }
    }
}
