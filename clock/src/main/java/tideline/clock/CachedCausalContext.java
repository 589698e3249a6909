package tideline.clock;

/**
 * A {@link CausalContext} that no longer grows, for asking about millions of writes. It looks each clock up once, whereas a
 * coverage takes the lineage's lock for every write that it does not hold. For one thread at a time.
 */
public final class CachedCausalContext {
    private final CausalContext held;
    private final LongTable firstMissingTicks = new LongTable(0);

    public CachedCausalContext(CausalContext held) {
        this.held = held;
    }

    public boolean covers(long clock, long tick) {
        long firstMissing = firstMissingTicks.get(clock);
        if (firstMissing == 0) {
            firstMissing = held.tickOf(clock) + 1;
            firstMissingTicks.raise(clock, firstMissing);
        }
        return tick < firstMissing;
    }
}
