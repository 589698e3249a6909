package tideline.testkit.link;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** One direction of a link: the state that all of the link's connections share. Thread-safe. */
final class ProxyLane {
    private static final long RETRANSMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final LongAdder deliveredBytes = new LongAdder();
    private final Transmitter own = new Transmitter();
    private final Set<Transmitter> shared = new CopyOnWriteArraySet<>();
    private volatile double lossShare;
    private boolean cut;
    private long bytesUntilBreak = Long.MAX_VALUE;

    LinkShape shape() {
        return own.shape();
    }

    void shape(LinkShape shape) {
        own.shape(shape);
    }

    void share(Transmitter transmitter) {
        shared.add(transmitter);
    }

    boolean isShared() {
        return !shared.isEmpty();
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

    synchronized void breakAfter(long bytes) {
        bytesUntilBreak = bytes;
    }

    synchronized boolean hasBroken() {
        return bytesUntilBreak < 0;
    }

    /** Waits until the far end would have a chunk that was sent at {@code sentAtNanos}. */
    void carry(int bytes, long sentAtNanos) throws IOException, InterruptedException {
        TimeUnit.NANOSECONDS.sleep(sentAtNanos + shape().oneWayNanos() + stallNanos(bytes) - System.nanoTime());
        TimeUnit.NANOSECONDS.sleep(takeTurn(bytes) - System.nanoTime());
        awaitWhole();
        countTowardsBreak(bytes);
        deliveredBytes.add(bytes);
    }

    long deliveredBytes() {
        return deliveredBytes.sum();
    }

    /** A chunk is late by a time-out if any of its packets is lost, and by twice as much more if that is lost again. */
    private long stallNanos(int bytes) {
        long stall = 0;
        long timeout = RETRANSMIT_NANOS + 2 * shape().oneWayNanos();
        double odds = 1 - Math.pow(1 - lossShare, Math.ceilDiv(bytes, LinkShape.PACKET_BYTES));
        for (; ThreadLocalRandom.current().nextDouble() < odds; odds = lossShare, timeout *= 2) {
            stall += timeout;
        }
        return stall;
    }

    private long takeTurn(int bytes) {
        long sentNanos = own.takeTurn(bytes);
        for (Transmitter transmitter : shared) {
            sentNanos = Math.max(sentNanos, transmitter.takeTurn(bytes));
        }
        return sentNanos;
    }

    private synchronized void countTowardsBreak(int bytes) throws IOException {
        if (!hasBroken()) {
            bytesUntilBreak -= bytes;
            if (hasBroken()) {
                throw new IOException("the connection was to break here");
            }
        }
    }

    private synchronized void awaitWhole() throws InterruptedException {
        while (cut) {
            wait();
        }
    }
}
