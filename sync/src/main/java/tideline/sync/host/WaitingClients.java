package tideline.sync.host;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * The clients that wait for a peer to have their writes. Streams rest between messages, and a replica looks over its parts
 * only every few milliseconds. These clients need wait for neither. On the loop.
 */
public final class WaitingClients {
    private final Waiters waiters = new Waiters();
    private final Set<Runnable> streams = new LinkedHashSet<>();

    /** All the awaited writes lie before this position of the log. */
    private long logEnd;

    /** As {@link Waiters#await}, for a write that lies before {@code logEnd}. */
    public Runnable await(BooleanSupplier isOnPeer, long logEnd, Runnable then) {
        Runnable cancel = waiters.await(isOnPeer, then);
        if (!waiters.isEmpty()) {
            this.logEnd = logEnd;
            List.copyOf(streams).forEach(Runnable::run);
        }
        return cancel;
    }

    /** Whether a client may be waiting for a write at or after this position. */
    public boolean waitFrom(long position) {
        return position < logEnd && !waiters.isEmpty();
    }

    /** Runs {@code pump} whenever a client begins to wait. Returns the way to stop. */
    public Runnable watch(Runnable pump) {
        streams.add(pump);
        return () -> streams.remove(pump);
    }

    public void wake() {
        waiters.wake();
    }
}
