package tideline.store.rocks;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static tideline.store.rocks.Native.MEMORY;

import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import org.rocksdb.Options;
import tideline.clock.ByteWriter;
import tideline.record.merge.Entries;

/**
 * Runs our merge rules inside RocksDB, which calls back into Java wherever two files hold the same key. So a record is
 * one row however it was written, nothing is read to apply a write, and compaction frees whatever has been replaced.
 */
final class MergeOperator {
    private static final ScopedValue<Boolean> JOIN_ONLY = ScopedValue.newInstance();

    /** For a caller that would rather have the entries merely joined, as it will go through them anyway. */
    static final ScopedValue.Carrier JOINING_ONLY = ScopedValue.where(JOIN_ONLY, true);

    private static final Class<?> WORD = long.class;
    private static final MethodHandles.Lookup SELF = MethodHandles.lookup();
    private static final MethodHandle MALLOC = Native.function("malloc", 1, Linker.Option.critical(false));
    private static final long NAME_TEXT =
            Arena.global().allocateFrom("tideline.1").address();
    private static final long NAME = Native.pointerTo(SELF, "name", WORD);
    private static final long FULL_MERGE =
            Native.pointerTo(SELF, "fullMerge", WORD, WORD, WORD, WORD, WORD, WORD, WORD, int.class, WORD, WORD);
    private static final long PARTIAL_MERGE =
            Native.pointerTo(SELF, "partialMerge", WORD, WORD, WORD, WORD, WORD, int.class, WORD, WORD);

    static {
        // At exit RocksDB waits for its threads, and one that calls into a stopped JVM waits for ever. Handlers run
        // in reverse order, so once those threads' owner exists, this one ends the process before that can happen.
        new Options().close();
        if (Native.has("on_exit")) {
            Native.call(Native.procedure("on_exit", 2), Native.addressOf("_exit"), 0L);
        }
    }

    private MergeOperator() {}

    static void installIn(Options options) {
        // It has no state, so free(NULL) serves as its destructor. Results are released with free, by default.
        MethodHandle create = Native.function("rocksdb_mergeoperator_create", 6);
        Object operator = Native.call(create, 0L, Native.addressOf("free"), FULL_MERGE, PARTIAL_MERGE, 0L, NAME);
        Native.call(Native.procedure("rocksdb_options_set_merge_operator", 2), options.getNativeHandle(), operator);
    }

    static long name(long state) {
        return NAME_TEXT;
    }

    static long partialMerge(
            long state, long key, long keySize, long operands, long sizes, int count, long succeeded, long resultSize) {
        return fullMerge(state, key, keySize, 0, 0, operands, sizes, count, succeeded, resultSize);
    }

    static long fullMerge(
            long state,
            long key,
            long keySize,
            long base,
            long baseSize,
            long operands,
            long sizes,
            int count,
            long succeeded,
            long resultSize) {
        long size = baseSize;
        for (int i = 0; i < count; i++) {
            size += MEMORY.get(JAVA_LONG, sizes + (long) Long.BYTES * i);
        }
        long result = allocate(size);
        MEMORY.set(JAVA_BYTE, succeeded, (byte) (result == 0 ? 0 : 1));
        if (result == 0) {
            MEMORY.set(JAVA_LONG, resultSize, 0);
            return 0;
        }
        MemorySegment.copy(MEMORY, base, MEMORY, result, baseSize);
        long at = result + baseSize;
        for (int i = 0; i < count; i++) {
            long operandSize = MEMORY.get(JAVA_LONG, sizes + (long) Long.BYTES * i);
            MemorySegment.copy(
                    MEMORY, MEMORY.get(JAVA_LONG, operands + (long) Long.BYTES * i), MEMORY, at, operandSize);
            at += operandSize;
        }
        boolean isJoinEnough = (count == 1 && baseSize == 0) || JOIN_ONLY.isBound();
        MEMORY.set(JAVA_LONG, resultSize, isJoinEnough ? size : reduceInPlace(result, size));
        return result;
    }

    /** Returns the new size. Reducing never adds bytes. */
    private static long reduceInPlace(long address, long size) {
        try {
            byte[] joined = new byte[Math.toIntExact(size)];
            MemorySegment.copy(MEMORY, JAVA_BYTE, address, joined, 0, joined.length);
            ByteWriter reduced = new ByteWriter(joined.length + Long.SIZE);
            Entries.reduce(joined, 0, joined.length, reduced);
            MemorySegment.copy(reduced.buffer(), 0, MEMORY.asSlice(address, size), JAVA_BYTE, 0, reduced.size());
            return reduced.size();
        } catch (RuntimeException | OutOfMemoryError e) {
            // Throwing into native code would abort the process, and the joined entries mean just the same.
            return size;
        }
    }

    private static long allocate(long size) {
        try {
            return (long) MALLOC.invokeExact(size + 1);
        } catch (Throwable e) {
            return 0;
        }
    }
}
