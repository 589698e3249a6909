package tideline.store.snapshot.install;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.clock.ClockMap;
import tideline.record.entry.EntrySource;
import tideline.store.rocks.SpillFile;
import tideline.store.row.KeyRange;
import tideline.store.row.RowCursor;
import tideline.store.row.RowKeys;
import tideline.store.snapshot.RowSource;

/**
 * Takes the pages of a whole snapshot whose source has reclaimed tombstones that this store never had, and has other cores
 * compare them with the store's own rows. A record that the pages lack matters as much as one that they have, so each
 * job takes a range of keys that the snapshot has completed, and pages are put by on disk until there is one.
 */
final class SnapshotJoiner {
    private static final int JOB_PAYLOAD_BYTES = Thresholds.of(4 << 20, 800);

    private final StagedTables tables;
    private final TableJobs jobs;
    private final Supplier<RowSource> store;
    private final ClockMap reclaimed;
    private final Function<byte[], RowCursor> unpack;
    private final String name;
    private final List<EntrySource> pages = new ArrayList<>();
    private @Nullable SpillFile spill;
    private long pagesBytes;
    private long pagesTaken;
    private byte[] from;
    private byte[] reached;
    private boolean isReachedAfterLastPage;

    /** What one snapshot's join rests on. */
    record Snapshot(long id, ClockMap reclaimed, byte[] fromKey, Function<byte[], RowCursor> unpack) {}

    SnapshotJoiner(Snapshot snapshot, StagedTables tables, TableJobs jobs, Supplier<RowSource> store) {
        this.tables = tables;
        this.jobs = jobs;
        this.store = store;
        this.reclaimed = snapshot.reclaimed();
        this.unpack = snapshot.unpack();
        this.name = "%016x-joined-".formatted(snapshot.id());
        from = snapshot.fromKey().length == 0 ? RowKeys.first() : snapshot.fromKey();
        reached = from;
    }

    void addPage(byte[] page, boolean continuesRow) {
        if (pagesBytes >= JOB_PAYLOAD_BYTES && isReachedAfterLastPage && !continuesRow) {
            startJob(reached);
        }
        spill = spill == null ? tables.staging().newSpillFile() : spill;
        pages.add(spill.append(page, 0, page.length));
        pagesBytes += page.length;
        pagesTaken++;
        isReachedAfterLastPage = false;
    }

    void reach(byte[] key) {
        reached = Arrays.compareUnsigned(key, reached) > 0 ? key : reached;
        isReachedAfterLastPage = true;
    }

    /** The snapshot was cut off. Rows beyond the key that it reached are left to the next. */
    void breakOff() {
        startJob(reached);
    }

    void end() {
        startJob(null);
    }

    private void startJob(byte @Nullable [] until) {
        KeyRange range = new KeyRange(from, until);
        List<EntrySource> taken = List.copyOf(pages);
        SpillFile takenFrom = spill;
        String file = "%s%d-%d-%x".formatted(name, pagesTaken, taken.size(), Arrays.hashCode(until));
        pages.clear();
        spill = null;
        pagesBytes = 0;
        from = reached;
        jobs.start(() -> {
            join(file, range, taken);
            if (takenFrom != null) {
                tables.staging().release(takenFrom);
            }
        });
    }

    private void join(String file, KeyRange range, List<EntrySource> packed) {
        SpillFile scratch = tables.staging().newSpillFile();
        try (RowSource own = store.get()) {
            var theirs =
                    packed.stream().map(page -> unpack.apply(page.toBytes())).iterator();
            own.readFrom(range.from(), rows -> {
                var maps = new JoinedRows.Maps(tables.horizonOf(tables.held()), tables.horizonOf(reclaimed));
                tables.write(file, () -> new JoinedRows(rows, theirs, range, maps, scratch));
                return range;
            });
        } finally {
            tables.staging().release(scratch);
        }
    }
}
