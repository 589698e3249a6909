package tideline.record.update;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a counter has of one source. Each list may have copies and outdated totals, which make no difference.
 *
 * @param hidden the totals that a {@code latest} write to the field outranks, which count as cancelled
 * @param branches by the id of their part. A reverted machine goes on twice from one total, so whoever copies a branch
 *     lists that total, followed by the branch's own. A total that is listed alone is <em>untraced</em>: no log said
 *     where its branch had parted from the other.
 */
record SourceTotals(
        List<RunningTotal> standing,
        List<RunningTotal> hidden,
        List<RunningTotal> cancelled,
        SortedMap<String, List<RunningTotal>> branches) {
    static final SourceTotals NONE = new SourceTotals(List.of(), List.of(), List.of(), Collections.emptySortedMap());

    SourceTotals plusStanding(List<RunningTotal> more) {
        return new SourceTotals(concat(standing, more), hidden, cancelled, branches);
    }

    SourceTotals plusHidden(List<RunningTotal> more) {
        return new SourceTotals(standing, concat(hidden, more), cancelled, branches);
    }

    SourceTotals plusCancelled(List<RunningTotal> more) {
        return new SourceTotals(standing, hidden, concat(cancelled, more), branches);
    }

    SourceTotals plusBranch(String id, List<RunningTotal> totals) {
        SortedMap<String, List<RunningTotal>> all = new TreeMap<>(branches);
        all.merge(id, totals, (one, other) -> one.size() >= other.size() ? one : other);
        return totals.isEmpty() ? this : new SourceTotals(standing, hidden, cancelled, all);
    }

    /** As after a write of this total, which replaces the others. */
    SourceTotals replacedBy(RunningTotal total) {
        return new SourceTotals(List.of(total), List.of(), marksFor(hidden), branches);
    }

    SourceTotals allCancelled() {
        return new SourceTotals(List.of(), List.of(), marksFor(concat(standing, hidden)), branches);
    }

    boolean hasTotals() {
        return !standing.isEmpty() || !hidden.isEmpty();
    }

    /** The highest of any kind, if that is at least as far on as the given one. */
    RunningTotal furthest(RunningTotal given) {
        return concat(concat(standing, hidden), cancelled).stream()
                .max(Comparator.naturalOrder())
                .map(known -> given.isBeyond(known) ? given.following(known.sum()) : known)
                .orElse(given.following(BigInteger.ZERO));
    }

    /** The sum of the increments that are not cancelled, or null if there are none. */
    @Nullable
    BigInteger amount() {
        if (standing.isEmpty()) {
            return null;
        }
        if (!branches.isEmpty()) {
            return amountOfBranches();
        }
        List<RunningTotal> marks = concat(hidden, cancelled);
        RunningTotal mark = marks.isEmpty() ? null : Collections.max(marks);
        BigInteger amount = null;
        for (RunningTotal total : standing.size() == 1 ? standing : highestOfEachSeries()) {
            if (mark == null || total.isBeyond(mark)) {
                BigInteger sum = (mark == null ? total : total.since(mark)).sum();
                amount = amount == null ? sum : amount.add(sum);
            }
        }
        return amount;
    }

    /** The totals that {@link #amount} takes to be part of a longer branch, though their increments may be an untraced one's own. */
    Stream<BigInteger> perhapsLeftOut() {
        Map<RunningTotal, RunningTotal> parents = parents();
        List<RunningTotal> roots = walkBack(standing, parents, new HashSet<>());
        return walkBack(untraced(), parents, new HashSet<>()).stream()
                // Branches that share a series share its first increment.
                .filter(root -> root.count() > 1 && roots.stream().anyMatch(other -> mayHide(other, root)))
                .distinct()
                .map(RunningTotal::sum);
    }

    /** The increments that it takes to be an untraced branch's own, though a longer one may have them too. */
    Stream<BigInteger> perhapsCountedTwice() {
        Map<RunningTotal, RunningTotal> parents = parents();
        List<RunningTotal> roots = walkBack(standing, parents, new HashSet<>());
        Set<RunningTotal> listed = new HashSet<>();
        walkBack(untraced(), parents, listed);
        return listed.stream()
                .filter(total ->
                        roots.stream().anyMatch(root -> root.series() == total.series() && root.isBeyond(total)))
                .map(total -> BigInteger.valueOf(total.last()));
    }

    private List<RunningTotal> untraced() {
        return standing.stream()
                .filter(total -> branches.containsValue(List.of(total)) && !cancelled.contains(total))
                .toList();
    }

    /** Whether one total counts in place of another from which it is not known to descend. */
    private static boolean mayHide(RunningTotal counted, RunningTotal other) {
        return counted.series() == other.series()
                && counted.compareTo(other) > 0
                && !counted.place().equals(other.place())
                && !counted.previous().equals(other.place());
    }

    private Collection<RunningTotal> highestOfEachSeries() {
        return standing.stream()
                .collect(Collectors.toMap(
                        RunningTotal::series, total -> total, (one, other) -> one.compareTo(other) >= 0 ? one : other))
                .values();
    }

    /** Each listed increment counts by itself, and all that come before those count as one line of totals. */
    private @Nullable BigInteger amountOfBranches() {
        Map<RunningTotal, RunningTotal> parents = parents();
        Set<RunningTotal> counted = new HashSet<>();
        Set<RunningTotal> gone = new HashSet<>();
        SourceTotals trunk = NONE.plusStanding(walkBack(standing, parents, counted))
                .plusCancelled(walkBack(concat(hidden, cancelled), parents, gone));
        counted.removeAll(gone);
        return Stream.concat(
                        Stream.ofNullable(trunk.amount()),
                        counted.stream().map(total -> BigInteger.valueOf(total.last())))
                .reduce(BigInteger::add)
                .orElse(null);
    }

    /** The total before each that is listed. A list may begin where another has got to. */
    private Map<RunningTotal, RunningTotal> parents() {
        Map<RunningTotal, RunningTotal> byPlace = new HashMap<>();
        branches.values()
                .forEach(listed -> listed.stream().skip(1).forEach(total -> byPlace.put(total.place(), total)));
        Map<RunningTotal, RunningTotal> parents = new HashMap<>();
        for (List<RunningTotal> listed : branches.values()) {
            for (int i = 2; i < listed.size(); i++) {
                parents.put(listed.get(i), listed.get(i - 1));
            }
            if (listed.size() > 1) {
                parents.putIfAbsent(listed.get(1), byPlace.getOrDefault(listed.getFirst(), listed.getFirst()));
            }
        }
        // A branch may have gone on after it was listed.
        for (RunningTotal total : concat(concat(standing, hidden), cancelled)) {
            if (byPlace.get(total.previous()) instanceof RunningTotal parent) {
                parents.putIfAbsent(total, parent);
            }
        }
        return parents;
    }

    /** Adds the listed totals that lead up to some others, and returns the unlisted ones at which those begin. */
    private static List<RunningTotal> walkBack(
            List<RunningTotal> from, Map<RunningTotal, RunningTotal> parents, Set<RunningTotal> passed) {
        List<RunningTotal> roots = new ArrayList<>();
        for (RunningTotal start : from) {
            RunningTotal total = start;
            while (parents.get(total) instanceof RunningTotal parent && passed.add(total)) {
                total = parent;
            }
            if (!parents.containsKey(total) && total.count() > 0) {
                roots.add(total);
            }
        }
        return roots;
    }

    /** Each total gets a mark, since two may prove to be of different branches. A mark that they all pass is dropped. */
    private List<RunningTotal> marksFor(List<RunningTotal> totals) {
        if (totals.isEmpty() || cancelled.containsAll(totals)) {
            return cancelled;
        }
        Stream<RunningTotal> kept = cancelled.stream()
                .filter(mark -> !branches.isEmpty() || !totals.stream().allMatch(total -> total.isBeyond(mark)));
        return Stream.concat(kept, totals.stream()).toList();
    }

    private static List<RunningTotal> concat(List<RunningTotal> first, List<RunningTotal> second) {
        return first.isEmpty()
                ? second
                : Stream.concat(first.stream(), second.stream()).distinct().toList();
    }
}
