package tideline.store;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.locks.Lock;
import tideline.clock.ByteWriter;
import tideline.clock.Coverage;
import tideline.clock.Horizon;
import tideline.clock.Lineage;
import tideline.record.DiskFullException;
import tideline.record.Thresholds;
import tideline.record.merge.EntrySource;
import tideline.record.merge.LargeRecord;
import tideline.record.merge.RecordState;
import tideline.record.merge.Reduction;
import tideline.store.rocks.BlobKeys;
import tideline.store.rocks.BlobRef;
import tideline.store.rocks.Edition;
import tideline.store.rocks.RowBuffers;
import tideline.store.rocks.RowWriter;
import tideline.store.rocks.Staging;
import tideline.store.rocks.StoredRow;
import tideline.store.run.Joined;
import tideline.store.run.Keys;
import tideline.store.work.BackgroundTask;
import tideline.store.work.StoreHost;

/**
 * Does for blobs what RocksDB's compaction does for rows. Flushes and installs only ever add blobs, so this goes round
 * the records that have any, and rewrites one when that frees half of its bytes or merges blobs of like size. A byte is
 * thus rewritten a logarithmic number of times. Nothing else deletes a blob.
 */
final class BlobCompactor implements AutoCloseable {
    private static final int ROUND_RECORDS = Thresholds.of(4_096, 4);
    private static final long ROUND_READ_BYTES = 256 << 20;

    /** What a record shrinks to is held until the round ends, if it is small enough to need no blob. */
    private static final long ROUND_HELD_BYTES = 4 << 20;

    /** After a round that gets nothing done it rests for so many times as long, since the next would fare the same. */
    private static final int REST_FACTOR = 9;

    /** A record that still exists is not rewritten for removals that are less than this part of it. */
    private static final int RECLAIMED_SHARE = 16;

    @SuppressWarnings("ArrayRecordComponent")
    private record Rewrite(byte[] key, StoredRow result) {}

    /** Ends a swap before anything is ingested. */
    private static final class ChangedMeanwhile extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final Tiers tiers;
    private final Compactions compactions;
    private final StoreHost host;
    private final Lock rewriting;
    private final BackgroundTask task;
    private byte[] lastKey = Keys.first();
    private long restUntilNanos;

    BlobCompactor(Tiers tiers, Compactions compactions, StoreHost host) {
        this.compactions = compactions;
        this.host = host;
        this.rewriting = host.newLock();
        this.restUntilNanos = host.nanoTime();
        this.tiers = tiers;
        this.task = new BackgroundTask(host, "store-blobs", this::takeRound);
    }

    void request() {
        if (tiers.hasBlobs()) {
            task.request();
        }
    }

    @Override
    public void close() {
        task.close();
    }

    /**
     * Rewrites a large record without the removals that some writes made, if they are a fair share of it. Never during
     * a round, which could otherwise put back a value that it had read before the removal came.
     */
    void reclaim(byte[] key, Horizon removers, Lineage lineage) {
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

    private void rewriteWithout(Horizon removers, byte[] key, Lineage lineage) {
        long installsBefore = tiers.installs();
        Contents.Disk before = tiers.retain().disk();
        try (Staging staging = tiers.stage()) {
            StoredRow read = before.rows().row(key);
            LargeRecord record = new LargeRecord(read.sources(key, before.rows()));
            long removalBytes = record.removalBytes(removers);
            if (removalBytes == 0
                    || (RECLAIMED_SHARE * removalBytes < record.sizeBytes()
                            && record.visible(Keys.parse(key, 0, key.length)) != null)) {
                return;
            }
            List<StoredRow> result = new ArrayList<>();
            staging.write(out -> result.add(out.store(key, record.reclaim(removers))));
            Horizon wasRead = new Horizon(new Coverage(lineage, before.flushed().map()));
            tiers.replaceRows(staging, (now, out) -> {
                // A flush adds only writes that were not read, but a join makes up removals that bear old tags.
                if (tiers.installs() != installsBefore) {
                    throw new ChangedMeanwhile();
                }
                swapReclaimed(key, read, result.getFirst(), now.row(key), wasRead, out);
            });
            compactions.noteDeletedBlobs(read.blobBytes());
        } catch (RowBuffers.TooLargeException | ChangedMeanwhile _) {
            // It keeps its removals until the next sweep.
        } finally {
            before.rows().release();
        }
    }

    /** Goes on from where the last round ended. */
    private void runRound() {
        long startNanos = host.nanoTime();
        if (!tiers.hasBlobs() || restUntilNanos - startNanos > 0) {
            return;
        }
        Edition before = tiers.retain().disk().rows();
        try (Staging staging = tiers.stage()) {
            List<Rewrite> rewrites = new ArrayList<>();
            staging.write(out -> rewriteSome(before, out, rewrites));
            if (rewrites.isEmpty()) {
                restAfter(startNanos);
                return;
            }
            tiers.replaceRows(staging, (now, out) -> rewrites.forEach(rewrite -> swap(rewrite, before, now, out)));
            compactions.noteDeletedBlobs(rewrites.stream()
                    .mapToLong(rewrite -> before.row(rewrite.key()).blobBytes())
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
    private void rewriteSome(Edition disk, RowWriter out, List<Rewrite> rewrites) {
        long readBytes = 0;
        long heldBytes = 0;
        try (BlobKeys keys = disk.blobKeys()) {
            if (keys.after(lastKey) == null) {
                lastKey = Keys.first();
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
                    Reduction live = record.reduce();
                    if (isFragmented(record) || 2 * live.sizeBytes() <= record.sizeBytes()) {
                        rewrites.add(new Rewrite(key, out.store(key, live)));
                        heldBytes += rewrites.getLast().result().entries().remaining();
                    }
                }
            }
        }
    }

    /** Whether no blob has much more than half of the bytes. */
    private static boolean isFragmented(LargeRecord record) {
        return record.sources().stream().allMatch(source -> 3 * source.sizeBytes() <= 2 * record.sizeBytes());
    }

    /** As {@link #swap}, except that nothing that was read may come back, since its removal may be gone. */
    private static void swapReclaimed(
            byte[] key, StoredRow read, StoredRow result, StoredRow current, Horizon wasRead, RowWriter out) {
        if (!new HashSet<>(current.blobs()).equals(new HashSet<>(read.blobs()))) {
            throw new ChangedMeanwhile();
        }
        ByteWriter entries = new ByteWriter().raw(result.entries().duplicate());
        if (!current.entries().equals(read.entries())) {
            new LargeRecord(List.of(EntrySource.of(current.entries())))
                    .reduceLacking(wasRead)
                    .appendAll(entries);
        }
        out.put(key, result.blobs(), new RecordState(entries.toBytes()));
        out.deleteBlobs(key, read.blobs());
    }

    /** Puts the result in the place of what it was made from, and keeps all that the row has gained since. */
    private static void swap(Rewrite rewrite, Edition before, Edition now, RowWriter out) {
        StoredRow read = before.row(rewrite.key());
        StoredRow current = now.row(rewrite.key());
        List<BlobRef> blobs = new ArrayList<>(current.blobs());
        blobs.removeAll(new HashSet<>(read.blobs()));
        blobs.addAll(rewrite.result().blobs());
        Joined entries = new Joined();
        entries.add(EntrySource.of(rewrite.result().entries()));
        if (!current.entries().equals(read.entries())) {
            entries.add(EntrySource.of(current.entries()));
        }
        out.put(rewrite.key(), blobs, entries.toRecord());
        out.deleteBlobs(rewrite.key(), read.blobs());
    }
}
