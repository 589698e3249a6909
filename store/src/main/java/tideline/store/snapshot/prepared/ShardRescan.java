package tideline.store.snapshot.prepared;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import tideline.store.row.KeyRange;

/** Neighbouring shards that are to be read from the store again, as one range. That is also how they split and join. */
record ShardRescan(List<Shard> shards) {
    /**
     * A step reads one part in this many of the store. More would cost the depot more, and less would leave more of what
     * is sent already replaced. See journal/prepared-snapshots.md.
     */
    static final int STEPS_PER_CYCLE = 10;

    /** Even a shard that nobody writes to is read now and then, so that its bands expire and its pages' map with them. */
    private static final int OVERDUE_STEPS = 4 * STEPS_PER_CYCLE;

    /** One step's share, the most urgent first, and any more that are damaged. */
    static List<ShardRescan> due(PreparedCatalog catalog, long maxShardBytes, Predicate<Shard> isDamaged) {
        long stepNanos = new ShardRescan(catalog.shards()).scanNanos() / STEPS_PER_CYCLE;
        ToDoubleFunction<ShardRescan> urgency = rescan -> rescan.has(isDamaged)
                ? Double.POSITIVE_INFINITY
                : rescan.urgency(catalog.through().number() - rescan.scannedAt());
        List<ShardRescan> all = joinSmall(catalog.shards(), maxShardBytes * 3 / 4, stepNanos / 2);
        all.removeIf(rescan -> urgency.applyAsDouble(rescan) == 0);
        all.sort(Comparator.comparingDouble(urgency).reversed());
        List<ShardRescan> due = new ArrayList<>();
        long dueNanos = 0;
        for (ShardRescan rescan : all) {
            if (!due.isEmpty() && dueNanos + rescan.scanNanos() / 2 >= stepNanos && !rescan.has(isDamaged)) {
                break;
            }
            due.add(rescan);
            dueNanos += rescan.scanNanos();
        }
        return due;
    }

    KeyRange range() {
        return new KeyRange(
                shards.getFirst().range().from(), shards.getLast().range().until());
    }

    /** The size that divides it evenly, given that a scan finds no more than the bands now hold. */
    long shardBytes(long maxShardBytes) {
        return 1 + rowBytes() / (1 + rowBytes() / maxShardBytes);
    }

    boolean has(Predicate<Shard> test) {
        return shards.stream().anyMatch(test);
    }

    /**
     * Only what was added since the last scan can have replaced anything. Weighing that by its age makes each shard's turn
     * come as often as the square root of its rate of writes over its cost, which leaves the least waste for the CPU time.
     */
    private double urgency(long steps) {
        long addedBytes = shards.stream().mapToLong(Shard::addedBytes).sum();
        return steps >= OVERDUE_STEPS ? Double.MAX_VALUE : (double) addedBytes * steps / (1 + scanNanos());
    }

    private long scannedAt() {
        return shards.stream().mapToLong(Shard::scannedAt).min().orElseThrow();
    }

    private long rowBytes() {
        return shards.stream().mapToLong(Shard::rowBytes).sum();
    }

    private long scanNanos() {
        return shards.stream().mapToLong(Shard::scanNanos).sum();
    }

    private static List<ShardRescan> joinSmall(List<Shard> shards, long maxRowBytes, long maxScanNanos) {
        List<ShardRescan> all = new ArrayList<>();
        int from = 0;
        for (int until = 1; until < shards.size(); until++) {
            ShardRescan withNext = new ShardRescan(shards.subList(from, until + 1));
            if (withNext.rowBytes() > maxRowBytes || withNext.scanNanos() > maxScanNanos) {
                all.add(new ShardRescan(shards.subList(from, until)));
                from = until;
            }
        }
        all.add(new ShardRescan(shards.subList(from, shards.size())));
        return all;
    }
}
