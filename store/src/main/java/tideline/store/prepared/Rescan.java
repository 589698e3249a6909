package tideline.store.prepared;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import tideline.store.run.KeyRange;

/** Neighbouring shards that are to be read from the store again, as one range. That is also how they split and join. */
record Rescan(List<Shard> shards) {
    /**
     * Every shard is read again within so many steps. Fewer would cost the depot more, and more would leave more of what
     * is sent already replaced. See journal/prepared-snapshots.md.
     */
    static final int STEPS_PER_CYCLE = 10;

    /** One step's share: those that were read longest ago, and first of all any that must be. */
    static List<Rescan> due(Catalog catalog, long maxShardBytes, Predicate<Shard> isDamaged) {
        long stepNanos = new Rescan(catalog.shards()).scanNanos() / STEPS_PER_CYCLE;
        List<Rescan> all = joinSmall(catalog.shards(), maxShardBytes * 3 / 4, stepNanos / 2);
        all.sort(Comparator.comparing((Rescan rescan) -> !rescan.has(isDamaged)).thenComparingLong(Rescan::scannedAt));
        List<Rescan> due = new ArrayList<>();
        long dueNanos = 0;
        for (Rescan rescan : all) {
            boolean isStale = rescan.scannedAt() < catalog.through().number();
            if (rescan.has(isDamaged)
                    || (isStale && (due.isEmpty() || dueNanos + rescan.scanNanos() / 2 < stepNanos))) {
                due.add(rescan);
                dueNanos += rescan.scanNanos();
            } else {
                break;
            }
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

    long scannedAt() {
        return shards.stream().mapToLong(Shard::scannedAt).min().orElseThrow();
    }

    private long rowBytes() {
        return shards.stream().mapToLong(Shard::rowBytes).sum();
    }

    private long scanNanos() {
        return shards.stream().mapToLong(Shard::scanNanos).sum();
    }

    private static List<Rescan> joinSmall(List<Shard> shards, long maxRowBytes, long maxScanNanos) {
        List<Rescan> all = new ArrayList<>();
        int from = 0;
        for (int until = 1; until < shards.size(); until++) {
            Rescan withNext = new Rescan(shards.subList(from, until + 1));
            if (withNext.rowBytes() > maxRowBytes || withNext.scanNanos() > maxScanNanos) {
                all.add(new Rescan(shards.subList(from, until)));
                from = until;
            }
        }
        all.add(new Rescan(shards.subList(from, shards.size())));
        return all;
    }
}
