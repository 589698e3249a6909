package tideline.store.snapshot;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.MalformedException;
import tideline.record.Thresholds;
import tideline.record.block.Block;
import tideline.store.SnapshotInstaller;
import tideline.store.StoreListener;
import tideline.store.rocks.Staging;
import tideline.store.run.Fold;
import tideline.store.run.KeyRange;
import tideline.store.run.Keys;
import tideline.store.run.Run;
import tideline.store.work.Workers;

/** Turns the snapshots and blocks of one transfer into sorted files, which are ingested together. */
public final class SnapshotStager implements SnapshotInstaller {
    /** Each file of writes overlaps every other, so they are few and large. */
    private static final int FILE_BLOCK_BYTES = Thresholds.of(16 << 20, 1_000);

    /** The store that it stages for. */
    public interface Target {
        RowSource view();

        StoreListener listener();

        /** @param reclaimed the sources' reclaimed maps, which the store inherits */
        void install(Staging staging, ClockMap map, long highestStamp, ClockMap reclaimed);
    }

    private final Lineage lineage;
    private final Staging staging;
    private final ClockMap held;
    private final TableJobs jobs;
    private final int threads;
    private final long mergeBytes;
    private final Target target;
    private final List<Block> blocks = new ArrayList<>();
    private long blocksBytes;
    private @Nullable ChunkTaker snapshot;
    private ClockMap reclaimed = ClockMap.EMPTY;
    private long highestStamp;
    private boolean closed;

    /**
     * Takes over the staging and the workers.
     *
     * @param mergeBytes how much of the heap each worker may take, to merge the pages of a prepared snapshot
     */
    public SnapshotStager(
            Lineage lineage, ClockMap held, Staging staging, Workers workers, long mergeBytes, Target target) {
        this.lineage = lineage;
        this.staging = staging;
        this.held = held;
        this.jobs = new TableJobs(workers);
        this.threads = workers.count();
        this.mergeBytes = mergeBytes;
        this.target = target;
    }

    @Override
    public void begin(ClockMap map, ClockMap floor) {
        if (snapshot == null) {
            target.listener().beginStaging(threads);
        } else {
            target.listener().stageUnseen();
            snapshot.breakOff();
            reclaimed = reclaimed.join(snapshot.reclaimed(), lineage);
        }
        StagedTables tables = new StagedTables(staging, lineage, held.join(floor, lineage), target.listener());
        snapshot = new ChunkTaker(map, tables, jobs, target::view, mergeBytes);
    }

    @Override
    public void add(byte[] chunk) {
        ChunkTaker current = Objects.requireNonNull(snapshot, "no snapshot has begun");
        // First, so that a full disk leaves this chunk to be offered again.
        jobs.awaitRoom();
        current.add(chunk);
        highestStamp = Math.max(highestStamp, current.highestStamp());
    }

    @Override
    public ClockMap joinedBelow() {
        return snapshot == null ? ClockMap.EMPTY : snapshot.reclaimed();
    }

    @Override
    public void reach(byte[] key) {
        Objects.requireNonNull(snapshot, "no snapshot has begun").reach(key);
    }

    @Override
    public void addWrites(List<Block> more) {
        jobs.awaitRoom();
        for (Block block : more) {
            target.listener().stageUnseen();
            blocks.add(block);
            blocksBytes += block.rawBytes();
            highestStamp = Math.max(highestStamp, block.highestStamp());
            if (blocksBytes >= FILE_BLOCK_BYTES) {
                startFileOfWrites();
            }
        }
    }

    @Override
    public void install(ClockMap map) {
        if (snapshot == null || !snapshot.hasEnded()) {
            throw new MalformedException("the snapshot is incomplete");
        }
        ClockMap inherited = reclaimed.join(snapshot.reclaimed(), lineage);
        startFileOfWrites();
        jobs.awaitAll();
        target.install(staging, map, highestStamp, inherited);
    }

    @Override
    public void discard() {
        close();
        staging.clearCache();
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            jobs.close();
            staging.close();
            target.listener().endStaging();
        }
    }

    private void startFileOfWrites() {
        List<Block> taken = List.copyOf(blocks);
        blocks.clear();
        blocksBytes = 0;
        jobs.start(() -> {
            List<Run> runs =
                    taken.stream().map(block -> Fold.blocks(List.of(block))).toList();
            staging.write(new KeyRange(Keys.first(), null).of(runs));
        });
    }
}
