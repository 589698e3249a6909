package tideline.query;

import java.util.Comparator;
import java.util.List;

/** A query's order: by these fields, and then by id. */
public record Sort(List<By> fields) implements Comparator<SortKey> {
    public record By(FieldPath path, boolean descending) {}

    public SortKey keyOf(Document document, byte[] id) {
        return new SortKey(valuesOf(document), id);
    }

    public List<byte[]> valuesOf(Document document) {
        return fields.stream().map(by -> document.sortValue(by.path()).key()).toList();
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
