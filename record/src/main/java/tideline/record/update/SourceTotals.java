package tideline.record.update;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that a counter has of one source. Each list may have copies and outdated totals, which make no difference. */
final class SourceTotals {
    final List<RunningTotal> standing = new ArrayList<>(1);
    final List<RunningTotal> cancelled = new ArrayList<>(0);
    final List<RunningTotal> doubted = new ArrayList<>(0);

    /** Null unless the source has forked. */
    private @Nullable ForkedBranches branches;

    void addBranch(List<RunningTotal> totals, boolean isSure) {
        branches = Objects.requireNonNullElseGet(branches, ForkedBranches::new);
        branches.add(totals, isSure);
    }

    boolean hasForked() {
        return branches != null;
    }

    /** The sum of the increments that are not cancelled, or null if there are none. */
    @Nullable
    BigInteger amount() {
        return amountWithout(cancelled);
    }

    /** How far the amount may be off, by each other reading of the evidence. Nearly always there is none. */
    List<BigInteger> possibleCorrections() {
        if ((doubted.isEmpty() && branches == null) || !(amount() instanceof BigInteger amount)) {
            return List.of();
        }
        BigInteger undoubted = Objects.requireNonNullElse(
                amountWithout(
                        Stream.concat(cancelled.stream(), doubted.stream()).toList()),
                BigInteger.ZERO);
        return Stream.concat(
                        Stream.of(undoubted.subtract(amount)),
                        Stream.ofNullable(branches).flatMap(forked -> forked.possibleCorrections(standing, cancelled)))
                .toList();
    }

    private @Nullable BigInteger amountWithout(List<RunningTotal> marks) {
        return branches == null ? TotalsLine.amount(standing, marks) : branches.amount(standing, marks);
    }
}
