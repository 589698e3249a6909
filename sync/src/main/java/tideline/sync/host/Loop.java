package tideline.sync.host;

import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The one thread on which a replica decides everything, with its time. Every method is called on that thread, except
 * the two clocks, which any thread may call.
 *
 * <p>An exception that escapes a task or a piece of offloaded work is a broken invariant or a failed disk. The host
 * must stop the replica, and run nothing more of it.
 */
public interface Loop {
    /** Never goes back, and keeps running while the process is paused. Its origin is arbitrary. */
    long nowMillis();

    /** Since 1970. May be wrong, and may jump. */
    long wallMillis();

    /** @throws IllegalStateException unless this is the loop's thread */
    void requireCurrent();

    /** Runs a task on the loop, never within this call. */
    void schedule(long delayMillis, Runnable task);

    /** Runs blocking or heavy work off the loop, and later hands its result to {@code then} on the loop. */
    <T> void offload(Lane lane, Supplier<T> work, Consumer<T> then);

    /** For work that nothing waits for. */
    default void offload(Lane lane, Runnable work) {
        Supplier<Boolean> finishing = () -> {
            work.run();
            return true;
        };
        offload(lane, finishing, _ -> {});
    }
}
