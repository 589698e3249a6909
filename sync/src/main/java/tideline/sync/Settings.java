package tideline.sync;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Who a replica is.
 *
 * @param address where it listens for links, if it does
 * @param peers addresses of depots, in order of preference
 * @param fleet the fleet's name, if an operator gave one
 */
public record Settings(
        String name,
        Role role,
        @Nullable String address,
        List<String> peers,
        @Nullable String fleet,
        Tuning tuning) {
    public Settings(String name, Role role, @Nullable String address, List<String> peers, @Nullable String fleet) {
        this(name, role, address, peers, fleet, Tuning.DEFAULT);
    }
}
