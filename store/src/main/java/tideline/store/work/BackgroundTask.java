package tideline.store.work;

import java.util.concurrent.TimeUnit;
import tideline.base.disk.DiskFullException;

/**
 * Work that nobody waits for. It is done when asked for, and once a minute anyway so that a quiet replica stays small.
 *
 * <p>Its failure never ends the process, and there is no way to ask that it should: the failure is logged, and the work
 * is tried again after a pause that grows. If the store itself is at fault, then a write that needs it fails by itself,
 * and the store tells of whatever damage was met.
 */
public final class BackgroundTask implements AutoCloseable {

    private static final long IDLE_MILLIS = 60_000;
    private static final long FIRST_PAUSE_MILLIS = 1_000;

    private final StoreHost host;
    private final String name;
    private final Runnable work;
    private final StoreHost.Runner runner;
    private long nextPauseMillis = FIRST_PAUSE_MILLIS;
    private long pausedUntilNanos;
    private volatile boolean isUnfinished;

    public BackgroundTask(StoreHost host, String name, Runnable work) {
        this.host = host;
        this.name = name;
        this.work = work;
        this.pausedUntilNanos = host.nanoTime();
        this.runner = host.start(name, IDLE_MILLIS, this::attempt);
    }

    public void request() {
        runner.wake();
    }

    /** For the work itself, when it has left something that must wait a little. */
    public void requestAfterPause() {
        isUnfinished = true;
    }

    @Override
    public void close() {
        runner.close();
    }

    /** Returns how long it is until the next. */
    private long attempt() {
        long pauseLeftMillis = TimeUnit.NANOSECONDS.toMillis(pausedUntilNanos - host.nanoTime());
        if (pauseLeftMillis > 0) {
            return pauseLeftMillis;
        }
        isUnfinished = false;
        try {
            work.run();
        } catch (DiskFullException _) {
            isUnfinished = true;
        } catch (RuntimeException e) {
            host.report(name, e);
            isUnfinished = true;
        } catch (VirtualMachineError | LinkageError e) {
            // Such as no thread or direct buffer to be had. It would end this thread, and nothing would start another.
            host.report(name, new IllegalStateException(e));
            isUnfinished = true;
        }
        long pauseMillis = isUnfinished ? nextPauseMillis : 0;
        pausedUntilNanos = host.nanoTime() + TimeUnit.MILLISECONDS.toNanos(pauseMillis);
        nextPauseMillis = Math.clamp(2 * pauseMillis, FIRST_PAUSE_MILLIS, IDLE_MILLIS);
        return isUnfinished ? pauseMillis : IDLE_MILLIS;
    }
}
