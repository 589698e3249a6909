package tideline.query.index;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.query.Collation;
import tideline.query.FieldPath;
import tideline.query.JsonValue;
import tideline.record.projection.ProjectionState;

/**
 * One record's indexed values, by number. Each is kept as no more than its entries need.
 *
 * <pre>
 * a short scalar   its key, as {@link Collation} writes it
 * anything else    IRREGULAR | the key of each scalar that it is equal to or has as an element, cut short if long
 * too many         UNLISTED, as is anything within a very large array or object
 * </pre>
 */
final class IndexedValues implements ProjectionState.ValueKeeper {
    private static final int MAX_SCALARS = 256;

    /** Parsed, an array or an object can take thirty times the size of its text, and every worker may have one. */
    private static final int MAX_PARSED_BYTES = Thresholds.of(64 << 10, 40);

    private final List<FieldPath> paths;
    private final ByteWriter bytes = new ByteWriter();
    private int[] starts = new int[16];
    private int count;

    IndexedValues(List<FieldPath> paths) {
        this.paths = paths;
    }

    void clear() {
        bytes.clear();
        count = 0;
    }

    @Override
    public int keep(int column, byte[] json, int from, int to) {
        FieldPath path = paths.get(column);
        boolean isShortScalar = path.names().size() == 1
                && to - from < IndexEntry.MAX_VALUE_BYTES
                && Collation.tryWrite(json, from, to, bytes);
        if (to - from > MAX_PARSED_BYTES && (json[from] == '[' || json[from] == '{')) {
            bytes.oneByte(IndexEntry.UNLISTED);
        } else if (!isShortScalar) {
            write(path.valuesIn(Arrays.copyOfRange(json, from, to)));
        }
        return endValue();
    }

    /** For a value that is in this form already. Write it here, and then call {@link #endValue}. */
    ByteWriter bytes() {
        return bytes;
    }

    /** Returns its number. */
    int endValue() {
        if (count + 2 > starts.length) {
            starts = Arrays.copyOf(starts, 2 * starts.length);
        }
        starts[count + 1] = bytes.size();
        return count++;
    }

    int from(int value) {
        return starts[value];
    }

    int to(int value) {
        return starts[value + 1];
    }

    boolean isRegular(int value) {
        return bytes.buffer()[from(value)] >= Collation.MISSING;
    }

    boolean isMissing(int value) {
        return bytes.buffer()[from(value)] == Collation.MISSING;
    }

    byte[] toBytes(int value) {
        return Arrays.copyOfRange(bytes.buffer(), from(value), to(value));
    }

    /** The keys under which a value is listed, or null if they are too many. */
    @Nullable
    List<byte[]> scalarsOf(int value) {
        if (isRegular(value)) {
            return List.of(toBytes(value));
        }
        var in = new ByteReader(bytes.buffer(), from(value), to(value) - from(value));
        return in.oneByte() == IndexEntry.UNLISTED ? null : in.list(ByteReader::sized);
    }

    private void write(List<JsonValue> values) {
        if (values.size() == 1
                && values.getFirst() instanceof JsonValue.Scalar(var key)
                && key.length <= IndexEntry.MAX_VALUE_BYTES) {
            bytes.raw(key);
            return;
        }
        NavigableSet<byte[]> keys = new TreeSet<>(Collation::compare);
        for (JsonValue value : values) {
            for (JsonValue each : value instanceof JsonValue.Array(var elements) ? elements : List.of(value)) {
                if (each instanceof JsonValue.Scalar(var key) && keys.size() <= MAX_SCALARS) {
                    keys.add(IndexEntry.shortened(key));
                }
            }
        }
        if (keys.size() > MAX_SCALARS) {
            bytes.oneByte(IndexEntry.UNLISTED);
        } else {
            bytes.oneByte(IndexEntry.IRREGULAR).list(keys, (key, out) -> out.sized(key));
        }
    }
}
