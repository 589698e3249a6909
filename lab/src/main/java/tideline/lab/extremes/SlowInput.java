package tideline.lab.extremes;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** A client that reads slowly or not at all, until it is told to hurry or the replica would be right to hang up. */
final class SlowInput extends FilterInputStream {
    private static final Duration LONGEST = Duration.ofSeconds(20);
    private static final int SIP_BYTES = 12_500;

    private final Duration pause;
    private final CountDownLatch hurry;
    private final long untilNanos = System.nanoTime() + LONGEST.toNanos();
    private long sinceLastPause;

    /** @param pause after every 100 kbit */
    SlowInput(InputStream in, Duration pause, CountDownLatch hurry) {
        super(in);
        this.pause = pause;
        this.hurry = hurry;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        if (sinceLastPause >= SIP_BYTES) {
            sinceLastPause = 0;
            awaitHurry(Math.min(pause.toNanos(), untilNanos - System.nanoTime()));
        }
        int count = super.read(bytes, offset, length);
        sinceLastPause += count;
        return count;
    }

    private boolean awaitHurry(long nanos) throws InterruptedIOException {
        try {
            return hurry.await(nanos, TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            throw new InterruptedIOException();
        }
    }
}
