package tideline.record.update;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain BranchLists listed} totals of a source that has gone on twice from one total. Each listed increment counts
 * by itself. All other totals lie on one line, the <em>trunk</em>, which is the common past and the unlisted branch.
 */
final class ForkedBranches {
    /**
     * @param listed the listed totals that lead up to some others
     * @param trunk the totals at which those leave the trunk, or the others themselves if they are on it
     */
    private record Past(Set<RunningTotal> listed, List<RunningTotal> trunk) {}

    private final Map<RunningTotal, RunningTotal> sureByPlace = new HashMap<>();
    private final List<List<RunningTotal>> likely = new ArrayList<>();

    void add(List<RunningTotal> totals, boolean isSure) {
        if (isSure) {
            totals.forEach(total -> sureByPlace.put(total.place(), total));
        } else {
            likely.add(totals);
        }
    }

    @Nullable
    BigInteger amount(List<RunningTotal> standing, List<RunningTotal> cancelled) {
        Past made = pastOf(standing);
        Past gone = pastOf(cancelled);
        return Stream.concat(
                        Stream.ofNullable(TotalsLine.amount(made.trunk, gone.trunk)),
                        made.listed.stream()
                                .filter(total -> !gone.listed.contains(total))
                                .map(total -> BigInteger.valueOf(total.last())))
                .reduce(BigInteger::add)
                .orElse(null);
    }

    /**
     * The trunk may have some of a likely branch's increments too. It has them all if that branch has gone on beyond its
     * list, and a lower total on the trunk is then the end of the other branch.
     */
    Stream<BigInteger> possibleCorrections(List<RunningTotal> standing, List<RunningTotal> cancelled) {
        Past made = pastOf(standing);
        Past gone = pastOf(cancelled);
        List<RunningTotal> twice = likelyLists()
                .flatMap(List::stream)
                .distinct()
                .filter(total -> made.listed.contains(total) && !gone.listed.contains(total))
                .filter(total ->
                        standing.stream().anyMatch(other -> made.trunk.contains(other) && mayFollow(other, total)))
                .toList();
        if (twice.isEmpty()) {
            return Stream.empty();
        }
        BigInteger twiceSum =
                twice.stream().map(total -> BigInteger.valueOf(total.last())).reduce(BigInteger.ZERO, BigInteger::add);
        RunningTotal parting = Collections.min(twice).previous();
        Optional<BigInteger> ofOtherBranch = made.trunk.stream()
                .filter(total -> total.series() == parting.series() && total.isBeyond(parting))
                .distinct()
                .sorted(Comparator.reverseOrder())
                .skip(1)
                .findFirst()
                .map(lower -> lower.sumSince(parting));
        return Stream.of(ofOtherBranch.orElse(BigInteger.ZERO).subtract(twiceSum));
    }

    /** A total names the one just before it, and nothing earlier. */
    private static boolean mayFollow(RunningTotal later, RunningTotal earlier) {
        return later.series() == earlier.series() && later.count() > earlier.count() + 1;
    }

    /** Those that no later comparison has listed exactly. */
    private Stream<List<RunningTotal>> likelyLists() {
        return likely.stream().filter(list -> list.stream().noneMatch(total -> sureByPlace.containsKey(total.place())));
    }

    private Past pastOf(List<RunningTotal> totals) {
        Map<RunningTotal, RunningTotal> byPlace = new HashMap<>(sureByPlace);
        likelyLists().flatMap(List::stream).forEach(total -> byPlace.put(total.place(), total));
        var past = new Past(new HashSet<>(), new ArrayList<>());
        for (RunningTotal start : totals) {
            RunningTotal total = byPlace.getOrDefault(start.place(), start);
            if (!byPlace.containsKey(start.place()) && !byPlace.containsKey(start.previous())) {
                past.trunk.add(start);
                continue;
            }
            while (past.listed.add(total) && byPlace.get(total.previous()) instanceof RunningTotal before) {
                total = before;
            }
            if (total.count() > 1 && !byPlace.containsKey(total.previous())) {
                past.trunk.add(total.previous());
            }
        }
        return past;
    }
}
