package tideline.store.rocks;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.store.api.StoreDamagedException;

/**
 * Passes on all the damage that is met in a store's own tables. Compactions, flushes and scans go round it, and background
 * work only tries again, so the store would otherwise pass for sound. Thread-safe.
 */
final class DamageReports {
    /** One for each file. Compactions begin, and the log is replayed, before anybody can listen. */
    private final Map<String, StoreDamagedException> early = new LinkedHashMap<>();

    private @Nullable Consumer<StoreDamagedException> listener;

    synchronized void listen(Consumer<StoreDamagedException> next) {
        listener = next;
        early.values().forEach(next);
        early.clear();
    }

    /** Returns the same failure, which may be of any kind. */
    RuntimeException note(RuntimeException failure) {
        if (failure instanceof StoreDamagedException damage) {
            tell(damage);
        }
        return failure;
    }

    synchronized void tell(StoreDamagedException damage) {
        if (listener != null) {
            listener.accept(damage);
        } else {
            early.merge(damage.place(), damage, (first, next) -> first.mayPass() ? next : first);
        }
    }
}
