package tideline.store.tombstone;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.base.disk.DiskFullException;
import tideline.store.memtable.MemtableSet;
import tideline.store.rocks.DiskView;
import tideline.store.rocks.OverflowRef;
import tideline.store.rocks.RangeCompaction;
import tideline.store.rocks.ReadOverhead;
import tideline.store.row.KeyRange;
import tideline.store.row.KeyRanges;
import tideline.store.row.RowKeys;
import tideline.store.work.BackgroundTask;
import tideline.store.work.StoreHost;

/**
 * Gives back the space of what the store has deleted. RocksDB would get round to that only once enough else had been
 * written, which on a quiet replica is never. It also merges the small files that RocksDB leaves alone, and those that
 * slow readers down. Thread-safe.
 */
public final class DeletionCompactor implements AutoCloseable {
    /** More wait only behind a reader that never ends, or on a full disk, and are left to RocksDB. */
    private static final int MOST_PLANNED = 1_000;

    /** A compaction must free one part in this many of what it rewrites. */
    private static final int LEAST_SHARE_FREED = 8;

    /** A scan must step over deleted rows until they are compacted away, so more than this are not left to chance. */
    private static final long MOST_DELETED_ROWS = Thresholds.of(1_000, 3);

    private static final long LEAST_OVERFLOW_BYTES = Thresholds.of(16 << 20, 4_000);
    private static final long LEAST_BYTES_OUTSIDE_SCOPE = 1 << 20;
    private static final KeyRange ALL_CHUNKS = OverflowRef.chunksOf(new KeyRange(RowKeys.first(), null));

    /** What a sweep has done to the rows of some neighbouring ranges of keys. */
    static final class Stretch {
        private final byte[] from;
        private long readBytes;
        private long freedBytes;
        private long deletedRows;

        Stretch(byte[] from) {
            this.from = from;
        }

        void noteRow(long sizeBytes, long freed, boolean isDeleted) {
            readBytes += sizeBytes;
            freedBytes += freed;
            deletedRows += isDeleted ? 1 : 0;
        }
    }

    private final MemtableSet memtables;
    private final Lock running;
    private final BackgroundTask task;
    private final ReadOverhead readOverhead;
    private final Queue<RangeCompaction> planned = new ConcurrentLinkedQueue<>();
    private final AtomicLong deletedOverflowBytes = new AtomicLong();
    private final AtomicBoolean hasJustCompacted = new AtomicBoolean();
    private final AtomicBoolean isScopeUnchecked = new AtomicBoolean();
    private volatile boolean closed;

    public DeletionCompactor(MemtableSet memtables, StoreHost host) {
        this.memtables = memtables;
        this.running = host.newLock();
        this.task = new BackgroundTask(host, "store-compact", this::tend);
        this.readOverhead = new ReadOverhead(task::request);
    }

    public ReadOverhead readOverhead() {
        return readOverhead;
    }

    void noteSwept(Stretch stretch, byte @Nullable [] until) {
        if (stretch.deletedRows > MOST_DELETED_ROWS || LEAST_SHARE_FREED * stretch.freedBytes > stretch.readBytes) {
            plan(new KeyRange(stretch.from, until));
        }
    }

    /** Finds the ranges that a narrower scope has emptied, also where a restart has cut their compactions short. */
    public void planOutsideScope() {
        if (!memtables.contents().applied().scope().isAll()) {
            isScopeUnchecked.set(true);
            task.request();
        }
    }

    /** Their chunks lie apart from the rows. For one thread at a time. */
    void noteDeletedOverflows(long bytes) {
        long deleted = deletedOverflowBytes.addAndGet(bytes);
        if (deleted >= LEAST_OVERFLOW_BYTES
                && LEAST_SHARE_FREED * deleted > memtables.readDisk(DiskView::overflowBytes)) {
            deletedOverflowBytes.set(0);
            plan(ALL_CHUNKS);
        }
    }

    /** Blocks until they are done, other than those that must wait for a reader. */
    public void runPlanned() {
        running.lock();
        try {
            planGapsIfDue();
            while (!closed && !planned.isEmpty() && planned.element().tryRun()) {
                planned.remove();
                hasJustCompacted.set(true);
            }
        } finally {
            running.unlock();
        }
    }

    @Override
    public void close() {
        closed = true;
        task.close();
    }

    private void tend() {
        memtables.compactIfPaidBy(readOverhead);
        if (planned.isEmpty()) {
            memtables.rangeInSmallFiles().ifPresent(this::plan);
        }
        runPlanned();
        memtables.deleteObsoleteFiles();
        // A read that overlapped the compaction's end may still pin its inputs, so they get a second look.
        if (hasJustCompacted.getAndSet(false) || !planned.isEmpty()) {
            task.requestAfterPause();
        }
    }

    private void planGapsIfDue() {
        if (!isScopeUnchecked.getAndSet(false)) {
            return;
        }
        try {
            List<KeyRange> gaps = KeyRanges.outside(
                            memtables.contents().applied().scope().stored())
                    .stream()
                    .flatMap(gap -> Stream.of(gap, OverflowRef.chunksOf(gap)))
                    .filter(range -> memtables.readDisk(disk -> disk.bytesIn(range)) >= LEAST_BYTES_OUTSIDE_SCOPE)
                    .toList();
            gaps.forEach(this::plan);
            // A compaction skips what one of RocksDB's own writes meanwhile, which may have kept the rows for a reader.
            gaps.forEach(this::plan);
        } catch (DiskFullException notYetWritable) {
            isScopeUnchecked.set(true);
            throw notYetWritable;
        }
    }

    private void plan(KeyRange range) {
        if (planned.size() < MOST_PLANNED) {
            planned.add(memtables.planCompaction(range));
            task.request();
        }
    }
}
