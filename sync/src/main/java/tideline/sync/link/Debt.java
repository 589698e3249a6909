package tideline.sync.link;

import tideline.clock.ClockMap;
import tideline.sync.local.Context;

/** Writes that a standby peer has announced and the tree has not brought. Tells a tree that is slow from a broken one. */
final class Debt {
    private static final long STALL_MILLIS = 1_000;

    /** Even a tree that is still delivering is not waited for longer. */
    private static final long PATIENCE_MILLIS = 15_000;

    private final ClockMap announced;
    private final long sinceMillis;
    private long missingWrites = Long.MAX_VALUE;
    private long countedMillis;
    private boolean stalled;

    Debt(ClockMap announced, long sinceMillis) {
        this.announced = announced;
        this.sinceMillis = sinceMillis;
        this.countedMillis = sinceMillis;
    }

    long sinceMillis() {
        return sinceMillis;
    }

    /** Whether none of it came in the last second that was watched. It is first counted when it is a second old. */
    boolean isHopeless(Context context) {
        long nowMillis = context.nowMillis();
        if (nowMillis - countedMillis >= STALL_MILLIS) {
            long stillMissing = context.coverage(context.newest()).countMissing(announced);
            stalled = stillMissing == missingWrites;
            missingWrites = stillMissing;
            countedMillis = nowMillis;
        }
        return stalled || nowMillis - sinceMillis >= PATIENCE_MILLIS;
    }
}
