package tideline.server.api.rules;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import tideline.clock.Tag;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.store.RocksStore;
import tideline.store.api.RecordCursor;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;

/**
 * All collections' rules, as this replica's store has them. They are read again once a user or a rule has changed, so a write
 * usually reads nothing, and yet obeys every rule that a reader has been shown. Thread-safe.
 */
public final class RuleDirectory {
    /** @param byWrite so that a schema which has not changed is not compiled again */
    private record Loaded(long step, Map<String, CollectionRules> byCollection, Map<Tag, CollectionRules> byWrite) {}

    private final RocksStore store;
    private final Consumer<StoreDamagedException> onDamage;
    private final ReentrantLock loading = new ReentrantLock();
    private volatile Loaded loaded = new Loaded(Long.MIN_VALUE, Map.of(), Map.of());

    public RuleDirectory(RocksStore store, Consumer<StoreDamagedException> onDamage) {
        this.store = store;
        this.onDamage = onDamage;
    }

    /** For the collections that have any. */
    public Map<String, CollectionRules> all() {
        if (isStale()) {
            loading.lock();
            try {
                loaded = isStale() ? load(loaded) : loaded;
            } finally {
                loading.unlock();
            }
        }
        return loaded.byCollection();
    }

    private boolean isStale() {
        return loaded.step() < store.usersChangedAtStep();
    }

    private Loaded load(Loaded last) {
        Map<String, CollectionRules> byCollection = new HashMap<>();
        Map<Tag, CollectionRules> byWrite = new HashMap<>();
        try (View view = store.view();
                RecordCursor records = view.scan(Key.USERS, CollectionRules.ID_PREFIX, "")) {
            while (records.nextRecord() instanceof Merged record) {
                if (!record.body().isEmpty()) {
                    CollectionRules rules =
                            last.byWrite().getOrDefault(record.tag(), CollectionRules.of(record.body()));
                    byCollection.put(record.key().id().substring(CollectionRules.ID_PREFIX.length()), rules);
                    byWrite.put(record.tag(), rules);
                }
            }
            return new Loaded(view.step(), byCollection, byWrite);
        } catch (StoreDamagedException damage) {
            // Writes go on under the rules that were last read, until the store has been rebuilt.
            onDamage.accept(damage);
            return last;
        }
    }
}
