package tideline.query;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What a selector looks at: a record's body, or as much of it as an index entry has. */
public interface Document {
    /** A path of numbers can lead to values that contain each other, and so to many times the record's size. */
    int MAX_SORTED_BYTES = 1 << 20;

    /** See {@link FieldPath#valuesIn}. */
    List<JsonValue> at(FieldPath path);

    /** Whether any value at the path passes the test, or any element of one that is an array. */
    default boolean anyAt(FieldPath path, Predicate<JsonValue> test) {
        for (JsonValue value : at(path)) {
            if (test.test(value)
                    || (value instanceof JsonValue.Array(var elements)
                            && elements.stream().anyMatch(test))) {
                return true;
            }
        }
        return false;
    }

    /** The elements of each array at the path. */
    default Stream<List<JsonValue>> arraysAt(FieldPath path) {
        return at(path).stream().mapMulti((value, arrays) -> {
            if ((value instanceof JsonValue.PickedArray(var picked) ? picked : value)
                    instanceof JsonValue.Array(var elements)) {
                arrays.accept(elements);
            }
        });
    }

    /** Throws if the answer is no longer wanted. Only a document whose values may be large need look. */
    default void requireWanted() {}

    /** Whether the test holds with one of the values that lost in a path's field put in place of the one shown. */
    default boolean anyConflictAt(FieldPath path, Predicate<Document> test) {
        return false;
    }

    /** The one value that a record sorts by. A path that leads to several sorts as an array of them. */
    default JsonValue sortValue(FieldPath path) {
        List<JsonValue> values = at(path);
        if (values.size() > 1 && path.hasPosition()) {
            // A sort by parts.0.n means the first part's n, although no part has a member named "0".
            List<JsonValue> present = new ArrayList<>();
            long bytes = 0;
            for (JsonValue value : values) {
                if (!value.equals(JsonValue.MISSING) && bytes < MAX_SORTED_BYTES) {
                    present.add(value);
                    bytes += value.key().length;
                }
            }
            values = present;
        }
        return values.isEmpty()
                ? JsonValue.MISSING
                : values.size() == 1 ? values.getFirst() : new JsonValue.Array(values);
    }
}
