package tideline.server.http;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives each request its handler, or holds it while the replica starts again within its process. Closing idle connections
 * instead would drop any request that was just being sent. Thread-safe.
 */
final class HandlerGate {
    record Serving(Handler handler, BodyBudget budget) {}

    private final Set<Runnable> abortsOfAdmitted = new HashSet<>();
    private @Nullable Serving serving;
    private boolean isClosed;

    HandlerGate(Handler handler, BodyBudget budget) {
        serving = new Serving(handler, budget);
    }

    /** @param abort ends the request's connection, and names it to {@link #leave} */
    synchronized Serving enter(Runnable abort) throws IOException {
        while (serving == null) {
            if (isClosed) {
                throw new IOException("the replica has stopped");
            }
            try {
                wait();
            } catch (InterruptedException _) {
                throw new InterruptedIOException();
            }
        }
        abortsOfAdmitted.add(abort);
        return serving;
    }

    synchronized void leave(Runnable abort) {
        abortsOfAdmitted.remove(abort);
        if (serving == null) {
            notifyAll();
        }
    }

    synchronized void open(Handler handler, BodyBudget budget) {
        serving = new Serving(handler, budget);
        notifyAll();
    }

    synchronized void hold() {
        serving = null;
    }

    synchronized boolean isHolding() {
        return serving == null;
    }

    /** No handler will come for those that are held. */
    synchronized void close() {
        isClosed = true;
        notifyAll();
    }

    /** While it holds. Returns the aborts of the requests that are still under way after so long. */
    synchronized List<Runnable> awaitAnswers(Duration timeout) throws InterruptedException {
        long deadline = System.nanoTime() + timeout.toNanos();
        while (!abortsOfAdmitted.isEmpty() && deadline - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
        }
        return List.copyOf(abortsOfAdmitted);
    }
}
