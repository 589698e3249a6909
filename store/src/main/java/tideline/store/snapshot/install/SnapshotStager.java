package tideline.store.snapshot.install;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.block.Block;
import tideline.record.entry.TombstoneListener;
import tideline.record.entry.TombstoneWatch;
import tideline.record.range.Scope;
import tideline.store.api.SnapshotInstaller;
import tideline.store.rocks.StagedFiles;
import tideline.store.row.KeyRange;
import tideline.store.row.RowKeys;
import tideline.store.row.ScopedRows;
import tideline.store.row.SortedRun;
import tideline.store.row.StoreListener;
import tideline.store.row.WriteSorter;
import tideline.store.snapshot.RowSource;
import tideline.store.work.WorkerPool;

/** Turns the snapshots and blocks of one transfer into sorted files, which are ingested together. */
public final class SnapshotStager implements SnapshotInstaller {
    /** Each file of writes overlaps every other, so they are few and large. */
    private static final int FILE_BLOCK_BYTES = Thresholds.of(16 << 20, 1_000);

    /** The store that it stages for. */
    public interface Target {
        RowSource view();

        Scope scope();

        StoreListener listener();

        TombstoneWatch watch();

        /** @param reclaimed the sources' reclaimed maps, which the store inherits */
        void install(StagedFiles staging, ClockMap map, long highestStamp, ClockMap reclaimed);
    }

    /** One snapshot's, since workers may still be staging that when the next begins. */
    private static final class CheckedTombstones implements TombstoneListener {
        private final TombstoneListener next;
        private volatile TombstoneListener check = (_, _) -> {};

        CheckedTombstones(TombstoneListener next) {
            this.next = next;
        }

        @Override
        public void note(long clock, long tick) {
            check.note(clock, tick);
            next.note(clock, tick);
        }

        @Override
        public void noteName(String collection, String name) {
            next.noteName(collection, name);
        }
    }

    private final Lineage lineage;
    private final StagedFiles staging;
    private final ClockMap held;
    private final TableJobs jobs;
    private final int threads;
    private final long mergeBytes;
    private final Target target;
    private final List<Block> blocks = new ArrayList<>();
    private long blocksBytes;
    private @Nullable ChunkStager snapshot;
    private CheckedTombstones tombstones;
    private UsersGuard users = new UsersGuard();
    private ClockMap reclaimed = ClockMap.EMPTY;
    private long highestStamp;
    private boolean closed;

    /**
     * Takes over the staging and the workers.
     *
     * @param mergeBytes how much of the heap each worker may take, to merge the pages of a prepared snapshot
     */
    public SnapshotStager(
            Lineage lineage, ClockMap held, StagedFiles staging, WorkerPool workers, long mergeBytes, Target target) {
        this.lineage = lineage;
        this.staging = staging;
        this.held = held;
        this.jobs = new TableJobs(workers);
        this.threads = workers.count();
        this.mergeBytes = mergeBytes;
        this.target = target;
        tombstones = new CheckedTombstones(target.watch());
    }

    @Override
    public void begin(ClockMap map, ClockMap floor) {
        if (snapshot == null) {
            target.listener().beginStaging(threads);
        } else {
            target.listener().stageUnseen();
            snapshot.breakOff();
            if (!blocks.isEmpty()) {
                startFileOfWrites();
            }
            reclaimed = reclaimed.join(snapshot.reclaimed(), lineage);
        }
        tombstones = new CheckedTombstones(target.watch());
        users = new UsersGuard();
        StagedTables tables = new StagedTables(
                staging, lineage, held.join(floor, lineage), target.scope(), target.listener(), tombstones, users);
        snapshot = new ChunkStager(map, tables, jobs, target::view, mergeBytes);
    }

    @Override
    public void checkClocksWith(Consumer<Clock> check) {
        Objects.requireNonNull(snapshot, "no snapshot has begun").checkClocksWith(check);
    }

    @Override
    public void checkTombstonesWith(TombstoneListener check) {
        tombstones.check = check;
    }

    @Override
    public void refuseUsersWith(Runnable refuse) {
        users.refuseWith(refuse);
    }

    @Override
    public void add(byte[] chunk) {
        ChunkStager current = Objects.requireNonNull(snapshot, "no snapshot has begun");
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
    public ClockMap impliedAtSource() {
        return snapshot == null ? ClockMap.EMPTY : snapshot.impliedAtSource();
    }

    @Override
    public void reach(byte[] key) {
        Objects.requireNonNull(snapshot, "no snapshot has begun").reach(key);
    }

    @Override
    public void addWrites(List<Block> more) {
        jobs.awaitRoom();
        for (Block block : more) {
            users.check(block);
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
        staging.checks().forEach(jobs::start);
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
        TombstoneListener listener = tombstones;
        blocks.clear();
        blocksBytes = 0;
        jobs.start(() -> {
            List<SortedRun> runs = taken.stream()
                    .map(block -> WriteSorter.blocks(List.of(block), listener))
                    .toList();
            staging.write(ScopedRows.of(new KeyRange(RowKeys.first(), null).of(runs), target.scope()));
        });
    }
}
