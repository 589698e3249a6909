package tideline.store.snapshot.prepared;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.Lineage;
import tideline.record.merge.Entries;
import tideline.store.row.KeyRange;
import tideline.store.row.RowCursor;
import tideline.store.snapshot.MissingEntries;
import tideline.store.snapshot.write.SnapshotCostEstimator;

/** Makes shards from the store's own rows, which hold nothing that has been replaced. For one range of keys. */
final class ShardScanner {
    private final BandCheckpoints checkpoints;
    private final BandWriter.Target target;
    private final CheckpointLocator checkpointLocator;
    private final MissingEntries sinceOldest;
    private final List<BandWriter> bands;

    /** For each band, the entries of the row at hand. */
    private final ByteWriter[] sorted;

    /** The bands that have any. */
    private final int[] used;

    private int usedCount;
    private long rowBytes;
    private long workNanos;

    /** @param checkpoints the newest is that of the rows */
    ShardScanner(BandCheckpoints checkpoints, Lineage lineage, BandWriter.Target target) {
        List<BandCheckpoint> all = checkpoints.all();
        this.checkpoints = checkpoints;
        this.target = target;
        this.checkpointLocator = new CheckpointLocator(all, lineage);
        this.sinceOldest = new MissingEntries(
                new CachedCausalContext(
                        new CausalContext(lineage, checkpoints.oldest().map())),
                target.pageBytes());
        this.bands = IntStream.range(1, all.size())
                .mapToObj(i -> new BandWriter(all.get(i - 1), all.get(i), target))
                .toList();
        this.sorted = bands.stream().map(_ -> new ByteWriter()).toArray(ByteWriter[]::new);
        this.used = new int[bands.size()];
    }

    /**
     * Shards that cover the range, in order.
     *
     * @param rows from the start of the range on
     * @param shardBytes the next shard starts once one has this many {@link Shard#rowBytes}
     */
    List<Shard> scan(KeyRange range, RowCursor rows, long shardBytes) {
        List<Shard> shards = new ArrayList<>();
        byte[] from = range.from();
        while (rows.next() && range.reaches(rows)) {
            target.requireWanted();
            if (rowBytes >= shardBytes) {
                byte[] key = rows.keyBytes();
                shards.add(finish(new KeyRange(from, key)));
                from = key;
            }
            add(rows);
        }
        shards.add(finish(new KeyRange(from, range.until())));
        return shards;
    }

    private void add(RowCursor row) {
        workNanos += SnapshotCostEstimator.nanosToRead(row);
        sinceOldest.start(row);
        while (sinceOldest.next()) {
            workNanos += SnapshotCostEstimator.nanosToPack(sinceOldest.sizeBytes());
            Entries.distribute(sinceOldest.bytes(), sinceOldest.from(), sinceOldest.sizeBytes(), this::bufferFor);
            for (; usedCount > 0; usedCount--) {
                int band = used[usedCount - 1];
                if (sinceOldest.continuesRow()) {
                    bands.get(band).endPage();
                }
                rowBytes += bands.get(band).add(row, sorted[band].buffer(), 0, sorted[band].size());
                sorted[band].clear();
            }
        }
    }

    private ByteWriter bufferFor(long clock, long tick) {
        int band = checkpointLocator.lastWithout(clock, tick);
        if (sorted[band].size() == 0) {
            used[usedCount++] = band;
        }
        return sorted[band];
    }

    private Shard finish(KeyRange range) {
        Shard shard = new Shard(
                range,
                checkpoints.oldest(),
                checkpoints.newest().number(),
                workNanos,
                bands.stream().flatMap(band -> band.finish().stream()).toList());
        rowBytes = 0;
        workNanos = 0;
        return shard;
    }
}
