package tideline.sync;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Who a replica is.
 *
 * @param peers addresses of depots, in order of preference
 * @param fleet the fleet's name, if an operator gave one; otherwise the first depots agree on a random id
 */
public record Settings(
        String name,
        Role role,
        List<String> peers,
        @Nullable String fleet,
        Tuning tuning) {
    public Settings(String name, Role role, List<String> peers, @Nullable String fleet) {
        this(name, role, peers, fleet, Tuning.DEFAULT);
    }
}
