package tideline.sync.host;

import org.jspecify.annotations.Nullable;
import tideline.store.api.StoreDamagedException;

/**
 * Whether anything has found the store damaged. That only fails the work which needed those bytes: the scrubber alone
 * decides when the store is replaced. Thread-safe.
 */
public final class StoreHealth {
    /** Many refusals pass, so one counts as lasting only once it has been met again and again for this long. */
    private static final long LASTING_MILLIS = 30_000;

    private static final int LASTING_TIMES = 3;
    private static final long FORGOTTEN_MILLIS = 120_000;

    private final Loop loop;
    private @Nullable StoreDamagedException damage;
    private boolean isLasting;
    private long firstMillis;
    private long lastMillis;
    private int times;

    StoreHealth(Loop loop) {
        this.loop = loop;
    }

    public synchronized void note(StoreDamagedException found) {
        if (!isLasting || (!found.mayPass() && damage != null && damage.mayPass())) {
            long nowMillis = loop.nowMillis();
            boolean isNew = damage() == null;
            firstMillis = isNew ? nowMillis : firstMillis;
            times = isNew ? 1 : times + 1;
            lastMillis = nowMillis;
            damage = found;
            isLasting = !found.mayPass() || (times >= LASTING_TIMES && nowMillis - firstMillis >= LASTING_MILLIS);
        }
    }

    /** The disk has given what it had refused. Two short faults must not add up to one that has lasted. */
    public synchronized void notePassed() {
        if (damage != null && damage.mayPass()) {
            damage = null;
            isLasting = false;
        }
    }

    /** Null if there is none, or it was a refusal that nothing has met of late. */
    public synchronized @Nullable StoreDamagedException damage() {
        return isLasting || loop.nowMillis() - lastMillis < FORGOTTEN_MILLIS ? damage : null;
    }

    public synchronized boolean isLasting() {
        return isLasting;
    }
}
