package tideline.sync.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;

/**
 * Picks out the maps of one link that must outlive it: those that fell due while the peer was still being heard. Later
 * ones do not, or every depot that died under load would be owed its last few writes for ever.
 */
final class DueBacklog {
    /** Far more than an honest peer sends within the grace. */
    private static final int MOST_WAITING = 32;

    private record Waiting(ClockMap map, long dueMillis) {}

    private final List<Waiting> waiting = new ArrayList<>();

    void add(ClockMap map, long dueMillis) {
        if (waiting.size() == MOST_WAITING) {
            waiting.removeLast();
        }
        waiting.add(new Waiting(map, dueMillis));
    }

    /** The latest that has fallen due since the last call. It includes those before it. */
    @Nullable
    ClockMap take(long heardMillis) {
        for (int i = waiting.size() - 1; i >= 0; i--) {
            if (waiting.get(i).dueMillis() <= heardMillis) {
                ClockMap due = waiting.get(i).map();
                waiting.subList(0, i + 1).clear();
                return due;
            }
        }
        return null;
    }
}
