package tideline.sync.custody;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.TickSet;
import tideline.sync.host.Environment;
import tideline.sync.model.Role;
import tideline.sync.wire.ParcelMessage.Unsettled;
import tideline.sync.wire.Peer;

/** Which of the writes that are unsettled here the peer on one link has said that it keeps, logged or parked. */
public final class PeerCustody {
    private final Environment env;
    private final Peer peer;
    private final UnsettledWrites unsettled;
    private TickSet kept = new TickSet();
    private boolean hasOutbox = true;
    private Predicate<ClockMap> hasUsersOf = _ -> true;

    /** The writes of the peer's first offer that have yet to arrive. */
    private @Nullable TickSet backlog;

    public PeerCustody(Environment env, Peer peer, UnsettledWrites unsettled) {
        this.peer = peer;
        this.env = env;
        this.unsettled = unsettled;
    }

    public void noteKept(TickSet writes) {
        kept.add(writes);
        kept = kept.within(unsettled.all());
    }

    /** The peer has no outbox, so nothing need wait for it to keep a parcel. */
    public void noteNoOutbox() {
        hasOutbox = false;
    }

    /** For a peer that is sent its users apart from the writes, and must have them first. */
    public void awaitUsers(Predicate<ClockMap> hasThemAsOf) {
        hasUsersOf = hasThemAsOf;
    }

    /** Whether each change to a user among these writes will be in effect at the peer as soon as it shows them. */
    public boolean hasUsersOf(ClockMap map) {
        return hasUsersOf.test(map);
    }

    /** It may have kept them before, and have dropped them since for their copies. */
    public void noteLacking(TickSet writes) {
        kept = kept.minus(writes);
    }

    /** The peer offers these writes, and this replica lacks them. */
    public void noteOnlyAtPeer(TickSet writes) {
        backlog = backlog == null ? writes : backlog.within(writes);
    }

    /** Whether the peer is still sending the parcels that it came with. */
    public boolean isUploadingBacklog() {
        return backlog != null && !backlog.isEmpty();
    }

    /** Goes before a message of writes. A depot settles another depot's by logging them, and so need not be told. */
    public void warnOf(Unsettled writes) {
        if (hasOutbox && !writes.isNone() && !(env.isDepot() && peer.role() == Role.DEPOT)) {
            peer.send(writes);
        }
    }

    /** Not a copy. */
    public TickSet kept() {
        return kept;
    }

    /** The unsettled ones among these writes that the peer is not known to keep. */
    public TickSet lackingAmong(TickSet writes) {
        return writes.within(unsettled.all()).minus(kept);
    }

    /** Whether the peer could install a snapshot of this map, and hold no unsettled write without its parcel. */
    public boolean keepsParcelsOf(ClockMap map) {
        return !hasOutbox
                || unsettled.areAllSettled(map)
                || unsettled.all().within(env.causalContext(map)).minus(kept).isEmpty();
    }
}
