package tideline.sync.state;

import tideline.clock.ClockMap;
import tideline.sync.host.Environment;

/** Writes that a standby peer has announced and the tree has not brought. Tells a tree that is slow from a broken one. */
public final class StallDetector {
    private static final long STALL_MILLIS = 1_000;

    /** Even a tree that is still delivering is not waited for longer. */
    private static final long PATIENCE_MILLIS = 15_000;

    private final ClockMap announced;
    private final long sinceMillis;
    private long missingWrites = Long.MAX_VALUE;
    private long countedMillis;
    private boolean stalled;

    StallDetector(ClockMap announced, long sinceMillis) {
        this.announced = announced;
        this.sinceMillis = sinceMillis;
        this.countedMillis = sinceMillis;
    }

    public long sinceMillis() {
        return sinceMillis;
    }

    /** Whether none of it came in the last second that was watched. It is first counted when it is a second old. */
    public boolean isHopeless(Environment env) {
        long nowMillis = env.nowMillis();
        if (nowMillis - countedMillis >= STALL_MILLIS) {
            long stillMissing = env.causalContext(env.newest()).countMissing(announced);
            stalled = stillMissing == missingWrites;
            missingWrites = stillMissing;
            countedMillis = nowMillis;
        }
        return stalled || nowMillis - sinceMillis >= PATIENCE_MILLIS;
    }
}
