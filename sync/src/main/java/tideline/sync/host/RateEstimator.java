package tideline.sync.host;

import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * Estimates how fast a link can carry bytes to this end, as opposed to how fast the two ends happen to use it.
 *
 * <p>A sender hands over each frame whole. So while the socket is empty and a frame is incomplete, the only thing that
 * is being waited for is the link, and only those waits are timed. Time between frames, which is where a busy source,
 * flow control and queueing show, is left out. Every timed interval starts and ends with an empty socket, so bytes that
 * sat in its buffer are never mistaken for a burst.
 *
 * <p>A thread that is scheduled late makes a sample too low, which is common. A proxy that releases what it had
 * buffered makes one too high, which is rare. So the estimate is the upper quartile of the recent samples.
 *
 * <p>Fed on the socket's thread, and read on any.
 */
public final class RateEstimator {
    private static final long SAMPLE_NANOS = Duration.ofMillis(500).toNanos();

    /** A sample goes on until it has seen this much waiting or these many bytes, so an idle link keeps its estimate. */
    private static final long ENOUGH_TIMED_NANOS = SAMPLE_NANOS / 2;

    private static final long ENOUGH_BYTES = 1 << 20;
    private static final int KEPT_SAMPLES = 16;

    /** The first samples see TCP's slow start, and not the link. */
    private static final int FEWEST_SAMPLES = 3;

    /** What the time since the socket was last empty has been spent on. */
    private enum Interval {
        BETWEEN_FRAMES,
        AWAITING_LINK,
        READING_PAUSED
    }

    private final long[] samples = new long[KEPT_SAMPLES];
    private long sampleCount;

    private Interval interval = Interval.BETWEEN_FRAMES;
    private long intervalStartNanos;
    private long intervalBytes;

    private long sampleStartNanos;
    private long timedNanos;
    private long timedBytes;
    private long untimedBytes;

    private volatile OptionalLong estimate = OptionalLong.empty();

    /** Empty until enough has arrived to tell. */
    public OptionalLong bytesPerSecond() {
        return estimate;
    }

    public void onRead(int byteCount) {
        intervalBytes += byteCount;
    }

    /** This end has stopped reading, so the link may be standing idle. */
    public void onPaused() {
        interval = Interval.READING_PAUSED;
    }

    /** A read has emptied the socket. */
    public void onDrained(long nowNanos, boolean frameIsIncomplete) {
        if (timedNanos == 0) {
            sampleStartNanos = interval == Interval.AWAITING_LINK ? intervalStartNanos : nowNanos;
        }
        switch (interval) {
            case AWAITING_LINK -> {
                timedNanos += nowNanos - intervalStartNanos;
                timedBytes += intervalBytes;
            }
            case BETWEEN_FRAMES -> untimedBytes += intervalBytes;
            case READING_PAUSED -> {}
        }
        interval = frameIsIncomplete ? Interval.AWAITING_LINK : Interval.BETWEEN_FRAMES;
        intervalStartNanos = nowNanos;
        intervalBytes = 0;
        boolean enough = timedNanos >= ENOUGH_TIMED_NANOS || timedBytes + untimedBytes >= ENOUGH_BYTES;
        if (enough && nowNanos - sampleStartNanos >= SAMPLE_NANOS) {
            takeSample();
        }
    }

    private void takeSample() {
        // If most frames came whole, without a wait, the few that were timed met a hiccup and do not speak for the
        // link.
        long bytes = Math.max(timedBytes, (timedBytes + untimedBytes) / 2);
        samples[(int) (sampleCount++ % KEPT_SAMPLES)] = Math.max(1, (long) (bytes * 1e9 / timedNanos));
        timedNanos = 0;
        timedBytes = 0;
        untimedBytes = 0;
        if (sampleCount >= FEWEST_SAMPLES) {
            long[] sorted = Arrays.copyOf(samples, (int) Math.min(sampleCount, KEPT_SAMPLES));
            Arrays.sort(sorted);
            estimate = OptionalLong.of(sorted[(sorted.length - 1) * 3 / 4]);
        }
    }
}
