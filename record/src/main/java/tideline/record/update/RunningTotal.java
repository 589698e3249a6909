package tideline.record.update;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * How far one source has got in adding to a counter. The highest that a record has of a source is the one that counts.
 * Any number of them are stored as one flat JSON array.
 *
 * @param series rises each time that the source finds all its increments cancelled, and starts again from 0
 * @param count of the increments in the series
 * @param sum of those increments
 * @param last the last of them
 * @param checks a hash of the increments' ticks and times, after that of the total before. It tells apart the totals that a
 *     reverted machine makes on either side of its revert
 */
public record RunningTotal(long series, long count, BigInteger sum, long last, long checks)
        implements Comparable<RunningTotal> {
    private static final int NUMBERS = 5;
    private static final int CHECK_BITS = 16;
    private static final long CHECK_MASK = (1 << CHECK_BITS) - 1;

    /** No honest sum is longer, and the time to read one grows with the square of its length. */
    private static final int MAX_DIGITS = 40;

    private static final Comparator<RunningTotal> ORDER = Comparator.comparingLong(RunningTotal::series)
            .thenComparingLong(RunningTotal::count)
            .thenComparing(RunningTotal::sum)
            .thenComparingLong(RunningTotal::checks);

    /** @param tick no higher than that of the write, and higher than that of its clock's earlier writes to the record */
    public record Moment(long tick, long millis) {
        long hashWith(long number) {
            return new SplittableRandom(31 * (31 * number + tick) + millis).nextLong() & CHECK_MASK;
        }
    }

    public static String sourceOf(long clock) {
        return HexFormat.of().toHexDigits(clock);
    }

    /** The series has a hash too, so that two which a reverted machine begins on either side of its revert are counted apart. */
    public static RunningTotal first(long amount, Moment now) {
        return new RunningTotal((now.tick << CHECK_BITS) | now.hashWith(amount), 0, BigInteger.ZERO, 0, 0)
                .plus(amount, now);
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

    public static String toJson(Collection<RunningTotal> totals) {
        return totals.stream()
                .map(each -> each.series + "," + each.count + "," + each.sum + "," + each.last + "," + each.checks)
                .collect(Collectors.joining(",", "[", "]"));
    }

    public RunningTotal plus(long amount, Moment now) {
        long chained = ((checks & CHECK_MASK) << CHECK_BITS) | now.hashWith(checks + amount);
        return new RunningTotal(series, count + 1, sum.add(BigInteger.valueOf(amount)), amount, chained);
    }

    /** No increment of the series has a lower tick. */
    long earliestTick() {
        return series >>> CHECK_BITS;
    }

    /** What is known of a total from the one that follows it. */
    RunningTotal place() {
        return new RunningTotal(series, count, sum, 0, checks & CHECK_MASK);
    }

    /** The {@link #place} of the total before the last increment. */
    RunningTotal previous() {
        return new RunningTotal(series, count - 1, sum.subtract(BigInteger.valueOf(last)), 0, checks >> CHECK_BITS);
    }

    boolean isBeyond(RunningTotal other) {
        return series != other.series ? series > other.series : count > other.count;
    }

    /** The sum of the increments that an earlier total lacks. */
    BigInteger sumSince(RunningTotal earlier) {
        return series == earlier.series ? sum.subtract(earlier.sum) : sum;
    }

    @Override
    public int compareTo(RunningTotal other) {
        return ORDER.compare(this, other);
    }
}
