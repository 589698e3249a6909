package tideline.sync.fork;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Tag;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Reduction;
import tideline.record.entry.StoredRecord;
import tideline.record.entry.Tombstone;
import tideline.record.merge.RecordState;

/**
 * A record that no message holds is compared in halves, and those in halves again. They are split by a hash of clock and field,
 * so each value lies with all that can overwrite or remove it.
 *
 * @param number 1 for a whole record, and {@code 2n} and {@code 2n + 1} for the halves of part {@code n}
 */
record RecordPart(long number) {
    static final RecordPart WHOLE = new RecordPart(1);

    /** With a range's other records, one of this size still fits a message. */
    static final int LARGEST_BYTES = 4 << 20;

    private static final int STEP_BYTES = 1 << 20;

    /** None once the hash is used up. */
    List<RecordPart> halves() {
        return depth() == Integer.SIZE
                ? List.of()
                : List.of(new RecordPart(2 * number), new RecordPart(2 * number + 1));
    }

    /** Null if it is too large. Blocks. */
    @Nullable
    RecordState of(StoredRecord record) {
        var out = new ByteWriter();
        Tag put = equals(WHOLE) ? null : latestPutIn(record);
        boolean fits = allMatch(record, entry -> {
            if (equals(WHOLE) || isWhollyIn(entry, put)) {
                out.raw(entry.bytes, entry.from, entry.end - entry.from);
            } else if (!entry.isTombstone() && entry.kind != RecordVersion.LATEST_WHOLE) {
                appendCells(entry.version(), out);
            }
            return out.size() <= LARGEST_BYTES;
        });
        return fits ? new RecordState(out.toBytes()) : null;
    }

    /** A {@code latest} put can be copied only in one piece, so it lies with its clock's claim. */
    private boolean isWhollyIn(EntryScanner entry, @Nullable Tag put) {
        if (!entry.isTombstone()) {
            return entry.kind == RecordVersion.LATEST_WHOLE && has(entry.clock, EntrySlice.NONE);
        }
        Tombstone tombstone = entry.tombstone();
        boolean reachesPut = put != null && put.clock() == entry.clock && put.tick() <= entry.tick;
        return tombstone.field().isNone()
                || has(entry.clock, tombstone.cellName())
                || (reachesPut && has(entry.clock, EntrySlice.NONE));
    }

    private void appendCells(RecordVersion version, ByteWriter out) {
        var names = new ByteWriter();
        var values = new ByteWriter();
        var allValues = version.values().parts().iterator();
        for (EntrySlice name : version.names().parts()) {
            EntrySlice value = allValues.next();
            if (has(version.clock(), name)) {
                name.writeTo(names);
                value.writeTo(values);
            }
        }
        if (names.size() > 0) {
            version.with(
                            new EntrySlice(names.buffer(), 0, names.size()),
                            new EntrySlice(values.buffer(), 0, values.size()))
                    .writeTo(out);
        }
    }

    private boolean has(long clock, EntrySlice name) {
        long nameHash = name.isNone() ? 0 : Arrays.hashCode(name.content());
        long path = new SplittableRandom(clock + nameHash).nextLong() | Long.MIN_VALUE;
        return path >>> (Long.SIZE - 1 - depth()) == number;
    }

    private int depth() {
        return Long.SIZE - 1 - Long.numberOfLeadingZeros(number);
    }

    private static @Nullable Tag latestPutIn(StoredRecord record) {
        @Nullable Tag[] found = {null};
        allMatch(record, entry -> {
            found[0] = entry.kind == RecordVersion.LATEST_WHOLE ? new Tag(entry.clock, entry.tick) : null;
            return found[0] == null;
        });
        return found[0];
    }

    private static boolean allMatch(StoredRecord record, Predicate<EntryScanner> test) {
        Reduction reduction = record.reduceQuickly();
        for (var some = new ByteWriter(); reduction.appendSome(STEP_BYTES, some); some.clear()) {
            for (var entry = new EntryScanner(some.buffer(), 0, some.size()); entry.next(); ) {
                if (!test.test(entry)) {
                    return false;
                }
            }
        }
        return true;
    }
}
