package tideline.query.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import tideline.clock.ByteWriter;
import tideline.query.Document;
import tideline.query.FieldPath;
import tideline.query.Value;

/**
 * One of a record's places in an index. Entries sort by their values and then by id.
 *
 * <p>Nearly every record has one entry, with one short scalar for each field. A field that is anything else (an array,
 * an object, a long string) is <em>irregular</em>, because no one place in the order would serve every condition. Its
 * record gets an entry for each scalar that the field could be equal to, and is also listed under {@link #IRREGULAR}
 * after each run of fields that comes before. So a query that fixes the first fields finds there, and reads, all the
 * records whose later fields the order says nothing about.
 *
 * @param values a {@link Value#key} for each field, or for the first few and then a marker
 * @param regularFrom the field from which on all of the record's are regular
 */
record IndexEntry(List<byte[]> values, int regularFrom, byte[] id) {
    /** The markers sort before every value. */
    static final byte[] IRREGULAR = {1};

    /** Lists the records that would need too many entries, which every query reads. */
    static final byte[] UNLISTED = {2};

    static final int MAX_VALUE_BYTES = 128;

    private static final int MAX_ENTRIES = 256;

    static List<IndexEntry> of(Document document, List<FieldPath> fields, byte[] id) {
        List<Set<byte[]>> choices = new ArrayList<>();
        int regularFrom = 0;
        long count = 1;
        for (FieldPath field : fields) {
            List<Value> values = document.at(field);
            choices.add(equalScalars(values));
            count = Math.min(count * Math.max(1, choices.getLast().size()), MAX_ENTRIES + 1);
            regularFrom = isRegular(values) ? regularFrom : choices.size();
        }
        if (count > MAX_ENTRIES) {
            return List.of(new IndexEntry(List.of(UNLISTED), fields.size(), id));
        }

        List<IndexEntry> entries = new ArrayList<>(1);
        List<List<byte[]>> starts = List.of(List.of());
        for (int field = 0; field < fields.size(); field++) {
            List<List<byte[]>> longer = new ArrayList<>(1);
            for (List<byte[]> start : starts) {
                if (field < regularFrom) {
                    entries.add(new IndexEntry(extended(start, IRREGULAR), regularFrom, id));
                }
                choices.get(field).forEach(choice -> longer.add(extended(start, choice)));
            }
            starts = longer;
        }
        for (List<byte[]> values : starts) {
            entries.add(new IndexEntry(values, regularFrom, id));
        }
        return entries;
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

    /** The values, one after another. */
    ByteWriter writeValues(ByteWriter out) {
        values.forEach(out::raw);
        return out;
    }

    /** What it takes to split the values again: {@code regularFrom | count | the length of each}. */
    byte[] layout() {
        ByteWriter out = new ByteWriter(2 + values.size()).oneByte(regularFrom).oneByte(values.size());
        values.forEach(value -> out.oneByte(value.length));
        return out.toBytes();
    }

    /** @param key has the values from {@code from} on, and then the id */
    static IndexEntry parse(byte[] key, int from, byte[] layout) {
        List<byte[]> values = new ArrayList<>(layout[1]);
        int at = from;
        for (int i = 0; i < layout[1]; i++) {
            values.add(Arrays.copyOfRange(key, at, at + (layout[2 + i] & 0xff)));
            at += values.getLast().length;
        }
        return new IndexEntry(values, layout[0], Arrays.copyOfRange(key, at, key.length));
    }

    private static boolean isRegular(List<Value> values) {
        return values.size() == 1
                && values.getFirst() instanceof Value.Scalar(var key)
                && key.length <= MAX_VALUE_BYTES;
    }

    private static Set<byte[]> equalScalars(List<Value> values) {
        Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        for (Value value : values) {
            for (Value each : value instanceof Value.Array(var elements) ? elements : List.of(value)) {
                if (each instanceof Value.Scalar(var key) && keys.size() <= MAX_ENTRIES) {
                    keys.add(shortened(key));
                }
            }
        }
        return keys;
    }

    private static List<byte[]> extended(List<byte[]> start, byte[] value) {
        List<byte[]> longer = new ArrayList<>(start.size() + 1);
        longer.addAll(start);
        longer.add(value);
        return longer;
    }
}
