package tideline.store.rocks;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import tideline.base.bytes.ByteWriter;
import tideline.store.row.KeyRange;

/**
 * Writes one sorted file, on one thread, or none if it is given nothing. Rows go in through the C API, which costs a
 * third less than JNI's copies.
 */
final class TableWriter implements AutoCloseable {
    private static final MethodHandle MERGE = RocksCApi.procedure("rocksdb_sstfilewriter_merge", 6);
    private static final MethodHandle PUT = RocksCApi.procedure("rocksdb_sstfilewriter_put", 6);
    private static final MethodHandle DELETE_RANGE = RocksCApi.procedure("rocksdb_sstfilewriter_delete_range", 6);
    private static final MethodHandle FREE = RocksCApi.procedure("rocksdb_free", 1);

    private static final String DESTRUCTOR = "_ZN7rocksdb13SstFileWriterD1Ev";
    private static final String CONSTRUCTOR =
            "_ZN7rocksdb13SstFileWriterC1ERKNS_10EnvOptionsERKNS_7OptionsEPKNS_10ComparatorEPNS_18ColumnFamilyHandleEbNS_3Env10IOPriorityE";
    private static final String BYTE_ORDER = "_ZN7rocksdb18BytewiseComparatorEv";
    private static final long NO_RATE_LIMIT = 4;

    /** UTF-8 has no such byte. */
    static final byte[] BEYOND_EVERY_KEY = {(byte) 0xff};

    private enum Operation {
        MERGE,
        PUT,
        DELETE_RANGE
    }

    private final Arena arena = Arena.ofConfined();
    private final EnvOptions envOptions = new EnvOptions().setBytesPerSync(1 << 20);
    private final Options options;
    private final Supplier<Path> newFile;
    private final SstFileWriter writer;

    /** The C API's writer, which is a struct that holds only a pointer to the real one. */
    private final MemorySegment handle;

    private final MemorySegment error = arena.allocate(JAVA_LONG);
    private MemorySegment row = arena.allocate(1 << 12);
    private @Nullable Path file;
    private boolean released;

    TableWriter(Options options, Supplier<Path> newFile) {
        this.options = options;
        this.newFile = newFile;
        writer = new SstFileWriter(envOptions, options);
        handle = arena.allocateFrom(JAVA_LONG, writer.getNativeHandle());
    }

    /** Adds an operand. Its key and its value lie side by side. */
    void merge(byte[] bytes, int from, int keySize, int valueSize) {
        add(Operation.MERGE, bytes, from, keySize, valueSize);
    }

    /** Adds a value, to take the place of what the store has. */
    void put(byte[] bytes, int from, int keySize, int valueSize) {
        add(Operation.PUT, bytes, from, keySize, valueSize);
    }

    void deleteAllIn(KeyRange range) {
        byte[] until = Objects.requireNonNullElse(range.until(), BEYOND_EVERY_KEY);
        add(
                Operation.DELETE_RANGE,
                new ByteWriter().raw(range.from()).raw(until).buffer(),
                0,
                range.from().length,
                until.length);
    }

    void delete(byte[] key) {
        open();
        try {
            writer.delete(key);
        } catch (RocksDBException e) {
            throw RocksFailures.of(e);
        }
    }

    /** False for a build of RocksDB that does not export what {@link #keepInPageCache} calls. */
    static boolean canKeepInPageCache() {
        return Stream.of(DESTRUCTOR, CONSTRUCTOR, BYTE_ORDER).allMatch(RocksCApi::has);
    }

    boolean isEmpty() {
        return file == null;
    }

    /** Makes the file durable. */
    void finish() {
        try {
            if (file != null) {
                writer.finish();
            }
        } catch (RocksDBException e) {
            throw RocksFailures.of(e);
        }
    }

    /** Hands over the finished file. */
    Optional<Path> release() {
        released = true;
        return Optional.ofNullable(file);
    }

    /** Deletes the file, unless it was handed over. */
    @Override
    public void close() {
        writer.close();
        envOptions.close();
        arena.close();
        if (file != null && !released) {
            StagedFiles.discard(file);
        }
    }

    private void open() {
        if (file == null) {
            keepInPageCache();
            file = newFile.get();
            try {
                writer.open(file.toString());
            } catch (RocksDBException e) {
                throw RocksFailures.of(e);
            }
        }
    }

    /**
     * As Java and C make it, a writer has the kernel forget what it wrote. The newest rows are those read most, and they
     * would come from a disk that a catch-up keeps busy. Only C++ can ask otherwise, so the writer is made again in place.
     */
    private void keepInPageCache() {
        if (canKeepInPageCache()) {
            long self = writer.getNativeHandle();
            Object order = RocksCApi.call(RocksCApi.function(BYTE_ORDER, 0));
            RocksCApi.call(RocksCApi.procedure(DESTRUCTOR, 1), self);
            RocksCApi.call(
                    RocksCApi.procedure(CONSTRUCTOR, 7),
                    self,
                    envOptions.getNativeHandle(),
                    options.getNativeHandle(),
                    order,
                    0L,
                    0L,
                    NO_RATE_LIMIT);
        }
    }

    private void add(Operation operation, byte[] bytes, int from, int keySize, int valueSize) {
        open();
        if (keySize + valueSize > row.byteSize()) {
            row = arena.allocate(2L * (keySize + valueSize));
        }
        MemorySegment.copy(bytes, from, row, JAVA_BYTE, 0, keySize + valueSize);
        long key = row.address();
        try {
            long value = key + keySize;
            switch (operation) {
                case MERGE -> {
                    MERGE.invokeExact(handle.address(), key, (long) keySize, value, (long) valueSize, error.address());
                }
                case PUT -> {
                    PUT.invokeExact(handle.address(), key, (long) keySize, value, (long) valueSize, error.address());
                }
                case DELETE_RANGE -> {
                    DELETE_RANGE.invokeExact(
                            handle.address(), key, (long) keySize, value, (long) valueSize, error.address());
                }
            }
        } catch (Throwable e) {
            throw new IllegalStateException("a native call failed", e);
        }
        long message = error.get(JAVA_LONG, 0);
        if (message != 0) {
            IOException failure = new IOException(RocksCApi.MEMORY.getString(message));
            RocksCApi.call(FREE, message);
            throw RocksFailures.of(failure);
        }
    }
}
