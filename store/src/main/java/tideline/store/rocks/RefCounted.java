package tideline.store.rocks;

import java.util.concurrent.atomic.AtomicInteger;

/** Counts the users of a native object and frees it after the last, since using a freed one would crash the process. */
final class RefCounted {
    private final AtomicInteger users = new AtomicInteger(1);
    private final Runnable free;

    RefCounted(Runnable free) {
        this.free = free;
    }

    /** False if it has been freed. */
    boolean tryRetain() {
        return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void retain() {
        if (!tryRetain()) {
            throw new IllegalStateException("the store is closed");
        }
    }

    void release() {
        if (users.decrementAndGet() == 0) {
            free.run();
        }
    }
}
