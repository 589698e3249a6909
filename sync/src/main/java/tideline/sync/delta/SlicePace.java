package tideline.sync.delta;

import tideline.sync.host.Environment;
import tideline.sync.wire.Message.Heartbeat;

/**
 * When a stream's next slice may go. Each takes a byte or two for every writer, however few rows it has, so a live stream
 * sends one for each heartbeat. It goes as soon as it can reach that heartbeat's position, since a train that has yet to
 * confirm a position by the next heartbeat must be sent a map as well.
 */
final class SlicePace {
    /** Heartbeats come faster when there is news. */
    private static final long LEAST_MILLIS = Heartbeat.INTERVAL_MILLIS / 2;

    private static final long MOST_MILLIS = 3 * Heartbeat.INTERVAL_MILLIS / 2;

    /** Between two looks at a write that has yet to settle. */
    private static final long SETTLING_MILLIS = 200;

    private final Environment env;
    private final Runnable wake;
    private long liveMillis = Long.MIN_VALUE;
    private long heldUpMillis = Long.MIN_VALUE;

    SlicePace(Environment env, Runnable wake) {
        this.env = env;
        this.wake = wake;
    }

    /** @param meetsHeartbeat whether a slice would now bring the peer to the position in the last heartbeat */
    boolean isResting(boolean isBacklog, boolean meetsHeartbeat) {
        long nowMillis = env.nowMillis();
        return nowMillis < heldUpMillis + SETTLING_MILLIS
                || (!isBacklog && nowMillis < liveMillis + (meetsHeartbeat ? LEAST_MILLIS : MOST_MILLIS));
    }

    void noteSent(SliceSource.Sliced sliced) {
        if (sliced.isHeldUp()) {
            heldUpMillis = env.nowMillis();
            env.loop().schedule(SETTLING_MILLIS, wake);
        }
        if (!sliced.slices().isEmpty() && sliced.isLast() && !sliced.wanted().isBacklog()) {
            liveMillis = env.nowMillis();
            env.loop().schedule(LEAST_MILLIS, wake);
            env.loop().schedule(MOST_MILLIS, wake);
        }
    }
}
