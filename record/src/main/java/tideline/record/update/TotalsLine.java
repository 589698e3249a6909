package tideline.record.update;

import java.math.BigInteger;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds up totals that lie on one line, so that each has all the increments of the lower ones in its series. */
final class TotalsLine {
    private TotalsLine() {}

    /** Null if every increment is cancelled. Only a fork leaves two series standing. */
    static @Nullable BigInteger amount(List<RunningTotal> standing, List<RunningTotal> cancelled) {
        RunningTotal mark = cancelled.isEmpty() ? null : Collections.max(cancelled);
        BigInteger amount = null;
        for (RunningTotal total : standing.size() <= 1 ? standing : highestOfEachSeries(standing)) {
            if (mark == null || total.isBeyond(mark)) {
                BigInteger sum = mark == null ? total.sum() : total.sumSince(mark);
                amount = amount == null ? sum : amount.add(sum);
            }
        }
        return amount;
    }

    private static List<RunningTotal> highestOfEachSeries(List<RunningTotal> totals) {
        Map<Long, RunningTotal> highest = new HashMap<>();
        totals.forEach(
                total -> highest.merge(total.series(), total, (one, other) -> one.compareTo(other) >= 0 ? one : other));
        return List.copyOf(highest.values());
    }
}
