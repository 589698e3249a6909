package tideline.record.update;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import tideline.clock.Tag;
import tideline.record.NamedValues;

/**
 * How much of each running total a client had seen, going by the writes that it names in one field. A record keeps only a
 * source's last total, under the tag of its last increment, so the tag alone does not say whether the client saw the others.
 */
final class SeenIncrements {
    enum Share {
        NONE,
        ALL_BUT_THE_LAST,
        ALL,
        /** Some, whose sum is not known. */
        SOME
    }

    private final Set<Tag> tags;
    private final Map<Tag, Long> given;

    /** Made for the first total, since most fields have none. */
    private final NavigableMap<Tag, Long> counts = new TreeMap<>();

    SeenIncrements(NamedValues named, String field) {
        tags = named.in(field);
        given = named.byField().getOrDefault(field, Map.of());
    }

    boolean names(FieldValue value) {
        return tags.contains(value.head().tag());
    }

    Share of(FieldValue value) {
        Tag last = value.head().tag();
        boolean namesLast = names(value);
        List<RunningTotal> totals = RunningTotal.parse(value.json());
        if (totals.size() != 1 || totals.getFirst().count() == 1) {
            return namesLast ? Share.ALL : Share.NONE;
        }
        if (counts.isEmpty()) {
            tags.forEach(tag -> counts.put(tag, given.getOrDefault(tag, NamedValues.UNCOUNTED)));
        }
        RunningTotal total = totals.getFirst();
        Tag first = new Tag(last.clock(), total.earliestTick());
        Map<Tag, Long> series = counts.subMap(first, true, new Tag(last.clock(), Long.MAX_VALUE), true);
        if (namesLast && counts.getOrDefault(last, 0L) != NamedValues.ONE_MORE) {
            return Share.ALL;
        }
        if (!namesLast && series.containsValue(NamedValues.UNCOUNTED)) {
            return total.count() == 2 && series.containsKey(first) ? Share.ALL_BUT_THE_LAST : Share.SOME;
        }
        long seen = 0;
        for (long count : series.values()) {
            // Whoever saw any write of the series saw at least its first increment.
            long least = count == NamedValues.UNCOUNTED ? 1 : count;
            seen = count == NamedValues.ONE_MORE ? seen + 1 : Math.max(seen, least);
        }
        if (seen == total.count() - (namesLast ? 0 : 1)) {
            return namesLast ? Share.ALL : Share.ALL_BUT_THE_LAST;
        }
        return seen == 0 ? Share.NONE : Share.SOME;
    }
}
