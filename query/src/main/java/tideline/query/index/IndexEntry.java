package tideline.query.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import tideline.base.bytes.ByteWriter;
import tideline.query.Collation;
import tideline.query.JsonValue;
import tideline.query.segment.IndexSegment;
import tideline.query.segment.SegmentBuilder;

/**
 * Where a record is listed in an index. A place is the keys of the columns' values, one after another.
 *
 * <p>Nearly every record has one entry, with one short scalar for each column. One that lacks the first column has none.
 *
 * <p>A value that is anything else (an array, an object, a long string) is <em>irregular</em>, because no one place in the
 * order would serve every condition. Its record gets an entry for each scalar that the value could be equal to, and is
 * also listed under {@link #IRREGULAR} after each run of columns that comes before. So a query that fixes the first
 * columns finds there, and reads, all the records whose later columns the order says nothing about. Each such entry's
 * note is the column from which on all of the record's are regular.
 *
 * <p>A record with conflicts in its columns is listed again under {@link #CONFLICTED}, by all the values of as many of
 * its first columns as make only a few combinations, and then {@link #IRREGULAR}.
 */
final class IndexEntry {
    /** The markers sort before every value. */
    static final byte IRREGULAR = 1;

    /** Lists the records that would need too many entries, which every query reads. */
    static final byte UNLISTED = 2;

    /** See {@link UnindexedRow#UNREAD}. */
    static final byte UNREAD = 3;

    static final byte CONFLICTED = 4;

    static final int MAX_VALUE_BYTES = 128;

    /** One array may have more elements, but several may not multiply to more, so an index grows as its records do. */
    private static final int MAX_COMBINATIONS = 16;

    private static final List<byte[]> ONLY_MISSING = List.of(JsonValue.MISSING.key());

    private IndexEntry() {}

    static void addAll(FieldRow row, SegmentBuilder out) {
        int[] shown = row.shown();
        if (shown[0] != FieldRow.NO_VALUE && !row.values().isMissing(shown[0])) {
            addShown(shown, row.values(), out);
        }
        if (shown[0] != FieldRow.NO_VALUE && row.hasConflicts()) {
            addConflicted(row, shown.length, out);
        }
    }

    /** Whether any record is irregular, unlisted or unread. Each has an entry that starts with its marker. */
    static boolean hasUnorderedRecords(IndexSegment segment) {
        byte[] first = segment.firstEntry();
        return first.length > 0 && first[0] < CONFLICTED;
    }

    /** A long value's start, made one byte longer than any regular value. Equal values stay equal. */
    static byte[] shortened(byte[] key) {
        if (key.length <= MAX_VALUE_BYTES) {
            return key;
        }
        return new ByteWriter(MAX_VALUE_BYTES + 1)
                .raw(key, 0, MAX_VALUE_BYTES)
                .oneByte(0)
                .toBytes();
    }

    /** The keys in a place that has one for every column. */
    static List<byte[]> split(byte[] place, int columns) {
        List<byte[]> keys = new ArrayList<>(columns + 1);
        for (int from = 0; keys.size() < columns; from += keys.getLast().length) {
            int end = Collation.endOfScalar(place, from, from + MAX_VALUE_BYTES);
            keys.add(Arrays.copyOfRange(place, from, end < 0 ? from + MAX_VALUE_BYTES + 1 : end));
        }
        return keys;
    }

    /** Sorts after every place that starts with these keys, since nothing that follows a key starts with {@code ff}. */
    static byte[] endOf(byte[] start) {
        return new ByteWriter(start.length + 1).raw(start).oneByte(0xff).toBytes();
    }

    private static void addShown(int[] shown, IndexedValues values, SegmentBuilder out) {
        int regularFrom = shown.length;
        while (regularFrom > 0
                && (shown[regularFrom - 1] == FieldRow.NO_VALUE || values.isRegular(shown[regularFrom - 1]))) {
            regularFrom--;
        }
        if (regularFrom > 0) {
            addIrregular(shown, values, regularFrom, out);
            return;
        }
        ByteWriter place = out.startEntry(0);
        for (int value : shown) {
            if (value == FieldRow.NO_VALUE) {
                place.oneByte(Collation.MISSING);
            } else {
                place.raw(values.bytes().buffer(), values.from(value), values.to(value) - values.from(value));
            }
        }
    }

    private static void addIrregular(int[] shown, IndexedValues values, int regularFrom, SegmentBuilder out) {
        List<List<byte[]>> choices = new ArrayList<>();
        int combinations = 1;
        int mostChoices = MAX_COMBINATIONS;
        for (int value : shown) {
            List<byte[]> scalars = value == FieldRow.NO_VALUE ? ONLY_MISSING : values.scalarsOf(value);
            if (scalars != null) {
                choices.add(scalars);
                combinations *= Math.max(1, scalars.size());
                mostChoices = Math.max(mostChoices, scalars.size());
            }
            if (scalars == null || combinations > mostChoices) {
                out.startEntry(0).oneByte(UNLISTED);
                return;
            }
        }
        List<byte[]> starts = List.of(new byte[0]);
        for (int column = 0; column < shown.length; column++) {
            if (column < regularFrom) {
                starts.forEach(start -> out.startEntry(regularFrom).raw(start).oneByte(IRREGULAR));
            }
            starts = extended(starts, choices.get(column));
        }
        starts.forEach(place -> out.startEntry(regularFrom).raw(place));
    }

    private static void addConflicted(FieldRow row, int columns, SegmentBuilder out) {
        List<byte[]> starts = List.of(new byte[] {CONFLICTED});
        for (int column = 0; column < columns; column++) {
            int[] all = row.valuesIn(column);
            if (all.length * starts.size() > MAX_COMBINATIONS
                    || !Arrays.stream(all).allMatch(row.values()::isRegular)) {
                break;
            }
            var distinct = new TreeSet<byte[]>(Collation::compare);
            Arrays.stream(all).mapToObj(row.values()::toBytes).forEach(distinct::add);
            starts = extended(starts, distinct.isEmpty() ? ONLY_MISSING : List.copyOf(distinct));
        }
        starts.forEach(start -> out.startEntry(0).raw(start).oneByte(IRREGULAR));
    }

    private static List<byte[]> extended(List<byte[]> starts, List<byte[]> choices) {
        List<byte[]> longer = new ArrayList<>(starts.size() * choices.size());
        for (byte[] start : starts) {
            for (byte[] choice : choices) {
                longer.add(new ByteWriter(start.length + choice.length)
                        .raw(start)
                        .raw(choice)
                        .buffer());
            }
        }
        return longer;
    }
}
