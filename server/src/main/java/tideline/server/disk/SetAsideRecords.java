package tideline.server.disk;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.log.SalvagedLog;
import tideline.record.Key;
import tideline.store.SetAsideStore;
import tideline.store.StoreRemains;
import tideline.store.api.StoreDamagedException;
import tideline.store.rocks.TableRemains;
import tideline.store.row.RowCursor;
import tideline.sync.host.Storage;

/**
 * The records that this replica showed before it set its store or its log aside, until their writes are back. A {@code keep} write
 * replaces only the values that the store holds now, so one to such a record would leave the old values to return.
 *
 * <p>Thread-safe.
 */
public final class SetAsideRecords implements AutoCloseable {
    /** Of a store's rows, since more would delay the start. Beyond it, or too many keys, every record counts as included. */
    private static final int MOST_BYTES_READ = 128 << 20;

    /** A store, or the end of a log that no store had flushed. */
    private record Part(BooleanSupplier isDeleted, ClockMap writes, Predicate<Key> mayShow, Runnable closing) {}

    private final Storage storage;
    private final List<Part> parts = new ArrayList<>();

    /** Before the replica starts, and so before anything in the quarantine can be deleted. */
    public SetAsideRecords(Quarantine quarantine, Storage storage) {
        this.storage = storage;
        if (quarantine.hasDeletedAStore()) {
            // The logs name all that it held, or it would have been kept.
            quarantine.logs().stream()
                    .filter(log -> !log.wasGivenUp())
                    .forEach(log -> parts.add(new Part(() -> false, log.known(), _ -> true, () -> {})));
        }
        List<Tag> stored = new ArrayList<>(storage.store().applied().heads());
        for (Path folder : quarantine.stores()) {
            try {
                var store = new SetAsideStore(folder);
                parts.add(new Part(() -> !Files.exists(folder), store.writes(), store::mayShow, store::close));
                stored.addAll(store.writes().heads());
            } catch (StoreDamagedException | UncheckedIOException _) {
                List<Path> tables = TableRemains.tablesIn(folder);
                StoreRemains labelled = StoreRemains.byLabels(tables);
                addTables(tables, labelled, quarantine);
                stored.addAll(labelled.writes().heads());
            }
        }
        quarantine.logs().stream()
                .filter(log -> !log.wasGivenUp())
                .forEach(log -> addUnflushed(log, ClockMap.of(stored)));
    }

    /** Whether any of these may have values that the replica once showed, and that are not back. */
    public synchronized boolean mayInclude(Stream<Key> keys) {
        review();
        return !parts.isEmpty()
                && keys.anyMatch(
                        key -> parts.stream().anyMatch(part -> part.mayShow().test(key)));
    }

    /** Lets go of the files of any store whose writes are back, or that has been deleted to make room. */
    public synchronized void review() {
        if (parts.isEmpty()) {
            return;
        }
        var held = new CausalContext(storage.lineage(), storage.store().applied());
        for (Part part : List.copyOf(parts)) {
            if (held.covers(part.writes())) {
                parts.remove(part);
                part.closing().run();
            } else if (part.isDeleted().getAsBoolean()) {
                parts.set(parts.indexOf(part), new Part(() -> false, part.writes(), _ -> true, () -> {}));
                part.closing().run();
            }
        }
    }

    @Override
    public synchronized void close() {
        parts.forEach(part -> part.closing().run());
        parts.clear();
    }

    /** For a store that cannot be opened. If its labels do not say which writes it had, the logs do. */
    private void addTables(List<Path> tables, StoreRemains labelled, Quarantine quarantine) {
        List<Tag> named = new ArrayList<>(labelled.writes().heads());
        if (!labelled.isWhole() || named.isEmpty()) {
            quarantine.logs().stream()
                    .filter(log -> !log.wasGivenUp())
                    .forEach(log -> named.addAll(log.known().heads()));
        }
        ClockMap writes = ClockMap.of(named);
        if (new CausalContext(storage.lineage(), storage.store().applied()).covers(writes)) {
            return;
        }
        var keys = new KeyHashes();
        try (var remains = new TableRemains(tables)) {
            RowCursor rows = remains.rows();
            for (long bytes = 0; bytes < MOST_BYTES_READ && !keys.isFull() && rows.next(); bytes += rows.sizeBytes()) {
                keys.add(rows.key());
            }
            parts.add(new Part(() -> false, writes, rows.next() ? _ -> true : keys.toSet(), () -> {}));
        }
    }

    private void addUnflushed(SalvagedLog log, ClockMap stored) {
        var keys = new KeyHashes();
        var blocks = log.unplaced(new CausalContext(storage.lineage(), stored)).iterator();
        while (!keys.isFull() && blocks.hasNext()) {
            blocks.next().writes().forEach(write -> keys.add(write.key()));
        }
        if (!keys.isEmpty()) {
            parts.add(new Part(() -> false, log.known(), blocks.hasNext() ? _ -> true : keys.toSet(), () -> {}));
        }
    }
}
