package tideline.sync.fleet;

import tideline.sync.wire.Message.Heartbeat;

/**
 * When one other depot has been in reach. It is <em>steady</em> once it has been for long enough that its trains have dialled
 * and it has told of them. If it is back within a few seconds of that, a link was only reset. Otherwise it has <em>returned</em>.
 */
public final class Reach {
    private static final long LONGEST_RESET_MILLIS = 2 * Heartbeat.REDIAL_MILLIS;
    private static final long OUT_OF_REACH = Long.MAX_VALUE;

    private long reachedMillis = OUT_OF_REACH;
    private long returnedMillis = Long.MIN_VALUE;

    /** When it was last steady. */
    private long steadyMillis = Long.MIN_VALUE;

    /** By when it had told of all its trains. */
    private long toldMillis = Long.MIN_VALUE;

    void noteBreak() {
        reachedMillis = OUT_OF_REACH;
        // The link may have been silent for a while before it was found to be dead.
        toldMillis = steadyMillis == Long.MIN_VALUE ? toldMillis : steadyMillis - Heartbeat.REPORTED_SILENCE_MILLIS;
    }

    void note(boolean isInReach, long nowMillis) {
        if (!isInReach) {
            noteBreak();
        } else if (reachedMillis == OUT_OF_REACH) {
            reachedMillis = nowMillis;
            returnedMillis = mayBeOnlyReset(nowMillis) ? returnedMillis : nowMillis;
        } else if (nowMillis - reachedMillis >= Heartbeat.REDIAL_MILLIS) {
            steadyMillis = nowMillis;
            toldMillis = nowMillis;
        }
    }

    /** Whether what it now tells of may have been so at that time, or as it returned. */
    public boolean hasYetToReportAfter(long millis) {
        return toldMillis < Math.max(millis, returnedMillis) + Heartbeat.REDIAL_MILLIS;
    }

    /** Until then a train that it reports as gone may only have shared its outage. */
    boolean isSteady(long nowMillis) {
        return reachedMillis <= nowMillis - Heartbeat.REDIAL_MILLIS;
    }

    boolean mayBeOnlyReset(long nowMillis) {
        return steadyMillis > nowMillis - LONGEST_RESET_MILLIS;
    }

    /** Since when it has been in reach without a break. */
    long reachedMillis() {
        return reachedMillis;
    }

    long returnedMillis() {
        return returnedMillis;
    }
}
