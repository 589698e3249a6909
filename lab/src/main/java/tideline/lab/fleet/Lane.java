package tideline.lab.fleet;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** One direction of a link: the state that all of the link's connections share. Thread-safe. */
final class Lane {
    /** A sender that wakes late may make up this much, or timer slack would lower every cap. */
    private static final long CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long RETRANSMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final LongAdder deliveredBytes = new LongAdder();
    private volatile Shape shape = Shape.UNLIMITED;
    private volatile double lossShare;
    private boolean cut;
    private long freeAtNanos = System.nanoTime();

    Shape shape() {
        return shape;
    }

    void shape(Shape shape) {
        this.shape = shape;
    }

    void lose(double shareOfPackets) {
        lossShare = shareOfPackets;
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
        TimeUnit.NANOSECONDS.sleep(sentAtNanos + shape.oneWayNanos() + stallNanos(bytes) - System.nanoTime());
        TimeUnit.NANOSECONDS.sleep(takeTurn(bytes) - System.nanoTime());
        awaitWhole();
        deliveredBytes.add(bytes);
    }

    long deliveredBytes() {
        return deliveredBytes.sum();
    }

    /** A chunk is late by a time-out if any of its packets is lost, and by twice as much more if that is lost again. */
    private long stallNanos(int bytes) {
        long stall = 0;
        long timeout = RETRANSMIT_NANOS + 2 * shape.oneWayNanos();
        double odds = 1 - Math.pow(1 - lossShare, Math.ceilDiv(bytes, Shape.PACKET_BYTES));
        for (; ThreadLocalRandom.current().nextDouble() < odds; odds = lossShare, timeout *= 2) {
            stall += timeout;
        }
        return stall;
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
