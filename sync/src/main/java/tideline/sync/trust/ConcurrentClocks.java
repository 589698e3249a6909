package tideline.sync.trust;

import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;

/**
 * Bounds how many heads each train adds to this replica's map on its own word. Every link carries the whole map, so a thief
 * could otherwise make it too large for any link, for good. Heads that it has given to other replicas do not count here,
 * or a neighbour that carried one of them would be refused too. On the loop.
 */
final class ConcurrentClocks {
    static final int MOST_FROM_A_TRAIN = 64;

    private final Environment env;
    private final Map<String, ClockMap> takenFrom = new HashMap<>();

    ConcurrentClocks(Environment env) {
        this.env = env;
    }

    /** Counts these writes of the train's own, unless they are too many. Asking again takes no more room. */
    boolean allow(String train, UnaryOperator<ClockMap> advance, ClockMap own) {
        ClockMap heads = takenFrom.getOrDefault(train, ClockMap.EMPTY);
        ClockMap counted = heads.union(own);
        heads = advance.apply(heads).where(head -> counted.headTick(head.clock()) > 0);
        if (heads.size() > MOST_FROM_A_TRAIN) {
            // The clocks that followed these may have come by way of other depots.
            heads = heads.where(head ->
                    env.newest().headTick(head.clock()) > 0 || !env.logged().covers(head));
        }
        if (heads.size() > MOST_FROM_A_TRAIN) {
            return false;
        }
        takenFrom.put(train, heads);
        return true;
    }
}
