package tideline.sync;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.sync.wire.Versions;

/**
 * Who a replica is.
 *
 * @param address where it listens for links, if it does
 * @param peers addresses of depots, in order of preference
 * @param fleet the fleet's name, if an operator gave one
 * @param linkVersion the newest version of the protocol that it offers. The simulator lowers it, to play an old release.
 */
public record Settings(
        String name,
        Role role,
        @Nullable String address,
        List<String> peers,
        @Nullable String fleet,
        Tuning tuning,
        int linkVersion) {
    public Settings(String name, Role role, @Nullable String address, List<String> peers, @Nullable String fleet) {
        this(name, role, address, peers, fleet, Tuning.DEFAULT, Versions.NEWEST);
    }

    public Settings withLinkVersion(int version) {
        return new Settings(name, role, address, peers, fleet, tuning, version);
    }
}
