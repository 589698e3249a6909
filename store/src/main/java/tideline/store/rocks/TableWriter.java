package tideline.store.rocks;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import tideline.store.run.Cursor;

/** Writes one sorted file, on one thread. Rows go in through the C API, which costs a third less than JNI's copies. */
final class TableWriter implements AutoCloseable {
    private static final MethodHandle MERGE = Native.procedure("rocksdb_sstfilewriter_merge", 6);
    private static final MethodHandle PUT = Native.procedure("rocksdb_sstfilewriter_put", 6);
    private static final MethodHandle FREE = Native.procedure("rocksdb_free", 1);

    private final Arena arena = Arena.ofConfined();
    private final EnvOptions envOptions = new EnvOptions();
    private final SstFileWriter writer;

    /** The C API's writer, which is a struct that holds only a pointer to the real one. */
    private final MemorySegment handle;

    private final MemorySegment error = arena.allocate(JAVA_LONG);
    private MemorySegment row = arena.allocate(1 << 12);

    TableWriter(Options options) {
        writer = new SstFileWriter(envOptions, options);
        handle = arena.allocateFrom(JAVA_LONG, writer.getNativeHandle());
    }

    /** Writes the row that a cursor is on and all that follow. Durable. */
    void writeRows(Path file, Cursor rows) throws RocksDBException, IOException {
        writer.open(file.toString());
        do {
            add(rows);
        } while (rows.next());
        writer.finish();
    }

    /** Writes one value, to take the place of what the store has. Durable. */
    void writeValue(Path file, byte[] key, byte[] value) throws RocksDBException {
        writer.open(file.toString());
        writer.put(key, value);
        writer.finish();
    }

    @Override
    public void close() {
        writer.close();
        envOptions.close();
        arena.close();
    }

    private void add(Cursor rows) throws IOException {
        if (rows.rowSize() > row.byteSize()) {
            row = arena.allocate(2L * rows.rowSize());
        }
        MemorySegment.copy(rows.bytes(), rows.keyFrom(), row, JAVA_BYTE, 0, rows.rowSize());
        long key = row.address();
        long keySize = rows.keySize();
        long stateSize = rows.stateSize();
        try {
            if (rows.isWhole()) {
                PUT.invokeExact(handle.address(), key, keySize, key + keySize, stateSize, error.address());
            } else {
                MERGE.invokeExact(handle.address(), key, keySize, key + keySize, stateSize, error.address());
            }
        } catch (Throwable e) {
            throw new IllegalStateException("a native call failed", e);
        }
        long message = error.get(JAVA_LONG, 0);
        if (message != 0) {
            IOException failure = new IOException(Native.MEMORY.getString(message));
            Native.call(FREE, message);
            throw failure;
        }
    }
}
