package tideline.store.snapshot.prepared;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.FileTrees;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.range.RangeSet;
import tideline.store.api.PreparedSnapshot;
import tideline.store.snapshot.RowSource;
import tideline.store.snapshot.install.ShardMerger;
import tideline.store.snapshot.write.SnapshotCostEstimator;
import tideline.store.snapshot.write.SnapshotCostEstimator.Estimate;
import tideline.store.work.StoreHost;

/**
 * Keeps a store's prepared snapshots up to date, in steps some minutes apart. Each step takes a checkpoint, adds a band of
 * what was flushed since the last to every shard, and reads some shards from the store again, which drops what
 * has been replaced. Where that would not pay, it only takes the checkpoints. Whatever goes wrong, it discards the pages
 * and starts again from the store.
 *
 * <p>{@link #open}, {@link #cancel} and {@link #giveWay} are for any thread, and the rest for one at a time.
 */
public final class SnapshotPreparer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotPreparer.class);

    /** A receiver takes the pages of only so many steps. */
    private static final int MAX_STALE_STEPS = ShardMerger.MAX_PAGE_MAPS - 2;

    private final Path folder;
    private final Lineage lineage;
    private final PreparationSource store;
    private final PreparationPolicy policy;
    private final StoreHost host;
    private final FlushSpool spool;
    private final PublishedCatalog published;
    private final CatalogBuilder builder;
    private BandCheckpoints checkpoints;

    /** What the store had counted at the newest checkpoint. */
    private long checkpointBytes;

    private int stepsUntilSample;

    /**
     * Takes up what is in the folder, if it fits the store. No flush may be running.
     *
     * @param onDamage asks for {@link #advance} to be called soon
     */
    public SnapshotPreparer(
            Path folder,
            Lineage lineage,
            PreparationSource store,
            PreparationPolicy policy,
            StoreHost host,
            long wallMillis,
            Runnable onDamage) {
        PageFiles files = new PageFiles(folder.resolve("pages"), host);
        CatalogFile catalogFile = CatalogFile.load(folder)
                .filter(saved -> new CausalContext(lineage, store.flushed())
                        .covers(saved.checkpoints().newest().map()))
                .orElseGet(() -> new CatalogFile(BandCheckpoints.startingAt(store.flushed(), wallMillis), null));
        this.folder = folder;
        this.lineage = lineage;
        this.store = store;
        this.policy = policy;
        this.host = host;
        this.spool = new FlushSpool(folder.resolve("flushes"));
        this.published = new PublishedCatalog(files, onDamage);
        this.builder = new CatalogBuilder(lineage, files, published, policy, host);
        this.checkpoints = catalogFile.checkpoints();
        published.set(catalogFile.catalog());
        if (catalogFile.catalog() != null) {
            spool.start(store.flushed());
        }
        store.spoolTo(spool);
        this.checkpointBytes = store.appliedBytes() - spool.sizeBytes();
    }

    /** See {@link tideline.store.api.Store#preparedSnapshot}. */
    public @Nullable PreparedSnapshot open(ClockMap base, byte[] fromKey, RangeSet ranges) {
        PreparedCatalog catalog = published.get();
        return catalog == null || flushedSince(catalog, store.flushed()).isEmpty()
                ? null
                : published
                        .open(
                                host.random().nextLong(),
                                new WantedBands(lineage, new CausalContext(lineage, base), fromKey, ranges))
                        .orElse(null);
    }

    /** Takes a step if one is due, which may take minutes. Throws nothing, since no failure here harms the store. */
    public void advance(long wallMillis) {
        try {
            if (builder.takeInterruption()) {
                discard("clients' writes need the room");
                return;
            }
            if (published.get() instanceof PreparedCatalog catalog) {
                reasonToDiscard(catalog).ifPresent(this::discard);
            }
            if (published.hasDamage()
                    || (isStepDue(wallMillis) && !store.flushed().equals(newestMap()))) {
                step(wallMillis);
                save();
            }
        } catch (UncheckedIOException | MalformedException | DiskFullException e) {
            discard(e.toString());
        } catch (RuntimeException e) {
            if (!builder.isCancelled()) {
                host.report("preparing snapshots", e);
                discard(e.toString());
            }
        }
    }

    public boolean isStepDue(long wallMillis) {
        return spool.isCrowded()
                || policy.isStepDue(
                        store.appliedBytes() - checkpointBytes,
                        wallMillis - checkpoints.newest().wallMillis(),
                        store.storedBytes());
    }

    /**
     * All that a step leaves behind once every shard has been read again, for a benchmark that hurries through the past.
     *
     * @param applied must be flushed before the next step
     */
    public void takeCheckpoint(ClockMap applied, long wallMillis) {
        if (!new CausalContext(lineage, applied).covers(newestMap())) {
            throw new IllegalStateException("a checkpoint lacks writes that the one before it had");
        }
        if (!applied.equals(newestMap())) {
            long bytes = store.appliedBytes() - checkpointBytes;
            checkpointBytes += bytes;
            checkpoints =
                    checkpoints.adding(applied, bytes, wallMillis).reachingBackTo(wallMillis - policy.reachMillis());
        }
    }

    /** Makes a step that is running end soon, and lose its work. */
    public void cancel() {
        builder.cancel();
    }

    /** Ends any step, and has the next {@link #advance} discard everything. Returns whether there is anything. */
    public boolean giveWay() {
        boolean holdsAny = heldBytes() > 0;
        if (holdsAny) {
            builder.interrupt();
        }
        return holdsAny;
    }

    /** No step may be running. */
    @Override
    public void close() {
        builder.close();
    }

    private void step(long wallMillis) {
        try (RowSource rows = store.flushedRows()) {
            takeCheckpoint(rows.applied(), wallMillis);
            if (published.get() instanceof PreparedCatalog catalog) {
                if (isSampleDue() && !policy.isEnoughOverwritten(checkpoints, sampleWithinLimit(rows), true)) {
                    discard("little is overwritten");
                } else {
                    List<Path> spooled = flushedSince(catalog, rows.applied()).orElseThrow();
                    builder.refresh(rows, checkpoints, spooled);
                }
                return;
            }
            if (!isWorthStarting(rows)) {
                return;
            }
        }
        build(wallMillis);
    }

    private void build(long wallMillis) {
        spool.start(store.flushed());
        // A flush that began before the spool did must be part of what is read.
        store.flush();
        try (RowSource rows = store.flushedRows()) {
            takeCheckpoint(rows.applied(), wallMillis);
            LOG.info("preparing snapshots ahead");
            builder.build(rows, checkpoints, store.storedBytes());
        }
    }

    private boolean isWorthStarting(RowSource rows) {
        if (!policy.couldMatter(checkpoints, store.storedBytes()) || builder.isOverdrawn() || !isSampleDue()) {
            return false;
        }
        Estimate surviving = sampleWithinLimit(rows);
        return policy.isEnoughOverwritten(checkpoints, surviving, false)
                && policy.hasRoomToStart(store.freeBytes(), surviving);
    }

    private boolean isSampleDue() {
        stepsUntilSample = Math.floorMod(stepsUntilSample - 1, policy.stepsPerSample());
        return stepsUntilSample == policy.stepsPerSample() - 1;
    }

    /** Of all that the checkpoints span, once the oldest that would take too much of the disk are given up. */
    private Estimate sampleWithinLimit(RowSource rows) {
        while (true) {
            CausalContext oldest =
                    new CausalContext(lineage, checkpoints.oldest().map());
            Estimate surviving = SnapshotCostEstimator.estimate(rows, oldest, policy.pageBytes());
            if (surviving.packedBytes() <= PreparationPolicy.MAX_SURVIVING_BYTES) {
                return surviving;
            }
            checkpoints = checkpoints.withoutOldest();
        }
    }

    private Optional<String> reasonToDiscard(PreparedCatalog catalog) {
        if (flushedSince(catalog, store.flushed()).isEmpty()) {
            return Optional.of("the store has writes that were not spooled");
        }
        if (catalog.staleSteps() >= MAX_STALE_STEPS) {
            return Optional.of("writes come faster than they can be prepared");
        }
        if (!policy.isWithinShare(heldBytes(), FileTrees.create(folder).toFile().getTotalSpace())) {
            return Optional.of("they take too much of the disk");
        }
        return policy.hasRoomToGoOn(store.freeBytes()) ? Optional.empty() : Optional.of("the disk is nearly full");
    }

    private void discard(String reason) {
        LOG.warn("discarding the prepared snapshots: {}", reason);
        published.set(null);
        stepsUntilSample = 0;
        try {
            spool.stop();
            published.deleteUnusedFiles();
            save();
        } catch (RuntimeException e) {
            LOG.warn("could not tidy {}: {}", folder, e.toString());
        }
    }

    private void save() {
        PreparedCatalog catalog = published.get();
        new CatalogFile(checkpoints, catalog).save(folder);
        if (catalog == null) {
            spool.stop();
        } else {
            spool.forget(catalog.through().map());
        }
        published.deleteUnusedFiles();
    }

    private Optional<List<Path>> flushedSince(PreparedCatalog catalog, ClockMap flushed) {
        return spool.between(catalog.through().map(), flushed);
    }

    private ClockMap newestMap() {
        return checkpoints.newest().map();
    }

    private long heldBytes() {
        return published.fileBytes() + spool.sizeBytes();
    }
}
