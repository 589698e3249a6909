package tideline.store.rocks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import tideline.base.bytes.MalformedException;
import tideline.store.row.RowCursor;

/** Sorted files that no reader sees until they are ingested. Several threads may write at once. */
public final class StagedFiles implements AutoCloseable {
    private final Options options;
    private final Supplier<Path> newFile;
    private final LongSupplier newOverflowId;
    private final Path cacheFolder;
    private final RefCounted database;
    private final Queue<Path> files = new ConcurrentLinkedQueue<>();
    private final Set<SpillFile> spills = ConcurrentHashMap.newKeySet();
    private volatile boolean hasOverflows;

    StagedFiles(
            Options options,
            Supplier<Path> newFile,
            LongSupplier newOverflowId,
            Path cacheFolder,
            RefCounted database) {
        this.options = options;
        this.newFile = newFile;
        this.newOverflowId = newOverflowId;
        this.cacheFolder = cacheFolder;
        this.database = database;
    }

    /** Adds all of a cursor's rows to what the store has. If that fails, nothing of them is kept. */
    public void write(RowCursor rows) {
        write(out -> mergeAll(rows, out));
    }

    /** Lends a writer. If that fails, nothing that it was given is kept. */
    public void write(Consumer<RowWriter> contents) {
        try (RowWriter out = new RowWriter(options, newFile, newOverflowId)) {
            contents.accept(out);
            keep(out);
        }
    }

    /**
     * As {@link #write}, but the file outlives this staging and the process, until it is ingested or the cache is cleared.
     *
     * @param name stands for these rows and no others, since they are not read if there is a sound file already
     * @return whether there was
     */
    public boolean writeCached(String name, Supplier<RowCursor> source) {
        Path cached = cacheFolder.resolve(name + ".sst");
        if (Files.exists(cached) && isSound(cached)) {
            files.add(cached);
            return true;
        }
        discard(cached);
        try (RowWriter out = new RowWriter(options, newFile, newOverflowId)) {
            mergeAll(source.get(), out);
            // Rows and their overflows are two files, of which a crash could leave one, so they are never cached.
            if (out.hasOverflows()) {
                keep(out);
                return false;
            }
            // Only a file that is whole and synced gets the name.
            for (Path written : out.finish()) {
                move(written, cached);
                files.add(cached);
            }
            return false;
        }
    }

    /** One job for each file, which reads it all. Its {@link MalformedException} blames the transfer, and not the store. */
    public List<Runnable> checks() {
        return files().<Runnable>map(file -> () -> MalformedException.unless(isSound(file), "a staged file is damaged"))
                .toList();
    }

    /** It lasts until it is {@linkplain #release released}, or this staging is closed. */
    public SpillFile newSpillFile() {
        SpillFile spill = new SpillFile(newFile.get());
        spills.add(spill);
        return spill;
    }

    public void release(SpillFile spill) {
        spills.remove(spill);
        spill.close();
    }

    public boolean isEmpty() {
        return files.isEmpty();
    }

    public boolean hasOverflows() {
        return hasOverflows;
    }

    public void clearCache() {
        discardAllIn(cacheFolder);
    }

    /** Deletes what has been neither ingested nor cached. No write may still be running. */
    @Override
    public void close() {
        files.stream().filter(file -> !file.startsWith(cacheFolder)).forEach(StagedFiles::discard);
        spills.forEach(this::release);
        database.release();
    }

    Stream<Path> files() {
        return files.stream().distinct();
    }

    static void discardAllIn(Path folder) {
        try (Stream<Path> leftovers = Files.list(folder)) {
            leftovers.forEach(StagedFiles::discard);
        } catch (IOException e) {
            throw RocksFailures.of(e);
        }
    }

    private static void move(Path file, Path target) {
        try {
            Files.move(file, target, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            discard(file);
            throw RocksFailures.of(e);
        }
    }

    static void discard(Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw RocksFailures.of(e);
        }
    }

    /** A file that has lain here for hours may have rotted, and once ingested it would damage the whole store. */
    private boolean isSound(Path staged) {
        try (SstFileReader file = new SstFileReader(options)) {
            file.open(staged.toString());
            file.verifyChecksum();
            return true;
        } catch (RocksDBException _) {
            return false;
        }
    }

    private static void mergeAll(RowCursor rows, RowWriter out) {
        while (rows.next()) {
            out.merge(rows);
        }
    }

    private void keep(RowWriter out) {
        files.addAll(out.finish());
        if (out.hasOverflows()) {
            hasOverflows = true;
        }
    }
}
