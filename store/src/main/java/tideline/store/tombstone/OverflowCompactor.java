package tideline.store.tombstone;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.locks.Lock;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.DiskFullException;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.Lineage;
import tideline.record.entry.EntrySource;
import tideline.record.large.LargeRecord;
import tideline.record.large.StreamedReduction;
import tideline.record.merge.RecordState;
import tideline.store.memtable.MemtableSet;
import tideline.store.memtable.StoreState;
import tideline.store.rocks.DiskView;
import tideline.store.rocks.OverflowKeys;
import tideline.store.rocks.OverflowRef;
import tideline.store.rocks.RowBuffers;
import tideline.store.rocks.RowWriter;
import tideline.store.rocks.StagedFiles;
import tideline.store.rocks.StoredRow;
import tideline.store.row.OperandList;
import tideline.store.row.RowKeys;
import tideline.store.work.BackgroundTask;
import tideline.store.work.StoreHost;

/**
 * Does for overflows what RocksDB's compaction does for rows. Flushes and installs only ever add overflows, so this goes round
 * the records that have any, and rewrites one when that frees half of its bytes or merges overflows of like size. A byte is
 * thus rewritten a logarithmic number of times. Nothing else deletes an overflow.
 */
public final class OverflowCompactor implements AutoCloseable {
    private static final int ROUND_RECORDS = Thresholds.of(4_096, 4);
    private static final long ROUND_READ_BYTES = 256 << 20;

    /** What a record shrinks to is held until the round ends, if it is small enough to need no overflow. */
    private static final long ROUND_HELD_BYTES = 4 << 20;

    /** After a round that gets nothing done it rests for so many times as long, since the next would fare the same. */
    private static final int REST_FACTOR = 9;

    /** A record that still exists is not rewritten for tombstones that are less than this part of it. */
    private static final int RECLAIMED_SHARE = 16;

    @SuppressWarnings("ArrayRecordComponent")
    private record Rewrite(byte[] key, StoredRow result) {}

    /** Ends a swap before anything is ingested. */
    private static final class ChangedMeanwhile extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final MemtableSet memtables;
    private final DeletionCompactor deletionCompactor;
    private final StoreHost host;
    private final Lock rewriting;
    private final BackgroundTask task;
    private byte[] lastKey = RowKeys.first();
    private long restUntilNanos;

    public OverflowCompactor(MemtableSet memtables, DeletionCompactor deletionCompactor, StoreHost host) {
        this.deletionCompactor = deletionCompactor;
        this.host = host;
        this.rewriting = host.newLock();
        this.restUntilNanos = host.nanoTime();
        this.memtables = memtables;
        this.task = new BackgroundTask(host, "store-overflows", this::takeRound);
    }

    public void request() {
        if (memtables.hasOverflows()) {
            task.request();
        }
    }

    @Override
    public void close() {
        task.close();
    }

    /**
     * Rewrites a large record without the tombstones that some writes made, if they are a fair share of it. Never during
     * a round, which could otherwise put back a value that it had read before the tombstone came.
     */
    void reclaim(byte[] key, CachedCausalContext removers, Lineage lineage) {
        rewriting.lock();
        try {
            rewriteWithout(removers, key, lineage);
        } finally {
            rewriting.unlock();
        }
    }

    private void takeRound() {
        rewriting.lock();
        try {
            runRound();
        } finally {
            rewriting.unlock();
        }
    }

    private void rewriteWithout(CachedCausalContext removers, byte[] key, Lineage lineage) {
        long installsBefore = memtables.installs();
        StoreState.Disk before = memtables.retain().disk();
        try (StagedFiles staging = memtables.stage()) {
            StoredRow read = before.rows().row(key);
            LargeRecord record = new LargeRecord(read.sources(key, before.rows()));
            long tombstoneBytes = record.tombstoneBytes(removers);
            if (tombstoneBytes == 0
                    || (RECLAIMED_SHARE * tombstoneBytes < record.sizeBytes()
                            && record.visible(RowKeys.parse(key, 0, key.length)) != null)) {
                return;
            }
            List<StoredRow> result = new ArrayList<>();
            staging.write(out -> result.add(out.store(key, record.reclaim(removers))));
            CachedCausalContext wasRead = new CachedCausalContext(
                    new CausalContext(lineage, before.flushed().map()));
            memtables.replaceRows(staging, (now, out) -> {
                // A flush adds only writes that were not read, but a join makes up tombstones that bear old tags.
                if (memtables.installs() != installsBefore) {
                    throw new ChangedMeanwhile();
                }
                swapReclaimed(key, read, result.getFirst(), now.row(key), wasRead, out);
            });
            deletionCompactor.noteDeletedOverflows(read.overflowBytes());
        } catch (RowBuffers.TooLargeException | ChangedMeanwhile _) {
            // It keeps its tombstones until the next sweep.
        } finally {
            before.rows().release();
        }
    }

    /** Goes on from where the last round ended. */
    private void runRound() {
        long startNanos = host.nanoTime();
        if (!memtables.hasOverflows() || restUntilNanos - startNanos > 0) {
            return;
        }
        DiskView before = memtables.retain().disk().rows();
        try (StagedFiles staging = memtables.stage()) {
            List<Rewrite> rewrites = new ArrayList<>();
            staging.write(out -> rewriteSome(before, out, rewrites));
            if (rewrites.isEmpty()) {
                restAfter(startNanos);
                return;
            }
            memtables.replaceRows(staging, (now, out) -> rewrites.forEach(rewrite -> swap(rewrite, before, now, out)));
            deletionCompactor.noteDeletedOverflows(rewrites.stream()
                    .mapToLong(rewrite -> before.row(rewrite.key()).overflowBytes())
                    .sum());
            task.request();
        } catch (RowBuffers.TooLargeException _) {
            // The next round starts after that record.
        } catch (DiskFullException _) {
            // Each try takes the room that is left, which clients' writes need more.
            restAfter(startNanos);
        } finally {
            before.release();
        }
    }

    private void restAfter(long startNanos) {
        restUntilNanos = startNanos + (1 + REST_FACTOR) * (host.nanoTime() - startNanos);
    }

    /** The long part, during which flushes go on. */
    private void rewriteSome(DiskView disk, RowWriter out, List<Rewrite> rewrites) {
        long readBytes = 0;
        long heldBytes = 0;
        try (OverflowKeys keys = disk.overflowKeys()) {
            if (keys.after(lastKey) == null) {
                lastKey = RowKeys.first();
            }
            for (int seen = 0;
                    seen < ROUND_RECORDS && readBytes < ROUND_READ_BYTES && heldBytes < ROUND_HELD_BYTES;
                    seen++) {
                if (!(keys.after(lastKey) instanceof byte[] key)) {
                    return;
                }
                lastKey = key;
                LargeRecord record = new LargeRecord(disk.row(key).sources(key, disk));
                if (record.sources().size() > 1) {
                    readBytes += record.sizeBytes();
                    StreamedReduction live = record.reduce();
                    if (isFragmented(record) || 2 * live.sizeBytes() <= record.sizeBytes()) {
                        rewrites.add(new Rewrite(key, out.store(key, live)));
                        heldBytes += rewrites.getLast().result().entries().remaining();
                    }
                }
            }
        }
    }

    /** Whether no overflow has much more than half of the bytes. */
    private static boolean isFragmented(LargeRecord record) {
        return record.sources().stream().allMatch(source -> 3 * source.sizeBytes() <= 2 * record.sizeBytes());
    }

    /** As {@link #swap}, except that nothing that was read may come back, since its tombstone may be gone. */
    private static void swapReclaimed(
            byte[] key,
            StoredRow read,
            StoredRow result,
            StoredRow current,
            CachedCausalContext wasRead,
            RowWriter out) {
        if (!new HashSet<>(current.overflows()).equals(new HashSet<>(read.overflows()))) {
            throw new ChangedMeanwhile();
        }
        ByteWriter entries = new ByteWriter().raw(result.entries().duplicate());
        if (!current.entries().equals(read.entries())) {
            new LargeRecord(List.of(EntrySource.of(current.entries())))
                    .reduceLacking(wasRead)
                    .appendAll(entries);
        }
        out.put(key, result.overflows(), new RecordState(entries.toBytes()));
        out.deleteOverflows(key, read.overflows());
    }

    /** Puts the result in the place of what it was made from, and keeps all that the row has gained since. */
    private static void swap(Rewrite rewrite, DiskView before, DiskView now, RowWriter out) {
        StoredRow read = before.row(rewrite.key());
        StoredRow current = now.row(rewrite.key());
        List<OverflowRef> overflows = new ArrayList<>(current.overflows());
        overflows.removeAll(new HashSet<>(read.overflows()));
        overflows.addAll(rewrite.result().overflows());
        OperandList entries = new OperandList();
        entries.add(EntrySource.of(rewrite.result().entries()));
        if (!current.entries().equals(read.entries())) {
            entries.add(EntrySource.of(current.entries()));
        }
        out.put(rewrite.key(), overflows, entries.toRecord());
        out.deleteOverflows(rewrite.key(), read.overflows());
    }
}
