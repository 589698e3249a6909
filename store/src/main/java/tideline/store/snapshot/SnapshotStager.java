package tideline.store.snapshot;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.MalformedException;
import tideline.record.block.Block;
import tideline.store.SnapshotInstaller;
import tideline.store.rocks.Staging;
import tideline.store.run.Fold;
import tideline.store.run.KeyRange;
import tideline.store.run.Keys;
import tideline.store.run.Run;

/** Turns the snapshots and blocks of one transfer into sorted files, which are ingested together. */
public final class SnapshotStager implements SnapshotInstaller {
    /** Each file of writes overlaps every other, so they are few and large. */
    private static final int FILE_BLOCK_BYTES = 16 << 20;

    private final Lineage lineage;
    private final Staging staging;
    private final TableJobs jobs;
    private final long mergeBytes;
    private final ObjLongConsumer<ClockMap> install;
    private final List<Block> blocks = new ArrayList<>();
    private long blocksBytes;
    private @Nullable ChunkTaker snapshot;
    private long highestStamp;
    private boolean closed;

    /**
     * Takes over the staging.
     *
     * @param mergeBytes how much of the heap each thread may take, to merge the pages of a prepared snapshot
     * @param install merges it into the store, given its map and its highest stamp
     */
    public SnapshotStager(
            Lineage lineage, Staging staging, int threads, long mergeBytes, ObjLongConsumer<ClockMap> install) {
        this.lineage = lineage;
        this.staging = staging;
        this.jobs = new TableJobs(threads);
        this.mergeBytes = mergeBytes;
        this.install = install;
    }

    @Override
    public void begin(ClockMap map) {
        if (snapshot != null) {
            snapshot.startFile();
        }
        snapshot = new ChunkTaker(map, lineage, staging, jobs, mergeBytes);
    }

    @Override
    public void add(byte[] chunk) {
        if (snapshot == null) {
            throw new IllegalStateException("no snapshot has begun");
        }
        // First, so that a full disk leaves this chunk to be offered again.
        jobs.awaitRoom();
        snapshot.add(chunk);
        highestStamp = Math.max(highestStamp, snapshot.highestStamp());
    }

    @Override
    public void addWrites(List<Block> more) {
        jobs.awaitRoom();
        for (Block block : more) {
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
        MalformedException.unless(snapshot != null && snapshot.hasEnded(), "the snapshot is incomplete");
        startFileOfWrites();
        jobs.awaitAll();
        install.accept(map, highestStamp);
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
