package tideline.record.update;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tideline.record.entry.RecordVersion;
import tideline.record.update.PartName.Kind;

/** What a field's increments come to. */
final class CounterSums {
    private final Map<String, SourceTotals> sources = new LinkedHashMap<>();
    private final Map<String, RecordVersion> newestBySource = new HashMap<>();

    CounterSums(FieldParts field) {
        this(field, _ -> true);
    }

    CounterSums(FieldParts field, Predicate<PartName> isWanted) {
        field.parts.forEach((name, values) -> {
            if (name.kind().isOfCounter() && isWanted.test(name)) {
                add(name, values, field);
            }
        });
    }

    SourceTotals of(String source) {
        return sources.computeIfAbsent(source, _ -> new SourceTotals());
    }

    boolean hasIncrements() {
        return sources.values().stream().anyMatch(source -> source.amount() != null);
    }

    /** The sum, and then any others that it may be. None if no increment stands. */
    List<FieldValue> addedTo(BigDecimal plain) {
        BigInteger sum = BigInteger.ZERO;
        RecordVersion newest = null;
        for (var source : sources.entrySet()) {
            if (source.getValue().amount() instanceof BigInteger amount) {
                sum = sum.add(amount);
                newest = FieldParts.newerOf(newest, Objects.requireNonNull(newestBySource.get(source.getKey())));
            }
        }
        if (newest == null) {
            return List.of();
        }
        List<FieldValue> sums = new ArrayList<>(1);
        for (BigInteger correction : corrections()) {
            sums.add(FieldValue.of(
                    newest, plain.add(new BigDecimal(sum.add(correction))).toPlainString()));
        }
        return sums;
    }

    /** None at all, and then the most that the doubts can come to in each direction. */
    private List<BigInteger> corrections() {
        BigInteger down = BigInteger.ZERO;
        BigInteger up = BigInteger.ZERO;
        for (SourceTotals source : sources.values()) {
            List<BigInteger> possible = source.possibleCorrections();
            if (!possible.isEmpty()) {
                down = down.add(possible.stream().reduce(BigInteger.ZERO, BigInteger::min));
                up = up.add(possible.stream().reduce(BigInteger.ZERO, BigInteger::max));
            }
        }
        return Stream.of(BigInteger.ZERO, down, up).distinct().toList();
    }

    private void add(PartName name, List<FieldValue> values, FieldParts field) {
        SourceTotals source = of(name.source());
        if (name.kind() == Kind.DOUBT
                && values.stream()
                        .anyMatch(value -> RunningTotal.parse(value.json()).isEmpty())) {
            return;
        }
        for (FieldValue value : values) {
            List<RunningTotal> totals = RunningTotal.parse(value.json());
            if (name.kind() == Kind.CANCELLED) {
                source.cancelled.addAll(totals);
            } else if (name.kind() == Kind.DOUBT) {
                source.doubted.addAll(totals);
            } else if (name.kind() != Kind.TOTAL) {
                source.addBranch(totals, name.kind() == Kind.BRANCH);
            } else if (!field.isHidden(value)) {
                source.standing.addAll(totals);
                newestBySource.merge(name.source(), value.head(), FieldParts::newerOf);
            }
        }
    }
}
