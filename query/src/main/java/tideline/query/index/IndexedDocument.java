package tideline.query.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.query.Document;
import tideline.query.FieldPath;
import tideline.query.JsonValue;

/**
 * As much of a record as an index has, given that each of its values there is regular.
 *
 * @param shown gives a column's key
 * @param conflicting gives the keys that lost to that one
 */
record IndexedDocument(
        List<FieldPath> columns,
        Supplier<byte[]> id,
        IntFunction<byte[]> shown,
        IntFunction<Stream<byte[]>> conflicting)
        implements Document {

    /** Shows no conflicts. */
    static IndexedDocument ofEntry(List<FieldPath> columns, Supplier<byte[]> id, List<byte[]> values) {
        return new IndexedDocument(columns, id, values::get, _ -> Stream.empty());
    }

    /** Null if some value is irregular. Valid for as long as the row stays as it is. */
    static @Nullable IndexedDocument ofRow(List<FieldPath> columns, Supplier<byte[]> id, FieldRow row) {
        IndexedValues values = row.values();
        int[][] numbers =
                IntStream.range(0, columns.size()).mapToObj(row::valuesIn).toArray(int[][]::new);
        if (!Arrays.stream(numbers).flatMapToInt(Arrays::stream).allMatch(values::isRegular)) {
            return null;
        }
        return new IndexedDocument(
                columns,
                id,
                column -> numbers[column].length == 0 ? JsonValue.MISSING.key() : values.toBytes(numbers[column][0]),
                column -> Arrays.stream(numbers[column]).skip(1).mapToObj(values::toBytes));
    }

    @Override
    public List<JsonValue> at(FieldPath path) {
        return List.of(
                path.isId()
                        ? JsonValue.of(new String(id.get(), UTF_8))
                        : new JsonValue.Scalar(shown.apply(columns.indexOf(path))));
    }

    @Override
    public boolean anyConflictAt(FieldPath path, Predicate<Document> test) {
        return conflicting
                .apply(columns.indexOf(path))
                .anyMatch(key -> test.test(_ -> List.of(new JsonValue.Scalar(key))));
    }
}
