package tideline.store.rocks;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static tideline.store.rocks.RocksCApi.MEMORY;

import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.List;
import org.rocksdb.Options;
import tideline.base.bytes.ByteWriter;
import tideline.record.entry.EntrySource;
import tideline.record.large.LargeRecord;
import tideline.record.large.StreamedReduction;
import tideline.record.merge.Entries;

/**
 * Runs our merge rules inside RocksDB, which calls back into Java wherever two files hold the same key. So a record is
 * one row however it was written, nothing is read to apply a write, and compaction frees whatever has been replaced.
 */
final class MergeOperator {
    private static final ScopedValue<Boolean> JOIN_ONLY = ScopedValue.newInstance();

    /** For a caller that would rather have the entries merely joined, as it will go through them anyway. */
    static final ScopedValue.Carrier JOINING_ONLY = ScopedValue.where(JOIN_ONLY, true);

    private static final int MAX_COPIED_BYTES = 2 << 20;

    private static final Class<?> WORD = long.class;
    private static final MethodHandles.Lookup SELF = MethodHandles.lookup();
    private static final MethodHandle MALLOC = RocksCApi.function("malloc", 1, Linker.Option.critical(false));
    private static final long NAME_TEXT =
            Arena.global().allocateFrom("tideline.1").address();
    private static final long NAME = RocksCApi.pointerTo(SELF, "name", WORD);
    private static final long FULL_MERGE =
            RocksCApi.pointerTo(SELF, "fullMerge", WORD, WORD, WORD, WORD, WORD, WORD, WORD, int.class, WORD, WORD);
    private static final long PARTIAL_MERGE =
            RocksCApi.pointerTo(SELF, "partialMerge", WORD, WORD, WORD, WORD, WORD, int.class, WORD, WORD);

    static {
        // At exit RocksDB waits for its threads, and one that calls into a stopped JVM waits for ever. Handlers run
        // in reverse order, so once those threads' owner exists, this one ends the process before that can happen.
        new Options().close();
        if (RocksCApi.has("on_exit")) {
            RocksCApi.call(RocksCApi.procedure("on_exit", 2), RocksCApi.addressOf("_exit"), 0L);
        }
    }

    private MergeOperator() {}

    static void installIn(Options options) {
        // It has no state, so free(NULL) serves as its destructor. Results are released with free, by default.
        MethodHandle create = RocksCApi.function("rocksdb_mergeoperator_create", 6);
        Object operator = RocksCApi.call(create, 0L, RocksCApi.addressOf("free"), FULL_MERGE, PARTIAL_MERGE, 0L, NAME);
        RocksCApi.call(
                RocksCApi.procedure("rocksdb_options_set_merge_operator", 2), options.getNativeHandle(), operator);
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
            size += word(sizes, i);
        }
        long result = allocate(size);
        MEMORY.set(JAVA_BYTE, succeeded, (byte) (result == 0 ? 0 : 1));
        if (result == 0) {
            MEMORY.set(JAVA_LONG, resultSize, 0);
            return 0;
        }
        // References to overflows lead each operand, and must lead the result.
        long refsSize = refsSize(base, baseSize);
        for (int i = 0; i < count; i++) {
            refsSize += refsSize(word(operands, i), word(sizes, i));
        }
        long refsAt = result;
        long entriesAt = result + refsSize;
        for (int i = -1; i < count; i++) {
            long operand = i < 0 ? base : word(operands, i);
            long operandSize = i < 0 ? baseSize : word(sizes, i);
            long refs = refsSize == 0 ? 0 : refsSize(operand, operandSize);
            MemorySegment.copy(MEMORY, operand, MEMORY, refsAt, refs);
            MemorySegment.copy(MEMORY, operand + refs, MEMORY, entriesAt, operandSize - refs);
            refsAt += refs;
            entriesAt += operandSize - refs;
        }
        boolean isJoinEnough = (count == 1 && baseSize == 0) || JOIN_ONLY.isBound();
        MEMORY.set(JAVA_LONG, resultSize, isJoinEnough ? size : refsSize + reduceInPlace(refsAt, size - refsSize));
        return result;
    }

    private static long word(long array, int index) {
        return MEMORY.get(JAVA_LONG, array + (long) Long.BYTES * index);
    }

    private static long refsSize(long operand, long size) {
        long refs = 0;
        while (refs + OverflowRef.BYTES <= size && MEMORY.get(JAVA_BYTE, operand + refs) == OverflowRef.KIND) {
            refs += OverflowRef.BYTES;
        }
        return refs;
    }

    /** Returns the new size. Reducing never adds bytes. */
    private static long reduceInPlace(long address, long size) {
        try {
            MemorySegment joined = MEMORY.asSlice(address, size);
            if (size > MAX_COPIED_BYTES) {
                return reduceInPasses(joined);
            }
            ByteWriter reduced = new ByteWriter((int) size + Long.SIZE);
            Entries.reduce(joined.toArray(JAVA_BYTE), 0, (int) size, reduced);
            MemorySegment.copy(reduced.buffer(), 0, joined, JAVA_BYTE, 0, reduced.size());
            return reduced.size();
        } catch (RuntimeException | OutOfMemoryError e) {
            // Throwing into native code would abort the process, and the joined entries mean just the same.
            return size;
        }
    }

    private static long reduceInPasses(MemorySegment joined) {
        StreamedReduction entries = new LargeRecord(List.of(EntrySource.of(joined.asByteBuffer()))).reduceQuickly();
        // Not straight into place, where a failure would leave neither the old entries nor the new.
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment reduced = arena.allocate(entries.sizeBytes());
            long at = 0;
            for (ByteWriter some = new ByteWriter(); entries.appendSome(1, some); some.clear()) {
                MemorySegment.copy(some.buffer(), 0, reduced, JAVA_BYTE, at, some.size());
                at += some.size();
            }
            joined.copyFrom(reduced);
            return at;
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
