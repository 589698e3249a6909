package tideline.server.api.call;

import java.time.Duration;

/** Tells a disk that has stalled from one that is overloaded, where writes wait long but some still end. Thread-safe. */
final class WriteProgress {
    private static final Duration PATIENCE = Duration.ofSeconds(40);

    private int waiting;
    private long movedNanos;

    synchronized void noteBegun() {
        if (waiting++ == 0) {
            movedNanos = System.nanoTime();
        }
    }

    synchronized void noteEnded() {
        waiting--;
        movedNanos = System.nanoTime();
    }

    synchronized boolean hasStalled() {
        return waiting > 0 && System.nanoTime() - movedNanos >= PATIENCE.toNanos();
    }
}
