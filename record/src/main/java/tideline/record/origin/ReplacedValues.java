package tideline.record.origin;

import java.util.ArrayList;
import java.util.Comparator;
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
    private record Reach(Tag last, long afterTick) {}

    private static final Comparator<Reach> ORDER =
            Comparator.comparing(Reach::last).thenComparingLong(Reach::afterTick);

    private final Predicate<Tag> leavesOlder;
    private final Tag by;
    private final Replacements out;
    private final Map<Long, Tag> wholeUpTo = new TreeMap<>();
    private final Map<Reach, List<String>> listed = new TreeMap<>(ORDER);
    private long listedBytes;

    /** @param leavesOlder whether a tag's clock may have a value left at or before it */
    ReplacedValues(Predicate<Tag> leavesOlder, Tag by, Replacements out) {
        this.leavesOlder = leavesOlder;
        this.by = by;
        this.out = out;
    }

    /** @param afterTick that of the clock's nearest older value that stays in the field, or 0 */
    void add(Tag lost, long afterTick, EntrySlice name) {
        if (!addWhole(lost)) {
            List<String> names = listed.computeIfAbsent(new Reach(lost, afterTick), _ -> new ArrayList<>(2));
            listedBytes += (names.isEmpty() ? ReplacedBudget.TAG_BYTES : 0) + ReplacedBudget.NAME_BYTES + name.size();
            names.add(name.text());
            if (listedBytes > out.shareBytes()) {
                flush();
            }
        }
    }

    /** Takes all of a write's values if there is no need to list them, and otherwise none. */
    boolean addWhole(Tag lost) {
        if (leavesOlder.test(lost)) {
            return false;
        }
        Tag before = wholeUpTo.get(lost.clock());
        if (before == null || before.tick() < lost.tick()) {
            wholeUpTo.put(lost.clock(), lost);
        }
        return true;
    }

    /** Passes on what has gathered. A later share may name the same tags again, which does no harm. */
    void flush() {
        List<Replaced> replaces = new ArrayList<>(wholeUpTo.size() + listed.size());
        wholeUpTo.values().forEach(lost -> replaces.add(new Replaced(lost, List.of(), true)));
        // Sorted, so that a write does not depend on the order in which its origin happened to meet the fields.
        listed.forEach((lost, names) ->
                replaces.add(new Replaced(lost.last(), names.stream().sorted().toList(), false, lost.afterTick())));
        if (!replaces.isEmpty()) {
            out.add(by, replaces);
        }
        wholeUpTo.clear();
        listed.clear();
        listedBytes = 0;
    }
}
