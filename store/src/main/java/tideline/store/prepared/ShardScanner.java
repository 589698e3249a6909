package tideline.store.prepared;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tideline.clock.ByteWriter;
import tideline.clock.Coverage;
import tideline.clock.Horizon;
import tideline.clock.Lineage;
import tideline.record.merge.Entries;
import tideline.store.run.Cursor;
import tideline.store.run.KeyRange;
import tideline.store.snapshot.CostEstimator;
import tideline.store.snapshot.LackingEntries;

/** Makes shards from the store's own rows, which hold nothing that has been replaced. For one range of keys. */
final class ShardScanner {
    private final Checkpoints checkpoints;
    private final BandWriter.Target target;
    private final Arrivals arrivals;
    private final LackingEntries sinceOldest;
    private final List<BandWriter> bands;

    /** For each band, the entries of the row at hand. */
    private final ByteWriter[] sorted;

    /** The bands that have any. */
    private final int[] used;

    private int usedCount;
    private long rowBytes;
    private long workNanos;

    /** @param checkpoints the newest is that of the rows */
    ShardScanner(Checkpoints checkpoints, Lineage lineage, BandWriter.Target target) {
        List<Checkpoint> all = checkpoints.all();
        this.checkpoints = checkpoints;
        this.target = target;
        this.arrivals = new Arrivals(all, lineage);
        this.sinceOldest = new LackingEntries(
                new Horizon(new Coverage(lineage, checkpoints.oldest().map())), target.pageBytes());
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
    List<Shard> scan(KeyRange range, Cursor rows, long shardBytes) {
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

    private void add(Cursor row) {
        workNanos += CostEstimator.nanosToRead(row);
        sinceOldest.start(row);
        for (boolean isFirst = true; sinceOldest.next(); isFirst = false) {
            workNanos += CostEstimator.nanosToPack(sinceOldest.sizeBytes());
            Entries.distribute(sinceOldest.bytes(), sinceOldest.from(), sinceOldest.sizeBytes(), this::bufferFor);
            for (; usedCount > 0; usedCount--) {
                int band = used[usedCount - 1];
                if (!isFirst) {
                    bands.get(band).endPage();
                }
                rowBytes += bands.get(band).add(row, sorted[band].buffer(), 0, sorted[band].size());
                sorted[band].clear();
            }
        }
    }

    private ByteWriter bufferFor(long clock, long tick) {
        int band = arrivals.lastWithout(clock, tick);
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
