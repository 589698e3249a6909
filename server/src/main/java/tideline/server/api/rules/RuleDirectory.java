package tideline.server.api.rules;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.server.api.rules.RuleFile.Version;
import tideline.server.http.Problem;
import tideline.store.RocksStore;
import tideline.store.api.RecordCursor;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.StoreFailedException;
import tideline.store.api.View;
import tideline.sync.host.Storage;

/**
 * All collections' rules, as they have reached this replica. They are read again once a user or a rule has changed, so a write
 * usually reads nothing, and yet obeys every rule that a reader has been shown.
 *
 * <p>A store that lacks a rule does not always say that there is none. While it is being refilled, or cannot be read, each
 * rule that it once had stays in force, from the {@link RuleFile}. Thread-safe.
 */
public final class RuleDirectory {
    /**
     * @param step of the view that they were read from
     * @param isProvisional whether the store was restoring
     */
    private record Loaded(
            long step, boolean isProvisional, List<Version> versions, Map<String, CollectionRules> byCollection) {}

    private static final long UNREAD = Long.MIN_VALUE;

    private final RocksStore store;
    private final Storage storage;
    private final RuleFile file;
    private final BooleanSupplier isRestoring;
    private final Consumer<StoreDamagedException> onDamage;
    private final ReentrantLock loading = new ReentrantLock();

    /** Whether the replica may have had rules that it cannot name. */
    private final boolean isFileDamaged;

    /** Null until either the file or the store has been read. */
    private volatile @Nullable Loaded loaded;

    private @Nullable List<Version> inFile;

    /** @param folder the data folder */
    public RuleDirectory(
            RocksStore store,
            Storage storage,
            Path folder,
            BooleanSupplier isRestoring,
            Consumer<StoreDamagedException> onDamage) {
        this.store = store;
        this.storage = storage;
        this.isRestoring = isRestoring;
        this.onDamage = onDamage;
        file = new RuleFile(folder);
        inFile = file.read().orElse(null);
        isFileDamaged = inFile == null && file.exists();
        loaded = inFile == null ? null : compile(UNREAD, true, inFile);
    }

    /** For the collections that have any. */
    public Map<String, CollectionRules> all() {
        if (isStale()) {
            update();
        }
        if (loaded instanceof Loaded known) {
            return known.byCollection();
        }
        throw Problem.unavailable("This replica's disk is damaged, so it cannot tell which rules apply, and nothing was"
                + " changed. Try again once it has been refilled, or try another replica.");
    }

    /** Brings the file up to date, also on a replica where nobody writes. It may block. */
    public void review() {
        try {
            update();
        } catch (StoreFailedException _) {
            // The store has reported that itself, and the file keeps what it has.
        }
    }

    private void update() {
        loading.lock();
        try {
            if (isStale()) {
                load();
            }
            if (loaded instanceof Loaded known && !known.versions().equals(inFile) && file.save(known.versions())) {
                inFile = known.versions();
            }
        } finally {
            loading.unlock();
        }
    }

    private boolean isStale() {
        return !(loaded instanceof Loaded known)
                || known.step() < store.usersChangedAtStep()
                || (known.isProvisional() && !isRestoring.getAsBoolean());
    }

    private void load() {
        // It comes first, or it could vouch for a view from before the last of the missing writes.
        boolean isProvisional = isRestoring.getAsBoolean();
        SortedMap<String, Version> versions = new TreeMap<>();
        try (View view = store.view();
                RecordCursor records = view.scan(Key.USERS, CollectionRules.ID_PREFIX, "")) {
            var held = new CausalContext(storage.lineage(), view.applied());
            if (isProvisional
                    && loaded == null
                    && isFileDamaged
                    && !held.covers(storage.outbox().shown())) {
                return;
            }
            while (records.nextRecord() instanceof Merged record) {
                String collection = record.key().id().substring(CollectionRules.ID_PREFIX.length());
                versions.put(collection, new Version(collection, record.tag(), List.copyOf(record.body())));
            }
            if (isProvisional && loaded instanceof Loaded last) {
                last.versions().stream()
                        .filter(version -> !held.covers(version.tag()))
                        .forEach(version -> versions.put(version.collection(), version));
            }
            loaded = compile(view.step(), isProvisional, List.copyOf(versions.values()));
        } catch (StoreDamagedException damage) {
            // Writes go on under the rules that were last read, until the store has been rebuilt.
            onDamage.accept(damage);
        }
    }

    /** A schema that has not changed is not compiled again. */
    private Loaded compile(long step, boolean isProvisional, List<Version> versions) {
        Map<String, CollectionRules> byCollection = new HashMap<>();
        for (Version version : versions) {
            if (!version.fields().isEmpty()) {
                CollectionRules same =
                        loaded instanceof Loaded last && last.versions().contains(version)
                                ? last.byCollection().get(version.collection())
                                : null;
                byCollection.put(version.collection(), same == null ? CollectionRules.of(version.fields()) : same);
            }
        }
        return new Loaded(step, isProvisional, versions, byCollection);
    }
}
