package tideline.query.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.query.Collation;
import tideline.query.FieldPath;
import tideline.query.Query;
import tideline.query.Selector;
import tideline.query.Sort;

/**
 * What one index can do for one query.
 *
 * @param equal the values that the selector requires of the index's first fields
 * @param ranges where the next field's values may lie, in rising order, or null for anywhere
 * @param order how much of the sort a walk through those entries follows
 */
record IndexPlan(
        FieldIndex index, List<byte[]> equal, @Nullable List<Range> ranges, Order order) {
    /** More fields fixed, then a range, then an order that allows stopping early. */
    static final Comparator<IndexPlan> BY_MERIT = Comparator.<IndexPlan>comparingInt(plan -> plan.equal.size())
            .thenComparing(plan -> plan.order.walkedFields > 0 || plan.order.isExact)
            .thenComparing(plan -> plan.ranges != null)
            .thenComparing(plan -> plan.order.isExact);

    /** @param until exclusive */
    record Range(byte[] from, byte[] until) {
        @Nullable
        Range intersect(Range other) {
            byte[] start = Collation.compare(from, other.from) > 0 ? from : other.from;
            byte[] end = Collation.compare(until, other.until) < 0 ? until : other.until;
            return Collation.compare(start, end) < 0 ? new Range(start, end) : null;
        }
    }

    /**
     * @param sortFields how many of the sort's first fields the entries come in order of
     * @param walkedFields how many of those the selector leaves free
     * @param isExact whether the entries come in the query's order, ties included
     */
    record Order(int sortFields, int walkedFields, boolean descending, boolean isExact) {}

    static IndexPlan of(FieldIndex index, Query query) {
        List<FieldPath> fields = index.definition().fields();
        List<Selector> conditions = query.selector().conjuncts().toList();
        List<byte[]> equal = new ArrayList<>();
        while (equal.size() < fields.size() && onlyValue(fields.get(equal.size()), conditions) instanceof byte[] key) {
            equal.add(IndexEntry.shortened(key));
        }
        List<Range> ranges = equal.size() < fields.size() ? ranges(fields.get(equal.size()), conditions) : null;
        Sort sort = query.count() ? new Sort(List.of()) : query.sort();
        return new IndexPlan(index, equal, ranges, order(fields, equal.size(), sort));
    }

    boolean beatsScanning() {
        return !equal.isEmpty() || ranges != null || order.walkedFields > 0;
    }

    private static byte @Nullable [] onlyValue(FieldPath field, List<Selector> conditions) {
        for (Selector condition : conditions) {
            if (condition instanceof Selector.OneOf(var path, var keys)
                    && path.equals(field)
                    && keys.size() == 1
                    && Collation.isPlain(keys.getFirst())) {
                return keys.getFirst();
            }
        }
        return null;
    }

    /** They may let in more than the conditions do, which are checked anyway. */
    private static @Nullable List<Range> ranges(FieldPath field, List<Selector> conditions) {
        List<Range> listed = null;
        List<Range> bounds = new ArrayList<>();
        for (Selector condition : conditions) {
            switch (condition) {
                case Selector.OneOf(var path, var keys)
                when path.equals(field) && keys.stream().allMatch(Collation::isPlain) ->
                    listed = keys.stream()
                            .map(key -> new Range(key, IndexFiles.endOf(key)))
                            .toList();
                case Selector.Beyond(var path, byte[] bound, boolean above, boolean _)
                when path.equals(field) && Collation.isPlain(bound) -> {
                    byte[] type = Arrays.copyOf(bound, 1);
                    byte[] nextType = {(byte) (bound[0] + 1)};
                    bounds.add(above ? new Range(bound, nextType) : new Range(type, IndexFiles.endOf(bound)));
                }
                default -> {}
            }
        }
        List<Range> ranges = listed != null || bounds.isEmpty() ? listed : bounds.subList(0, 1);
        return ranges == null ? null : bounds.stream().reduce(ranges, IndexPlan::within, (_, last) -> last);
    }

    static List<Range> within(List<Range> ranges, Range bound) {
        List<Range> left = new ArrayList<>();
        for (Range range : ranges) {
            if (range.intersect(bound) instanceof Range part) {
                left.add(part);
            }
        }
        return left;
    }

    private static Order order(List<FieldPath> fields, int fixed, Sort sort) {
        int followed = 0;
        int walked = 0;
        boolean descending = false;
        for (Sort.By by : sort.fields()) {
            int place = fields.indexOf(by.path());
            if (place == fixed + walked && (walked == 0 || by.descending() == descending)) {
                descending = by.descending();
                walked++;
            } else if (place < 0 || place >= fixed) {
                break;
            }
            followed++;
        }
        return new Order(
                followed, walked, descending, followed == sort.fields().size() && fixed + walked == fields.size());
    }
}
