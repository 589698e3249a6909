package tideline.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.List;

/** A query's order: by these fields, and then by id. */
public record Sort(List<By> fields) implements Comparator<SortKey> {
    public record By(FieldPath path, boolean descending) {}

    SortKey keyOf(Document document, String id) {
        return new SortKey(
                fields.stream().map(by -> document.sortValue(by.path()).key()).toList(), id.getBytes(UTF_8));
    }

    @Override
    public int compare(SortKey one, SortKey other) {
        int order = compareFirst(fields.size(), one.values(), other.values());
        return order != 0 ? order : Collation.compare(one.id(), other.id());
    }

    /** Compares by only so many of the fields. */
    public int compareFirst(int count, List<byte[]> one, List<byte[]> other) {
        for (int i = 0; i < count; i++) {
            int order = Collation.compare(one.get(i), other.get(i));
            if (order != 0) {
                return fields.get(i).descending() ? -order : order;
            }
        }
        return 0;
    }
}
