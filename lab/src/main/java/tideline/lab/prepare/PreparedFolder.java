package tideline.lab.prepare;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tideline.base.budget.HeapShare;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.lab.measure.Parallel;
import tideline.log.Log;
import tideline.log.LogLimits;
import tideline.record.block.Block;
import tideline.record.range.RangeSet;
import tideline.record.range.Scope;
import tideline.store.RocksStore;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotInstaller;
import tideline.store.api.SnapshotReader;
import tideline.store.api.SnapshotRequest;
import tideline.store.api.Store;
import tideline.sync.model.SyncTuning;
import tideline.sync.slice.RangeIndex;
import tideline.sync.wire.Membership;

/**
 * A replica's data folder, written by its own log and store but with no replica running. Its format is the one that
 * {@link FolderSkeleton} gives it.
 */
public final class PreparedFolder implements AutoCloseable {
    public static final Membership MEMBERSHIP = new Membership(Membership.Stage.COMMITTED, null, List.of(1L));

    private static final String RANGE_INDEX = "range-index";
    private static final LogLimits KEEP_ALL = LogLimits.of(Long.MAX_VALUE, Long.MAX_VALUE);

    private final Path path;
    private final Lineage lineage;
    private final Log log;
    private RocksStore store;
    private ClockMap map;
    private List<Block> batch = new ArrayList<>();
    private long batchBytes;
    private long freeWhenSettledBytes;
    private CompletableFuture<?> applying = CompletableFuture.completedFuture(null);

    public PreparedFolder(Path path, String name, Lineage lineage) throws IOException {
        this.path = path;
        FolderSkeleton.create(path, name);
        this.lineage = lineage;
        this.log = Log.open(new FileDisk(path.resolve("log")), lineage, KEEP_ALL);
        this.store = RocksStore.open(path.resolve("store"), lineage);
        this.map = store.applied();
        this.freeWhenSettledBytes = freeBytes();
    }

    public ClockMap map() {
        return map;
    }

    public void log(List<Block> blocks, long arrivalMillis) {
        log.append(blocks, arrivalMillis);
    }

    /** Returns before the store has them, so that the next batch is gathered while this one is applied. */
    public void apply(List<Block> blocks) {
        for (Block block : blocks) {
            if (batchBytes + block.rawBytes() > store.batchLimitBytes()) {
                startApplying();
            }
            block.ranges().openings().forEach(lineage::add);
            batch.add(block);
            batchBytes += block.rawBytes();
            map = map.advance(block.ranges());
        }
    }

    /** From here on, prepares snapshots as a running depot would, for a history that is to end at some time. */
    PreparedSnapshotReplay prepareSnapshots(Duration retention, long nowMillis, long endMillis) {
        flush();
        return new PreparedSnapshotReplay(store, retention, nowMillis, endMillis);
    }

    /** Runs a task once all the blocks so far are applied, and before any more are. */
    void afterApplying(Runnable task) {
        startApplying();
        applying = applying.thenRunAsync(task, Thread.ofPlatform()::start);
    }

    /** Moves the log's cutoff past all that was applied. */
    public void cutLog() {
        flush();
        log.saveLineage();
        log.raise(map);
    }

    /** Lets the store drop the tombstones of all that was applied. */
    public void reclaim() {
        flush();
        store.reclaim(map);
    }

    /** Makes new folders, each named after its replica, that hold what this one does. */
    public void copyTo(List<Path> others) throws IOException, InterruptedException {
        flush();
        store.close();
        Parallel.forEach(others, other -> copy(path, other, other.getFileName().toString()));
        store = RocksStore.open(path.resolve("store"), lineage);
    }

    /** Does all the compaction that the writes so far have made due. */
    public void settle() {
        flush();
        store.finishCompaction();
        freeWhenSettledBytes = freeBytes();
    }

    /** Compaction falls behind a replay, and needs about as much room again as what has piled up. */
    void settleIfRoomIsShort() {
        if (freeBytes() < freeWhenSettledBytes * 2 / 3) {
            settle();
        }
    }

    /** The size of the snapshot that a replica which holds these writes would get from this one. */
    public long snapshotBytes(ClockMap held) {
        return snapshotBytes(store, held);
    }

    public static long snapshotBytes(RocksStore store, ClockMap held) {
        long bytes = 0;
        try (SnapshotReader snapshot = store.readSnapshot(held)) {
            for (SnapshotChunk chunk; (chunk = snapshot.nextChunk()) != null; ) {
                bytes += chunk.bytes().length;
            }
        }
        return bytes;
    }

    /** Makes a new folder for the replica of this name, from one that nothing is writing to. */
    public static void copy(Path source, Path target, String name) throws IOException {
        FolderSkeleton.create(target, name);
        List<Path> segments;
        try (Stream<Path> files = Files.list(source.resolve("log"))) {
            segments = files.filter(file -> file.toString().endsWith(".log"))
                    .sorted()
                    .toList();
        }
        Path open = segments.getLast();
        share(
                source.resolve("log"),
                target.resolve("log"),
                file -> file.toString().endsWith(".log") && !file.equals(open));
        if (Files.exists(source.resolve(RANGE_INDEX))) {
            share(source.resolve(RANGE_INDEX), Files.createDirectories(target.resolve(RANGE_INDEX)), _ -> true);
        }
        share(source.resolve("store"), target.resolve("store"), PreparedFolder::isImmutableInStore);
    }

    /** Gives a closed folder the index of its recent log that a depot with scoped trains would have made as it ran. */
    public static void indexByKey(Path folder) {
        SyncTuning tuning = SyncTuning.DEFAULT;
        try (Log log = Log.open(new FileDisk(folder.resolve("log")), new Lineage(), KEEP_ALL)) {
            var index = new RangeIndex(new FileDisk(folder.resolve(RANGE_INDEX)), log, tuning, HeapShare.heapBytes());
            long next = log.checkpointBefore(
                            log.extent().end() - tuning.longGap().writes())
                    .position();
            while (index.isDueAt(next)) {
                next = index.addAt(next);
            }
        }
    }

    /** Leaves a folder with only a scope's records, as if it had never held others. Its log must be empty. */
    public static void narrow(Path folder, RangeSet ranges) throws IOException {
        Scope scope = Scope.of(ranges);
        Path narrowed = Files.createDirectories(folder.resolve("narrowed"));
        var lineage = new Lineage();
        try (var full = new PreparedFolder(folder, folder.getFileName().toString(), lineage);
                RocksStore store = RocksStore.open(narrowed, lineage)) {
            store.restrictTo(scope);
            if (!full.map.isEmpty()) {
                full.copyRanges(scope.stored(), store);
            }
        }
        FileTrees.delete(folder.resolve("store"));
        Files.move(narrowed, folder.resolve("store"));
    }

    private void copyRanges(RangeSet ranges, RocksStore target) {
        var request = new SnapshotRequest(ClockMap.EMPTY, new byte[0], ClockMap.EMPTY, ranges);
        try (SnapshotReader snapshot = store.readSnapshot(request);
                SnapshotInstaller installer = target.stageSnapshot()) {
            installer.begin(map);
            for (SnapshotChunk chunk; (chunk = snapshot.nextChunk()) != null; ) {
                installer.add(chunk.bytes());
            }
            installer.install(map);
        }
        target.finishCompaction();
    }

    @Override
    public void close() throws IOException {
        try (log;
                Store _ = store) {
            flush();
        }
    }

    /** Copies link to the files that never change, so that many replicas fit on one disk. */
    private static void share(Path source, Path target, Predicate<Path> isImmutable) throws IOException {
        boolean sameDisk = Files.getFileStore(target).equals(Files.getFileStore(source));
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Path copy = target.resolve(source.relativize(path));
                if (Files.isDirectory(path)) {
                    Files.createDirectories(copy);
                } else if (sameDisk && isImmutable.test(path)) {
                    Files.createLink(copy, path);
                } else {
                    Files.copy(path, copy, StandardCopyOption.REPLACE_EXISTING);
                }
            }
        }
    }

    private static boolean isImmutableInStore(Path file) {
        return file.toString().endsWith(".sst") || file.toString().matches(".*/prepared/(pages|flushes)/.*");
    }

    private long freeBytes() {
        return path.toFile().getUsableSpace();
    }

    private void startApplying() {
        applying.join();
        List<Block> full = batch;
        batch = new ArrayList<>();
        batchBytes = 0;
        if (!full.isEmpty()) {
            applying = CompletableFuture.runAsync(() -> store.apply(full), Thread.ofPlatform()::start);
        }
    }

    private void flush() {
        startApplying();
        applying.join();
        store.flush();
    }
}
