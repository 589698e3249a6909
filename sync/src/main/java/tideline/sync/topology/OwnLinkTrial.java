package tideline.sync.topology;

import tideline.clock.ClockMap;
import tideline.sync.custody.Confirmations;
import tideline.sync.host.Environment;

/**
 * Finds out whether a follower is held back by some other train's link, or by one that its whole yard shares. Only
 * trying can tell. So now and then it goes to its depot for a moment, and stays if that is much quicker.
 */
final class OwnLinkTrial {
    static final long TRIAL_MILLIS = 4_000;

    /** On a shared link, trials then waste under a tenth of its time. */
    private static final long INTERVAL_MILLIS = 20_000;

    private static final long LONG_WAIT_MILLIS = 90_000;

    private enum Direction {
        DOWNLOAD,
        UPLOAD
    }

    private record Start(long atMillis, long logEnd, ClockMap confirmed, long unsentWrites) {}

    private final Environment env;
    private final Confirmations confirmations;
    private Start start;
    private Direction slow = Direction.DOWNLOAD;
    private double followingWritesAMilli;

    OwnLinkTrial(Environment env, Confirmations confirmations) {
        this.env = env;
        this.confirmations = confirmations;
        start = now();
    }

    void restart() {
        start = now();
    }

    /** Whether a trial should begin now. If so, it counts as begun. */
    boolean isDue(long missingWrites) {
        if (env.nowMillis() - start.atMillis() < INTERVAL_MILLIS) {
            return false;
        }
        boolean isDownloadSlow = missingWrites > writesAMilli(Direction.DOWNLOAD) * LONG_WAIT_MILLIS;
        long unsentWrites = Math.min(start.unsentWrites(), confirmations.unsentWrites());
        boolean isUploadSlow = unsentWrites > writesAMilli(Direction.UPLOAD) * LONG_WAIT_MILLIS;
        slow = isDownloadSlow ? Direction.DOWNLOAD : Direction.UPLOAD;
        followingWritesAMilli = writesAMilli(slow);
        restart();
        return isDownloadSlow || isUploadSlow;
    }

    boolean hasSucceeded() {
        return writesAMilli(slow) > 2 * followingWritesAMilli;
    }

    private double writesAMilli(Direction direction) {
        long writes = switch (direction) {
            case DOWNLOAD -> env.log().extent().end() - start.logEnd();
            case UPLOAD -> env.causalContext(start.confirmed()).countMissing(confirmations.confirmed());
        };
        return (double) writes / Math.max(1, env.nowMillis() - start.atMillis());
    }

    private Start now() {
        return new Start(
                env.nowMillis(), env.log().extent().end(), confirmations.confirmed(), confirmations.unsentWrites());
    }
}
