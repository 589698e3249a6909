package tideline.store.snapshot.prepared;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import tideline.clock.Lineage;
import tideline.record.page.NumberedHeads;
import tideline.store.row.KeyRange;
import tideline.store.snapshot.RowSource;
import tideline.store.work.StoreHost;
import tideline.store.work.WorkerPool;

/**
 * Makes pages and publishes them, on threads of low priority and out of an allowance of CPU time. Each call is given the
 * store's rows as they were at the newest of some checkpoints.
 */
final class CatalogBuilder implements AutoCloseable {
    private static final int FIRST_RANGES = 32;
    private static final long LEAST_RANGE_BYTES = 1 << 20;

    private final Lineage lineage;
    private final PageFiles files;
    private final PublishedCatalog published;
    private final PreparationPolicy policy;
    private final WorkerPool workers;
    private final CpuAllowance cpu;
    private final AtomicBoolean interrupted = new AtomicBoolean();
    private volatile boolean cancelled;

    CatalogBuilder(
            Lineage lineage, PageFiles files, PublishedCatalog published, PreparationPolicy policy, StoreHost host) {
        this.lineage = lineage;
        this.files = files;
        this.published = published;
        this.policy = policy;
        this.workers = host.workers("prepare", policy.threads());
        this.cpu = new CpuAllowance(policy.cores(), host);
    }

    /** Reads the whole store. */
    void build(RowSource rows, BandCheckpoints checkpoints, long storedBytes) {
        Queue<Shard> shards = new ConcurrentLinkedQueue<>();
        workers.forEach(
                rows.ranges(Math.max(storedBytes / FIRST_RANGES, LEAST_RANGE_BYTES)),
                range -> shards.addAll(scan(rows, checkpoints, range, policy.shardBytes())));
        published.set(PreparedCatalog.of(checkpoints.newest(), rows.highestStamp(), shards));
    }

    /**
     * Adds a band to every shard. Then reads the damaged shards again, and as many others as are due and can be
     * paid for. Each of these is published as soon as it is done, since all end at the same checkpoint.
     *
     * @param spooled hold the rows that were flushed since the catalog's checkpoint
     */
    void refresh(RowSource rows, BandCheckpoints checkpoints, List<Path> spooled) {
        if (!spooled.isEmpty()) {
            published.set(WorkerPool.await(workers.supply(() -> withNewestBand(rows, checkpoints.newest(), spooled))));
        }
        if (published.hasDamage()) {
            published.findAllDamage();
        }
        workers.forEach(ShardRescan.due(catalog(), policy.shardBytes(), published::isDamaged), rescan -> {
            if (rescan.has(published::isDamaged) || !cpu.isOverdrawn()) {
                published.replace(
                        rescan.shards(),
                        scan(rows, checkpoints, rescan.range(), rescan.shardBytes(policy.shardBytes())));
            }
        });
    }

    boolean isOverdrawn() {
        return cpu.isOverdrawn();
    }

    void cancel() {
        cancelled = true;
    }

    /** As {@link #cancel}, but only until {@link #takeInterruption}. */
    void interrupt() {
        interrupted.set(true);
    }

    boolean takeInterruption() {
        return interrupted.getAndSet(false);
    }

    boolean isCancelled() {
        return cancelled || interrupted.get();
    }

    @Override
    public void close() {
        workers.close();
    }

    private PreparedCatalog catalog() {
        return Objects.requireNonNull(published.get());
    }

    private PreparedCatalog withNewestBand(RowSource rows, BandCheckpoint newest, List<Path> spooled) {
        return write(newest, target -> {
            try (NewestBand band = new NewestBand(catalog(), rows, lineage, target)) {
                return band.addFrom(spooled);
            }
        });
    }

    private List<Shard> scan(RowSource rows, BandCheckpoints checkpoints, KeyRange range, long shardBytes) {
        return write(checkpoints.newest(), target -> {
            ShardScanner scanner = new ShardScanner(checkpoints, lineage, target);
            return rows.readFrom(range.from(), cursor -> scanner.scan(range, cursor, shardBytes));
        });
    }

    private <T> T write(BandCheckpoint packedAt, Function<BandWriter.Target, T> bands) {
        return cpu.pay(() -> {
            try (PageFiles.Writer file = files.create()) {
                return bands.apply(new BandWriter.Target(
                        file, packedAt, new NumberedHeads(packedAt.map()), policy.pageBytes(), this::isCancelled));
            }
        });
    }
}
