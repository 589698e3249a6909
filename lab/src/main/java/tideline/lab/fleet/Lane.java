package tideline.lab.fleet;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** One direction of a link: the state that all of the link's connections share. Thread-safe. */
final class Lane {
    /** A sender that wakes late may make up this much, or timer slack would lower every cap. */
    private static final long CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final LongAdder deliveredBytes = new LongAdder();
    private volatile Shape shape = Shape.UNLIMITED;
    private boolean cut;
    private long freeAtNanos = System.nanoTime();

    Shape shape() {
        return shape;
    }

    void shape(Shape shape) {
        this.shape = shape;
    }

    synchronized boolean isCut() {
        return cut;
    }

    synchronized void setCut(boolean cut) {
        this.cut = cut;
        notifyAll();
    }

    /** Waits until the far end would have a chunk that was sent at {@code sentAtNanos}. */
    void carry(int bytes, long sentAtNanos) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(sentAtNanos + shape.oneWayNanos() - System.nanoTime());
        TimeUnit.NANOSECONDS.sleep(takeTurn(bytes) - System.nanoTime());
        awaitWhole();
        deliveredBytes.add(bytes);
    }

    long deliveredBytes() {
        return deliveredBytes.sum();
    }

    private synchronized long takeTurn(int bytes) {
        freeAtNanos = Math.max(freeAtNanos, System.nanoTime() - CATCH_UP_NANOS) + shape.nanosToSend(bytes);
        return freeAtNanos;
    }

    private synchronized void awaitWhole() throws InterruptedException {
        while (cut) {
            wait();
        }
    }
}
