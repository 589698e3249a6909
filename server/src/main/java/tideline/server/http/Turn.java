package tideline.server.http;

import java.util.concurrent.Semaphore;

/**
 * One connection's place among the few that may be sending something large at once. An answer stays in memory for as
 * long as its client takes to read it, so without this a crowd of clients that never read would fill the heap.
 */
final class Turn {
    private final Semaphore places;
    private boolean held;

    Turn(Semaphore places) {
        this.places = places;
    }

    void take() {
        if (!held) {
            places.acquireUninterruptibly();
            held = true;
        }
    }

    boolean isInTheWay() {
        return held && places.hasQueuedThreads();
    }

    void end() {
        if (held) {
            held = false;
            places.release();
        }
    }
}
