package tideline.sync;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.sync.wire.Versions;

/**
 * Who a replica is.
 *
 * @param address where it listens for links, if it does
 * @param peers addresses of depots, in order of preference
 * @param neighbours addresses of other trains to exchange writes with, and perhaps {@link #AUTO}
 * @param fleet the fleet's name, if an operator gave one
 * @param reclaimAfterMillis how long removals are kept, or {@link #NEVER}
 * @param linkVersion the newest version of the protocol that it offers. The simulator lowers it, to play an old release.
 * @param minPeerVersion a peer that speaks only older versions is sent no writes, though its own are taken
 */
public record Settings(
        String name,
        Role role,
        @Nullable String address,
        List<String> peers,
        List<String> neighbours,
        @Nullable String fleet,
        CatchUpMode catchUp,
        long reclaimAfterMillis,
        Tuning tuning,
        int linkVersion,
        int minPeerVersion) {
    public static final long NEVER = 0;

    /** Among the neighbours, stands for whichever trains are found on the local network. */
    public static final String AUTO = "auto";

    public Settings(String name, Role role, @Nullable String address, List<String> peers, @Nullable String fleet) {
        this(
                name,
                role,
                address,
                peers,
                List.of(),
                fleet,
                CatchUpMode.defaultFor(role),
                NEVER,
                Tuning.DEFAULT,
                Versions.NEWEST,
                Versions.OLDEST);
    }

    public boolean hasNeighbours() {
        return !neighbours.isEmpty();
    }

    public Settings withNeighbours(List<String> others) {
        return new Settings(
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
                minPeerVersion);
    }

    public Settings withCatchUp(CatchUpMode mode) {
        return new Settings(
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
                minPeerVersion);
    }

    public Settings withReclaimAfter(long millis) {
        return new Settings(
                name, role, address, peers, neighbours, fleet, catchUp, millis, tuning, linkVersion, minPeerVersion);
    }

    public Settings withTuning(Tuning other) {
        return new Settings(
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
                minPeerVersion);
    }

    public Settings withLinkVersion(int version) {
        return new Settings(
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
                minPeerVersion);
    }

    public Settings withMinPeerVersion(int version) {
        return new Settings(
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
                version);
    }
}
