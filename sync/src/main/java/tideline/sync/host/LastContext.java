package tideline.sync.host;

import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;

/**
 * Keeps what has been worked out about one map, which in a storm every handshake would work out again. Thread-safe: even a
 * question changes a {@link CausalContext}, so each thread has its own.
 */
public final class LastContext {
    private record Last(ClockMap map, CausalContext context) {}

    @SuppressWarnings("ThreadLocalUsage") // One process can run many replicas, each with its own lineage.
    private final ThreadLocal<Last> ofThread = new ThreadLocal<>();

    /** Nothing may be added to it. */
    @SuppressWarnings("ReferenceEquality") // Maps are immutable, and comparing contents would cost what it saves.
    CausalContext of(ClockMap wanted, Lineage lineage) {
        if (ofThread.get() instanceof Last last && last.map == wanted) {
            return last.context;
        }
        var context = new CausalContext(lineage, wanted);
        ofThread.set(new Last(wanted, context));
        return context;
    }
}
