package tideline.record.origin;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import tideline.clock.Tag;
import tideline.record.Replaced;
import tideline.record.entry.EntrySlice;

/**
 * The values that one {@code keep} write replaces, in their shortest form. Where a clock has nothing left in the record
 * up to a lost value, that one tag says it all. Other values are listed by field.
 */
final class ReplacedValues {
    private final Predicate<Tag> leavesOlder;
    private final ReplacedBudget budget;
    private final Map<Long, Tag> wholeUpTo = new TreeMap<>();
    private final Map<Tag, List<String>> listed = new TreeMap<>();

    /** @param leavesOlder whether a tag's clock may have a value left at or before it */
    ReplacedValues(Predicate<Tag> leavesOlder, ReplacedBudget budget) {
        this.leavesOlder = leavesOlder;
        this.budget = budget;
    }

    void add(Tag lost, EntrySlice name) {
        if (!addWhole(lost)) {
            budget.spendOnName(name);
            listed.computeIfAbsent(lost, _ -> {
                        budget.spendOnTag();
                        return new ArrayList<>(2);
                    })
                    .add(name.text());
        }
    }

    /** Takes all of a write's values if there is no need to list them, and otherwise none. */
    boolean addWhole(Tag lost) {
        if (leavesOlder.test(lost)) {
            return false;
        }
        Tag before = wholeUpTo.get(lost.clock());
        if (before == null) {
            budget.spendOnTag();
        }
        if (before == null || before.tick() < lost.tick()) {
            wholeUpTo.put(lost.clock(), lost);
        }
        return true;
    }

    List<Replaced> toList() {
        List<Replaced> replaces = new ArrayList<>(wholeUpTo.size() + listed.size());
        wholeUpTo.values().forEach(lost -> replaces.add(new Replaced(lost, List.of(), true)));
        // Sorted, so that a write does not depend on the order in which its origin happened to meet the fields.
        listed.forEach((lost, names) ->
                replaces.add(new Replaced(lost, names.stream().sorted().toList(), false)));
        return replaces;
    }
}
