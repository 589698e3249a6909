package tideline.store.rocks;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.stream.Stream;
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

    private static final String DESTRUCTOR = "_ZN7rocksdb13SstFileWriterD1Ev";
    private static final String CONSTRUCTOR =
            "_ZN7rocksdb13SstFileWriterC1ERKNS_10EnvOptionsERKNS_7OptionsEPKNS_10ComparatorEPNS_18ColumnFamilyHandleEbNS_3Env10IOPriorityE";
    private static final String BYTE_ORDER = "_ZN7rocksdb18BytewiseComparatorEv";
    private static final long NO_RATE_LIMIT = 4;

    private final Arena arena = Arena.ofConfined();
    private final EnvOptions envOptions = new EnvOptions().setBytesPerSync(1 << 20);
    private final SstFileWriter writer;

    /** The C API's writer, which is a struct that holds only a pointer to the real one. */
    private final MemorySegment handle;

    private final MemorySegment error = arena.allocate(JAVA_LONG);
    private MemorySegment row = arena.allocate(1 << 12);

    TableWriter(Options options) {
        writer = new SstFileWriter(envOptions, options);
        handle = arena.allocateFrom(JAVA_LONG, writer.getNativeHandle());
        keepInPageCache(options);
    }

    /**
     * As Java and C make it, a writer has the kernel forget what it wrote. The newest rows are those read most, and they
     * would come from a disk that a catch-up keeps busy. Only C++ can ask otherwise, so the writer is made again in place.
     */
    private void keepInPageCache(Options options) {
        if (Stream.of(DESTRUCTOR, CONSTRUCTOR, BYTE_ORDER).allMatch(Native::has)) {
            long self = writer.getNativeHandle();
            Object order = Native.call(Native.function(BYTE_ORDER, 0));
            Native.call(Native.procedure(DESTRUCTOR, 1), self);
            Native.call(
                    Native.procedure(CONSTRUCTOR, 7),
                    self,
                    envOptions.getNativeHandle(),
                    options.getNativeHandle(),
                    order,
                    0L,
                    0L,
                    NO_RATE_LIMIT);
        }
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
