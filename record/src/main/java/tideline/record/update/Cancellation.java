package tideline.record.update;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.update.PartName.Kind;

/**
 * Makes the marks of a write that sets or removes a counter. A tombstone would not do: it cannot say how much it removed, and
 * a source that has yet to see it goes on from its whole total.
 */
final class Cancellation {
    private Cancellation() {}

    /**
     * @param isWhole whether the write does away with the record's earlier marks too, and so must repeat them
     * @param idSuffix follows the source in each mark's id
     * @param seenOf says how far the write had seen a total's source
     */
    static List<Field> marksFor(
            FieldParts field,
            boolean isWhole,
            String idSuffix,
            BiFunction<PartName, FieldValue, List<RunningTotal>> seenOf) {
        List<Field> marks = new ArrayList<>();
        Map<String, List<RunningTotal>> seenBySource = new LinkedHashMap<>();
        field.parts.forEach((name, values) -> {
            if (name.kind() == Kind.TOTAL || name.kind() == Kind.CANCELLED) {
                List<RunningTotal> seen = seenBySource.computeIfAbsent(name.source(), _ -> new ArrayList<>(1));
                values.stream()
                        .filter(_ -> name.kind() == Kind.TOTAL)
                        .forEach(total -> seen.addAll(seenOf.apply(name, total)));
            } else if (isWhole && name.kind().isLasting()) {
                marks.add(new Field(name.text(), values.getFirst().json()));
            }
        });
        var known = new CounterSums(field, name -> name.kind().isLasting());
        seenBySource.forEach((source, seen) -> {
            SourceTotals before = known.of(source);
            if (!before.cancelled.containsAll(seen) || (isWhole && !before.cancelled.isEmpty())) {
                marks.add(new PartName(field.field, Kind.CANCELLED, source + idSuffix)
                        .holding(RunningTotal.toJson(joined(before, seen))));
            }
        });
        return marks;
    }

    /**
     * For a write that replaces only some writes' values. A source that has added more since its client read the record no
     * longer has the total that the client saw. That total is known if it was the first of two, and is otherwise in doubt.
     */
    static List<Field> marksForNamed(FieldParts field, Set<Tag> named, long clock) {
        Map<Long, Long> lastNamed = new HashMap<>();
        named.forEach(tag -> lastNamed.merge(tag.clock(), tag.tick(), Math::max));
        List<Field> doubts = new ArrayList<>();
        List<Field> marks = marksFor(field, false, "", (name, value) -> {
            List<RunningTotal> totals = RunningTotal.parse(value.json());
            long lastTick = lastNamed.getOrDefault(value.head().clock(), -1L);
            if (named.contains(value.head().tag())) {
                return totals;
            }
            if (totals.size() != 1
                    || totals.getFirst().count() == 1
                    || lastTick < totals.getFirst().earliestTick()) {
                return List.of();
            }
            if (totals.getFirst().count() == 2
                    && named.contains(
                            new Tag(value.head().clock(), totals.getFirst().earliestTick()))) {
                return List.of(totals.getFirst().previous());
            }
            var doubt = new PartName(field.field, Kind.DOUBT, name.source() + "/" + RunningTotal.sourceOf(clock));
            if (doubts.stream().noneMatch(other -> other.name().equals(doubt.text()))) {
                doubts.add(new Field(doubt.text(), value.json()));
            }
            return List.of();
        });
        marks.addAll(doubts);
        return marks;
    }

    /** Each total gets a mark, since two may prove to be of different branches. A mark that they all pass is dropped. */
    private static List<RunningTotal> joined(SourceTotals before, List<RunningTotal> seen) {
        Stream<RunningTotal> kept = before.cancelled.stream()
                .filter(mark ->
                        before.hasForked() || seen.isEmpty() || !seen.stream().allMatch(total -> total.isBeyond(mark)));
        return Stream.concat(kept, seen.stream()).distinct().toList();
    }
}
