package tideline.testkit.link;

import java.util.concurrent.TimeUnit;

/** One direction of a wire, which sends one chunk at a time. Those that wait for it are a router's queue. Thread-safe. */
final class Transmitter {
    /** A sender that wakes late may make up this much, or timer slack would lower every cap. */
    private static final long CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private volatile LinkShape shape = LinkShape.UNLIMITED;
    private long freeAtNanos = System.nanoTime();

    LinkShape shape() {
        return shape;
    }

    void shape(LinkShape shape) {
        this.shape = shape;
    }

    /** Queues a chunk, and returns when it will have been sent. */
    synchronized long takeTurn(int bytes) {
        freeAtNanos = Math.max(freeAtNanos, System.nanoTime() - CATCH_UP_NANOS) + shape.nanosToSend(bytes);
        return freeAtNanos;
    }
}
