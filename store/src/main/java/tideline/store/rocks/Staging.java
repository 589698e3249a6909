package tideline.store.rocks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import tideline.store.run.Cursor;

/** Sorted files that no reader sees until they are ingested. Several threads may write, to ranges that do not overlap. */
public final class Staging implements AutoCloseable {
    private final Options options;
    private final Supplier<Path> newFile;
    private final Shared database;
    private final Queue<Path> files = new ConcurrentLinkedQueue<>();

    Staging(Options options, Supplier<Path> newFile, Shared database) {
        this.options = options;
        this.newFile = newFile;
        this.database = database;
    }

    /** Writes all of a cursor's rows as one file. If that fails, nothing of it is kept. */
    public void write(Cursor rows) {
        if (rows.next()) {
            writeFile((writer, file) -> writer.writeRows(file, rows));
        }
    }

    /** Deletes what has not been ingested. No write may still be running. */
    @Override
    public void close() {
        files.forEach(Staging::discard);
        database.release();
    }

    void writeValue(byte[] key, byte[] value) {
        writeFile((writer, file) -> writer.writeValue(file, key, value));
    }

    Stream<Path> files() {
        return files.stream();
    }

    static void discard(Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw Failures.of(e);
        }
    }

    private interface Contents {
        void writeTo(TableWriter writer, Path file) throws RocksDBException, IOException;
    }

    private void writeFile(Contents contents) {
        Path file = newFile.get();
        boolean written = false;
        try (TableWriter writer = new TableWriter(options)) {
            contents.writeTo(writer, file);
            written = files.add(file);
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
