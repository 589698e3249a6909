package tideline.server.http;

import java.io.InterruptedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory that large request bodies take, from arrival until they are answered. At the bound a body waits.
 *
 * <p>A body is charged as it arrives, not for the length it declares, so a client that promises much and sends little
 * holds nothing. Half-read bodies could then wait for each other for ever, so one at a time may overdraw.
 */
final class BodyBudget {
    private final long limitBytes;
    private long usedBytes;
    private int waiting;
    private @Nullable Share overdrawn;

    BodyBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    synchronized boolean isContended() {
        return waiting > 0;
    }

    /** One request's part of the budget. */
    final class Share implements AutoCloseable {
        private long bytes;

        void grow(int more) throws InterruptedIOException {
            charge(this, more);
        }

        boolean isInTheWay() {
            return bytes > 0 && isContended();
        }

        @Override
        public void close() {
            if (bytes > 0) {
                refund(this);
            }
        }
    }

    private synchronized void charge(Share share, int bytes) throws InterruptedIOException {
        waiting++;
        try {
            while (usedBytes + bytes > limitBytes && overdrawn != null && overdrawn != share) {
                wait();
            }
        } catch (InterruptedException _) {
            throw new InterruptedIOException();
        } finally {
            waiting--;
        }
        usedBytes += bytes;
        share.bytes += bytes;
        if (usedBytes > limitBytes) {
            overdrawn = share;
        }
    }

    private synchronized void refund(Share share) {
        usedBytes -= share.bytes;
        share.bytes = 0;
        if (overdrawn == share) {
            overdrawn = null;
        }
        notifyAll();
    }
}
