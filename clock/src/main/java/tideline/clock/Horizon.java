package tideline.clock;

/**
 * A {@link Coverage} that no longer grows, for asking about millions of writes. It looks each clock up once, whereas a
 * coverage takes the lineage's lock for every write that it does not hold. For one thread at a time.
 */
public final class Horizon {
    private final Coverage held;
    private final LongTable firstMissingTicks = new LongTable(0);

    public Horizon(Coverage held) {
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
