package tideline.query.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.query.Collation;
import tideline.query.FieldPath;
import tideline.query.JsonValue;
import tideline.query.Query;
import tideline.query.Selector;
import tideline.query.Sort;
import tideline.query.SortKey;
import tideline.query.index.SegmentEntries.Span;
import tideline.store.row.RowKeys;

/**
 * What one index can do for one query.
 *
 * @param equal the values that the selector requires of the index's first fields
 * @param ranges where the next field's values may lie, in rising order, or null for anywhere
 * @param order how much of the sort a walk through those entries follows
 * @param trustedFrom the column from which on the walk relies on an entry's values being its record's only ones
 * @param listsEveryMatch whether every match must have the first column, and so an entry
 */
record IndexPlan(
        IndexDefinition index,
        List<byte[]> equal,
        @Nullable List<Range> ranges,
        Order order,
        int trustedFrom,
        boolean listsEveryMatch) {
    /** More fields fixed, then a range, then an order that allows stopping early. */
    static final Comparator<IndexPlan> BY_MERIT = Comparator.<IndexPlan>comparingInt(plan -> plan.equal.size())
            .thenComparing(plan -> plan.order.walkedFields > 0 || plan.order.isExact)
            .thenComparing(plan -> plan.ranges != null)
            .thenComparing(plan -> plan.order.isExact);

    private static final Range EVERYTHING = new Range(new byte[0], IndexEntry.endOf(new byte[0]));

    /** Leaves out the lists that start with a marker. */
    private static final Range EVERY_VALUE = new Range(JsonValue.MISSING.key(), EVERYTHING.until);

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

    static IndexPlan of(IndexDefinition index, Query query) {
        List<FieldPath> fields = index.columns();
        // Records with conflicts are found apart, and for the others any value is the one that is shown.
        List<Selector> conditions = query.selector()
                .conjuncts()
                .flatMap(part ->
                        part instanceof Selector.AnyValue any ? any.conditions().conjuncts() : Stream.of(part))
                .toList();
        List<byte[]> equal = new ArrayList<>();
        while (equal.size() < fields.size() && onlyValue(fields.get(equal.size()), conditions) instanceof byte[] key) {
            equal.add(IndexEntry.shortened(key));
        }
        List<Range> ranges = equal.size() < fields.size() ? ranges(fields.get(equal.size()), conditions) : null;
        Sort sort = query.count() ? new Sort(List.of()) : query.sort();
        int trustedFrom = sort.fields().stream()
                .mapToInt(by -> fields.indexOf(by.path()))
                .filter(column -> column >= 0)
                .reduce(equal.size(), Math::min);
        boolean listsEveryMatch =
                !equal.isEmpty() || ranges != null || conditions.contains(new Selector.Exists(fields.getFirst()));
        return new IndexPlan(index, equal, ranges, order(fields, equal.size(), sort), trustedFrom, listsEveryMatch);
    }

    /** Records that lack the first column can be found only by a scan. A descending sort may end before it needs them. */
    boolean beatsScanning() {
        return listsEveryMatch || (order.walkedFields > 0 && order.descending);
    }

    /** What the walk goes through, in its own order, leaving out what comes before a bookmark. */
    List<Span> spans(Query query, @Nullable SortKey after) {
        List<Range> all = ranges != null ? ranges : List.of(equal.isEmpty() ? EVERY_VALUE : EVERYTHING);
        byte[] place = after == null ? null : placeOf(after, query.sort());
        List<Span> spans = new ArrayList<>();
        if (after == null || place == null) {
            all.forEach(range -> spans.add(spanOf(range, null)));
        } else {
            var ties = new Range(place, IndexEntry.endOf(place));
            var rest =
                    order.descending ? new Range(EVERYTHING.from, ties.from) : new Range(ties.until, EVERYTHING.until);
            byte[] afterKey = order.isExact ? RowKeys.of(index.collection(), after.idText()) : null;
            within(all, rest).forEach(range -> spans.add(spanOf(range, null)));
            spans.addAll(
                    order.descending ? spans.size() : 0,
                    within(all, ties).stream()
                            .map(range -> spanOf(range, afterKey))
                            .toList());
        }
        return order.descending ? spans.reversed() : spans;
    }

    /** The records that the walk passes over, since their places in it mean nothing. */
    List<Span> unorderedSpans() {
        var marked = new Span(new byte[] {IndexEntry.UNLISTED}, new byte[] {IndexEntry.CONFLICTED}, null);
        return trustedFrom == index.columns().size()
                ? List.of(marked)
                : List.of(
                        marked,
                        Span.startingWith(start(new ByteWriter(), trustedFrom)
                                .oneByte(IndexEntry.IRREGULAR)
                                .toBytes()));
    }

    /** The records with conflicts that could have the values that the selector fixes. */
    List<Span> conflictedSpans() {
        List<Span> spans = new ArrayList<>();
        for (int fixed = 0; fixed <= equal.size(); fixed++) {
            ByteWriter start = start(new ByteWriter().oneByte(IndexEntry.CONFLICTED), fixed);
            spans.add(
                    Span.startingWith((fixed < equal.size() ? start.oneByte(IndexEntry.IRREGULAR) : start).toBytes()));
        }
        return spans;
    }

    /** A bookmark's values in the columns that are walked. Null if it differs in a column that is fixed. */
    private byte @Nullable [] placeOf(SortKey after, Sort sort) {
        ByteWriter place = new ByteWriter();
        for (int i = 0; i < order.sortFields; i++) {
            int column = index.columns().indexOf(sort.fields().get(i).path());
            if (column >= equal.size()) {
                place.raw(after.values().get(i));
            } else if (!Arrays.equals(after.values().get(i), equal.get(column))) {
                return null;
            }
        }
        return place.toBytes();
    }

    private Span spanOf(Range range, byte @Nullable [] afterKey) {
        return new Span(
                start(new ByteWriter(), equal.size()).raw(range.from).toBytes(),
                start(new ByteWriter(), equal.size()).raw(range.until).toBytes(),
                afterKey);
    }

    private ByteWriter start(ByteWriter out, int fixedColumns) {
        equal.subList(0, fixedColumns).forEach(out::raw);
        return out;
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
                            .map(key -> new Range(key, IndexEntry.endOf(key)))
                            .toList();
                case Selector.Beyond(var path, byte[] bound, boolean above, boolean _)
                when path.equals(field) && Collation.isPlain(bound) -> {
                    byte[] type = Arrays.copyOf(bound, 1);
                    byte[] nextType = {(byte) (bound[0] + 1)};
                    bounds.add(above ? new Range(bound, nextType) : new Range(type, IndexEntry.endOf(bound)));
                }
                default -> {}
            }
        }
        if (listed == null && bounds.isEmpty()) {
            return null;
        }
        List<Range> allowed = bounds.stream().reduce(List.of(EVERYTHING), IndexPlan::within, (_, last) -> last);
        return listed == null || allowed.isEmpty() ? allowed : within(listed, allowed.getFirst());
    }

    private static List<Range> within(List<Range> ranges, Range bound) {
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
