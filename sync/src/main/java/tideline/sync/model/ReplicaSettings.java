package tideline.sync.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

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
 * @param newName whether an operator has said that no earlier disk has had this name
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
        boolean newName) {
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
                false);
    }

    public boolean hasNeighbours() {
        return !neighbours.isEmpty();
    }

    public ReplicaSettings withNeighbours(List<String> others) {
        return new ReplicaSettings(
                name,
                role,
                address,
                peers,
                others,
                fleet,
                catchUp,
                reclaimAfterMillis,
                tuning,
                linkVersion,
                minPeerVersion,
                newFleet,
                newName);
    }

    public ReplicaSettings withCatchUp(CatchUpMode mode) {
        return new ReplicaSettings(
                name,
                role,
                address,
                peers,
                neighbours,
                fleet,
                mode,
                reclaimAfterMillis,
                tuning,
                linkVersion,
                minPeerVersion,
                newFleet,
                newName);
    }

    public ReplicaSettings withReclaimAfter(long millis) {
        return new ReplicaSettings(
                name,
                role,
                address,
                peers,
                neighbours,
                fleet,
                catchUp,
                millis,
                tuning,
                linkVersion,
                minPeerVersion,
                newFleet,
                newName);
    }

    public ReplicaSettings withTuning(SyncTuning other) {
        return new ReplicaSettings(
                name,
                role,
                address,
                peers,
                neighbours,
                fleet,
                catchUp,
                reclaimAfterMillis,
                other,
                linkVersion,
                minPeerVersion,
                newFleet,
                newName);
    }

    public ReplicaSettings withLinkVersion(int version) {
        return new ReplicaSettings(
                name,
                role,
                address,
                peers,
                neighbours,
                fleet,
                catchUp,
                reclaimAfterMillis,
                tuning,
                version,
                minPeerVersion,
                newFleet,
                newName);
    }

    public ReplicaSettings withMinPeerVersion(int version) {
        return new ReplicaSettings(
                name,
                role,
                address,
                peers,
                neighbours,
                fleet,
                catchUp,
                reclaimAfterMillis,
                tuning,
                linkVersion,
                version,
                newFleet,
                newName);
    }

    public ReplicaSettings withNewFleet(boolean mayFound) {
        return new ReplicaSettings(
                name,
                role,
                address,
                peers,
                neighbours,
                fleet,
                catchUp,
                reclaimAfterMillis,
                tuning,
                linkVersion,
                minPeerVersion,
                mayFound,
                newName);
    }

    public ReplicaSettings withNewName(boolean isNew) {
        return new ReplicaSettings(
                name,
                role,
                address,
                peers,
                neighbours,
                fleet,
                catchUp,
                reclaimAfterMillis,
                tuning,
                linkVersion,
                minPeerVersion,
                newFleet,
                isNew);
    }
}
