package tideline.simulator.time;

import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Work that can stop halfway and go on later. It has a thread, but runs only while the simulator's own waits for it. */
final class Coroutine {
    /** Unwinds the work of a process that has died. */
    private static final class Killed extends Error {}

    private final Semaphore mayRun = new Semaphore(0);
    private final Semaphore hasStopped = new Semaphore(0);
    private boolean isDone;
    private boolean isKilled;
    private @Nullable Throwable failure;

    Coroutine(Runnable work) {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                awaitTurn();
                work.run();
            } catch (RuntimeException | Error e) {
                failure = e;
            } finally {
                isDone = true;
                hasStopped.release();
            }
        });
    }

    /** Runs it until it pauses or ends, and throws whatever it did. */
    void resume() {
        if (!isDone) {
            mayRun.release();
            hasStopped.acquireUninterruptibly();
            if (failure instanceof RuntimeException e) {
                throw e;
            } else if (failure instanceof Error e && !isKilled) {
                throw e;
            }
        }
    }

    /** For the work itself. */
    void pause() {
        if (!isKilled) {
            hasStopped.release();
            awaitTurn();
        }
    }

    void kill() {
        isKilled = true;
        resume();
    }

    boolean isDone() {
        return isDone;
    }

    private void awaitTurn() {
        mayRun.acquireUninterruptibly();
        if (isKilled) {
            throw new Killed();
        }
    }
}
