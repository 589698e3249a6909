package tideline.sync.model;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.record.range.RangeSet;

/**
 * Who a replica is.
 *
 * @param address where it listens for links, if it does
 * @param peers addresses of depots, in order of preference
 * @param neighbours addresses of other trains to exchange writes with, and perhaps {@link #AUTO}
 * @param fleet the fleet's name, if an operator gave one
 * @param reclaimAfterMillis how long tombstones are kept, or {@link #NEVER}
 * @param linkVersion the newest version of the protocol that it offers. The simulator lowers it, to play an old release.
 * @param minPeerVersion a peer that speaks only older versions is sent no writes, though its own are taken
 * @param newFleet whether an operator has said that this depot, if its folder belongs to no fleet yet, may found one
 * @param scope the records that its flags ask it to hold
 */
public record ReplicaSettings(
        String name,
        Role role,
        @Nullable String address,
        List<String> peers,
        List<String> neighbours,
        @Nullable String fleet,
        CatchUpMode catchUp,
        long reclaimAfterMillis,
        SyncTuning tuning,
        int linkVersion,
        int minPeerVersion,
        boolean newFleet,
        RangeSet scope) {
    public static final long NEVER = 0;

    /** Among the neighbours, stands for whichever trains are found on the local network. */
    public static final String AUTO = "auto";

    public ReplicaSettings(
            String name, Role role, @Nullable String address, List<String> peers, @Nullable String fleet) {
        this(
                name,
                role,
                address,
                peers,
                List.of(),
                fleet,
                CatchUpMode.defaultFor(role),
                NEVER,
                SyncTuning.DEFAULT,
                ProtocolVersions.NEWEST,
                ProtocolVersions.OLDEST,
                false,
                RangeSet.ALL);
    }

    public boolean hasNeighbours() {
        return !neighbours.isEmpty();
    }

    public ReplicaSettings withNeighbours(List<String> others) {
        return with(copy -> copy.neighbours = others);
    }

    public ReplicaSettings withCatchUp(CatchUpMode mode) {
        return with(copy -> copy.catchUp = mode);
    }

    public ReplicaSettings withReclaimAfter(long millis) {
        return with(copy -> copy.reclaimAfterMillis = millis);
    }

    public ReplicaSettings withTuning(SyncTuning other) {
        return with(copy -> copy.tuning = other);
    }

    public ReplicaSettings withLinkVersion(int version) {
        return with(copy -> copy.linkVersion = version);
    }

    public ReplicaSettings withMinPeerVersion(int version) {
        return with(copy -> copy.minPeerVersion = version);
    }

    public ReplicaSettings withNewFleet(boolean mayFound) {
        return with(copy -> copy.newFleet = mayFound);
    }

    public ReplicaSettings withScope(RangeSet ranges) {
        return with(copy -> copy.scope = ranges);
    }

    private ReplicaSettings with(Consumer<Copy> change) {
        var copy = new Copy();
        change.accept(copy);
        return new ReplicaSettings(
                name,
                role,
                address,
                peers,
                copy.neighbours,
                fleet,
                copy.catchUp,
                copy.reclaimAfterMillis,
                copy.tuning,
                copy.linkVersion,
                copy.minPeerVersion,
                copy.newFleet,
                copy.scope);
    }

    private final class Copy {
        List<String> neighbours = neighbours();
        CatchUpMode catchUp = catchUp();
        long reclaimAfterMillis = reclaimAfterMillis();
        SyncTuning tuning = tuning();
        int linkVersion = linkVersion();
        int minPeerVersion = minPeerVersion();
        boolean newFleet = newFleet();
        RangeSet scope = scope();
    }
}
