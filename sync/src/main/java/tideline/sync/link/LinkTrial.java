package tideline.sync.link;

import tideline.sync.local.Context;

/**
 * Finds out whether a slow fetcher is held back by a link of its own, or by one that its whole yard shares. Only
 * trying can tell. So now and then one child goes to its depot for a moment, and stays if that is much quicker.
 */
final class LinkTrial {
    static final long TRIAL_MILLIS = 4_000;

    /** On a shared link, trials then waste under a tenth of its time. */
    private static final long INTERVAL_MILLIS = 20_000;

    private static final long LONG_WAIT_MILLIS = 90_000;

    private final Context context;
    private long sinceMillis;
    private long sinceLogEnd;
    private double followingWritesAMilli;

    LinkTrial(Context context) {
        this.context = context;
        restart();
    }

    void restart() {
        sinceMillis = context.nowMillis();
        sinceLogEnd = context.log().extent().end();
    }

    /** Whether a trial should begin now. If so, it counts as begun. */
    boolean isDue(long missingWrites) {
        if (context.nowMillis() - sinceMillis < INTERVAL_MILLIS) {
            return false;
        }
        followingWritesAMilli = writesAMilli();
        restart();
        return missingWrites > followingWritesAMilli * LONG_WAIT_MILLIS;
    }

    boolean hasSucceeded() {
        return writesAMilli() > 2 * followingWritesAMilli;
    }

    private double writesAMilli() {
        return (double) (context.log().extent().end() - sinceLogEnd) / Math.max(1, context.nowMillis() - sinceMillis);
    }
}
