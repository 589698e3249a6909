package tideline.record.update;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.update.PartName.Kind;

/**
 * Both branches of a fork continue the same running totals, and a reader would count only the one that went further.
 * This lists the totals of one branch, so that its increments are {@linkplain SourceTotals#branches counted apart}.
 */
public final class ForkedTotals {
    private record Series(PartName name, long number) {}

    private ForkedTotals() {}

    /**
     * A patch for each record in which the writes have increments. They replace nothing, and do no harm if they are written twice.
     *
     * @param branch some writes of one branch, in order
     * @return to be given new tags, as copies are
     */
    public static List<Write> listsOf(List<Write> branch) {
        return patchesFor(
                branch,
                totals -> Stream.concat(Stream.of(totals.getFirst().previous()), totals.stream())
                        .toList());
    }

    /** As {@link #listsOf}, for writes that were rebuilt from their records. The patches say that the earlier totals are unknown. */
    public static List<Write> untracedIn(List<Write> rebuilt) {
        return patchesFor(rebuilt, totals -> List.of(totals.getLast()));
    }

    public static boolean isList(Write write) {
        Predicate<Field> isBranch =
                field -> PartName.parse(field.name()) instanceof PartName name && name.kind() == Kind.BRANCH;
        return !write.fields().isEmpty() && write.fields().stream().allMatch(isBranch);
    }

    private static List<Write> patchesFor(List<Write> branch, UnaryOperator<List<RunningTotal>> listOfSeries) {
        return branch.stream()
                .collect(Collectors.groupingBy(Write::key, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(ofOneRecord -> patchFor(ofOneRecord, listOfSeries))
                .filter(patch -> !patch.fields().isEmpty())
                .toList();
    }

    private static Write patchFor(List<Write> ofOneRecord, UnaryOperator<List<RunningTotal>> listOfSeries) {
        Map<Series, List<RunningTotal>> lists = new LinkedHashMap<>();
        for (Field field :
                ofOneRecord.stream().flatMap(write -> write.fields().stream()).toList()) {
            if (PartName.parse(field.name()) instanceof PartName name
                    && name.kind() == Kind.TOTAL
                    && !name.id().startsWith(Operators.CLIENT_PREFIX)
                    && field.json() instanceof byte[] json) {
                for (RunningTotal total : RunningTotal.parse(json)) {
                    // If the other branch has this series at all, it has the first increment.
                    if (total.count() > 1) {
                        lists.computeIfAbsent(new Series(name, total.series()), _ -> new ArrayList<>())
                                .add(total);
                    }
                }
            }
        }
        List<Field> parts = new ArrayList<>();
        lists.forEach((series, totals) -> {
            PartName name = series.name();
            String json = RunningTotal.toJson(listOfSeries.apply(totals));
            parts.add(new PartName(name.field(), Kind.BRANCH, name.id() + "/" + Integer.toHexString(json.hashCode()))
                    .holding(json));
        });
        Write last = ofOneRecord.getLast();
        return new Write(last.tag(), last.stamp(), Op.PATCH, Merge.KEEP, last.key(), parts, List.of(), last.byline());
    }
}
