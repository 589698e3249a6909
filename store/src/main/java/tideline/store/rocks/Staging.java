package tideline.store.rocks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import tideline.store.run.Cursor;

/** Sorted files that no reader sees until they are ingested. Several threads may write at once. */
public final class Staging implements AutoCloseable {
    private final Options options;
    private final Supplier<Path> newFile;
    private final Path cacheFolder;
    private final Shared database;
    private final Queue<Path> files = new ConcurrentLinkedQueue<>();

    Staging(Options options, Supplier<Path> newFile, Path cacheFolder, Shared database) {
        this.options = options;
        this.newFile = newFile;
        this.cacheFolder = cacheFolder;
        this.database = database;
    }

    /** Writes all of a cursor's rows as one file. If that fails, nothing of it is kept. */
    public void write(Cursor rows) {
        if (rows.next()) {
            files.add(writeFile((writer, file) -> writer.writeRows(file, rows)));
        }
    }

    /**
     * As {@link #write}, but the file outlives this staging and the process, until it is ingested or the cache is cleared.
     *
     * @param name stands for these rows and no others, since they are not read if there is such a file already
     */
    public void writeCached(String name, Supplier<Cursor> source) {
        Path cached = cacheFolder.resolve(name + ".sst");
        if (!Files.exists(cached)) {
            Cursor rows = source.get();
            if (!rows.next()) {
                return;
            }
            // Only a file that is whole and synced gets the name.
            move(writeFile((writer, file) -> writer.writeRows(file, rows)), cached);
        }
        files.add(cached);
    }

    public void clearCache() {
        discardAllIn(cacheFolder);
    }

    /** Deletes what has been neither ingested nor cached. No write may still be running. */
    @Override
    public void close() {
        files.stream().filter(file -> !file.startsWith(cacheFolder)).forEach(Staging::discard);
        database.release();
    }

    void writeValue(byte[] key, byte[] value) {
        files.add(writeFile((writer, file) -> writer.writeValue(file, key, value)));
    }

    Stream<Path> files() {
        return files.stream().distinct();
    }

    static void discardAllIn(Path folder) {
        try (Stream<Path> leftovers = Files.list(folder)) {
            leftovers.forEach(Staging::discard);
        } catch (IOException e) {
            throw Failures.of(e);
        }
    }

    private static void move(Path file, Path target) {
        try {
            Files.move(file, target, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            discard(file);
            throw Failures.of(e);
        }
    }

    private static void discard(Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw Failures.of(e);
        }
    }

    private interface Contents {
        void writeTo(TableWriter writer, Path file) throws RocksDBException, IOException;
    }

    private Path writeFile(Contents contents) {
        Path file = newFile.get();
        boolean written = false;
        try (TableWriter writer = new TableWriter(options)) {
            contents.writeTo(writer, file);
            written = true;
            return file;
        } catch (RocksDBException e) {
            throw Failures.of(e);
        } catch (IOException e) {
            throw Failures.of(e);
        } finally {
            if (!written) {
                discard(file);
            }
        }
    }
}
