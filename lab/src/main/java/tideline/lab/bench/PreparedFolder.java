package tideline.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.lab.fleet.Folders;
import tideline.log.FileDisk;
import tideline.log.Log;
import tideline.log.LogLimits;
import tideline.record.block.Block;
import tideline.server.DataFolder;
import tideline.server.StartupException;
import tideline.store.RocksStore;
import tideline.store.Store;
import tideline.sync.local.Memo;
import tideline.sync.wire.Membership;

/** A replica's data folder, written by its own log and store but with no replica running. */
final class PreparedFolder implements AutoCloseable {
    static final Membership MEMBERSHIP = new Membership(Membership.Stage.COMMITTED, null, List.of(1L));

    private static final LogLimits KEEP_ALL = LogLimits.of(Long.MAX_VALUE, Long.MAX_VALUE);

    private final DataFolder folder;
    private final Lineage lineage;
    private final Log log;
    private Store store;
    private ClockMap map = ClockMap.EMPTY;
    private List<Block> batch = new ArrayList<>();
    private long batchBytes;
    private CompletableFuture<?> applying = CompletableFuture.completedFuture(null);

    PreparedFolder(Path path, String name, Lineage lineage) throws IOException {
        this.folder = claim(path, name);
        this.lineage = lineage;
        this.log = Log.open(new FileDisk(folder.log()), lineage, KEEP_ALL);
        new Memo(false, MEMBERSHIP, List.of(), ClockMap.EMPTY, List.of()).save(new FileDisk(folder.log()));
        this.store = RocksStore.open(folder.store(), lineage);
    }

    ClockMap map() {
        return map;
    }

    void log(List<Block> blocks, long arrivalMillis) {
        log.append(blocks, arrivalMillis);
    }

    /** Returns before the store has them, so that the next batch is gathered while this one is applied. */
    void apply(List<Block> blocks) {
        for (Block block : blocks) {
            if (batchBytes + block.rawBytes() > store.batchLimitBytes()) {
                startApplying();
            }
            batch.add(block);
            batchBytes += block.rawBytes();
            map = map.advance(block.spans());
        }
    }

    /** Moves the log's cutoff past all that was applied. */
    void cutLog() {
        flush();
        log.saveLineage();
        log.raise(map);
    }

    /** Makes new folders, each named after its replica, that hold what this one does. */
    void copyTo(List<Path> others) throws IOException, InterruptedException {
        flush();
        store.close();
        Parallel.forEach(others, other -> {
            try (DataFolder copy = claim(other, other.getFileName().toString())) {
                Folders.copy(folder.log(), copy.log());
                shareStore(copy.store());
            }
        });
        store = RocksStore.open(folder.store(), lineage);
    }

    @Override
    public void close() throws IOException {
        try (folder;
                log;
                Store _ = store) {
            flush();
        }
    }

    /** RocksDB never changes a table, so copies can link to it, and many trains fit on one disk. */
    private void shareStore(Path target) throws IOException {
        boolean sameDisk =
                Files.getFileStore(Files.createDirectories(target)).equals(Files.getFileStore(folder.store()));
        try (Stream<Path> paths = Files.walk(folder.store())) {
            for (Path path : paths.toList()) {
                Path copy = target.resolve(folder.store().relativize(path));
                if (Files.isDirectory(path)) {
                    Files.createDirectories(copy);
                } else if (sameDisk && path.toString().endsWith(".sst")) {
                    Files.createLink(copy, path);
                } else {
                    Files.copy(path, copy);
                }
            }
        }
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

    private static DataFolder claim(Path path, String name) throws IOException {
        try {
            return DataFolder.open(path, name);
        } catch (StartupException e) {
            throw new IOException(e);
        }
    }
}
