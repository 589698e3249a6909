package tideline.sync.topology;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.wire.Message.Heartbeat;

/**
 * Finds the depots that answer far later than most do. If most are late, the fault is here or everywhere, and moving
 * streams would only add to it.
 *
 * <p>One pause of a collector or a host, at either end, makes a heartbeat or two late. So lateness counts only if it lasts,
 * or if this replica is about to leave {@code current} for it.
 */
final class SlowDepots {
    /** On a quiet depot, a heartbeat that has fallen due waits up to half a second for the next tick. */
    private static final long USUAL_SILENCE_MILLIS = Heartbeat.INTERVAL_MILLIS + 500;

    private static final long MARGIN_MILLIS = 400;
    private static final long CONFIRMING_MARGIN_MILLIS = 1_200;

    /** A slow depot seems quick again once it has been relieved of its streams. */
    private static final long MEMORY_MILLIS = 30_000;

    /** Lateness lasts if it is seen at half of so many ticks, which are half a second apart. */
    private static final int WATCHED_TICKS = 10;

    private final Environment env;

    // Both by boot. The second has a bit for each watched tick at which the depot was late.
    private final Map<Long, Long> slowUntilMillis = new TreeMap<>();
    private final Map<Long, Integer> lateTicks = new TreeMap<>();

    SlowDepots(Environment env) {
        this.env = env;
    }

    boolean has(Session depot) {
        return slowUntilMillis.containsKey(depot.bootId());
    }

    Set<Long> boots() {
        return Collections.unmodifiableSet(slowUntilMillis.keySet());
    }

    void onTimer(List<Session> sessions) {
        long nowMillis = env.nowMillis();
        slowUntilMillis.values().removeIf(until -> until <= nowMillis);
        lateTicks.replaceAll((_, ticks) -> (ticks << 1) & ((1 << WATCHED_TICKS) - 1));
        lateTicks.values().removeIf(ticks -> ticks == 0);
        List<Session> depots = sessions.stream().filter(Session::isDepot).toList();
        if (depots.size() < 2) {
            // There is nothing to compare with, and no other way for the writes.
            slowUntilMillis.clear();
            return;
        }
        long usualMillis =
                depots.stream().mapToLong(SlowDepots::delayMillis).sorted().toArray()[(depots.size() - 1) / 2];
        for (Session depot : depots) {
            if (delayMillis(depot) > 3 * usualMillis + MARGIN_MILLIS
                    || unconfirmedMillis(depot) > 3 * usualMillis + CONFIRMING_MARGIN_MILLIS) {
                int ticks = lateTicks.merge(depot.bootId(), 1, (earlier, now) -> earlier | now);
                if (2 * Integer.bitCount(ticks) >= WATCHED_TICKS
                        || depot.heard().isHoldingUp(depot.heardMillis())) {
                    slowUntilMillis.put(depot.bootId(), nowMillis + MEMORY_MILLIS);
                }
            }
        }
    }

    /** A receiver may end a stream without a word, and what was sent on it is then never confirmed. */
    private static long unconfirmedMillis(Session depot) {
        return depot.isStreaming() ? depot.outbound().unconfirmedMillis() : 0;
    }

    private static long delayMillis(Session depot) {
        return Math.max(depot.heard().roundTripMillis(), depot.link().silentMillis() - USUAL_SILENCE_MILLIS);
    }
}
