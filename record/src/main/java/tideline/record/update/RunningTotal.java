package tideline.record.update;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * How far one source has got in adding to a counter. The highest that a record has of a source is the one that counts.
 * Any number of them are stored as one flat JSON array.
 *
 * @param series rises each time the source finds that all its earlier increments are cancelled, and starts again from 0
 * @param count of the increments in the series
 * @param sum of those increments
 * @param last the last of them
 * @param check a hash of the times so far, after that of the total before. It tells apart
 *     the totals that a reverted machine makes on either side of its revert
 */
public record RunningTotal(long series, long count, BigInteger sum, long last, long check)
        implements Comparable<RunningTotal> {
    private static final int NUMBERS = 5;
    private static final int CHECK_BITS = 16;

    /** No honest sum is longer, and the time to read one grows with the square of its length. */
    private static final int MAX_DIGITS = 40;

    private static final Comparator<RunningTotal> ORDER = Comparator.comparingLong(RunningTotal::series)
            .thenComparingLong(RunningTotal::count)
            .thenComparing(RunningTotal::sum)
            .thenComparingLong(RunningTotal::check);

    /** The time and the first amount are in the series, so that two which a reverted machine begins on either side of its revert are counted apart. */
    static RunningTotal startOf(long tick, long nowMillis, long firstAmount) {
        return new RunningTotal(
                (tick << CHECK_BITS) | checkOf(nowMillis + new SplittableRandom(firstAmount).nextLong()),
                0,
                BigInteger.ZERO,
                0,
                0);
    }

    /** None if the value is malformed. A peer checks only that it is JSON, and a forged one must not fail every read. */
    public static List<RunningTotal> parse(byte[] json) {
        String[] numbers = json[0] == '[' ? new String(json, 1, json.length - 2, UTF_8).split(",", -1) : new String[0];
        List<RunningTotal> totals = new ArrayList<>(1);
        try {
            for (int i = 0; i + NUMBERS <= numbers.length && numbers[i + 2].length() <= MAX_DIGITS; i += NUMBERS) {
                totals.add(new RunningTotal(
                        Long.parseLong(numbers[i]),
                        Long.parseLong(numbers[i + 1]),
                        new BigInteger(numbers[i + 2]),
                        Long.parseLong(numbers[i + 3]),
                        Long.parseLong(numbers[i + 4])));
            }
        } catch (NumberFormatException _) {
            return List.of();
        }
        return totals;
    }

    public static String toJson(List<RunningTotal> totals) {
        return totals.stream()
                .map(each -> each.series + "," + each.count + "," + each.sum + "," + each.last + "," + each.check)
                .collect(Collectors.joining(",", "[", "]"));
    }

    RunningTotal plus(long amount, long nowMillis) {
        return new RunningTotal(
                series,
                count + 1,
                sum.add(BigInteger.valueOf(amount)),
                amount,
                (checkOf(check) << CHECK_BITS) | checkOf(31 * check + nowMillis));
    }

    private static long checkOf(long number) {
        return number & ((1 << CHECK_BITS) - 1);
    }

    /** Where the source stood before its last increment. */
    public RunningTotal previous() {
        return new RunningTotal(series, count - 1, sum.subtract(BigInteger.valueOf(last)), 0, check >> CHECK_BITS);
    }

    /** As {@link #previous} would give it for the next total. */
    RunningTotal place() {
        return new RunningTotal(series, count, sum, 0, checkOf(check));
    }

    /** For a client's total, which may have any number of increments more than the last that is known. They count as its last. */
    RunningTotal following(BigInteger knownSum) {
        BigInteger added = sum.subtract(knownSum);
        return new RunningTotal(series, count, sum, (added.bitLength() < Long.SIZE ? added : sum).longValue(), check);
    }

    boolean isBeyond(RunningTotal other) {
        return series != other.series ? series > other.series : count > other.count;
    }

    /** Without the increments that an earlier total has too. */
    RunningTotal since(RunningTotal earlier) {
        return series == earlier.series
                ? new RunningTotal(series, count, sum.subtract(earlier.sum), last, check)
                : this;
    }

    @Override
    public int compareTo(RunningTotal other) {
        return ORDER.compare(this, other);
    }
}
