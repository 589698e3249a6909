package tideline.clock;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Where a write stands among the others to its record. Nearly always that is its {@linkplain Stamps stamp} alone.
 *
 * <p>A write that must outrank a stamp from far ahead keeps that stamp, and adds its own time as a <em>substamp</em>. All
 * who have seen the stamp are so ranked by time again, and none moves it further ahead. A substamp from far ahead is
 * followed in the same way. Ranks compare like words, with a number for each letter.
 */
public record Rank(long stamp, List<Long> substamps) implements Comparable<Rank> {
    public static final Rank LOWEST = of(0);

    /** Comes before each substamp, in a rank's text. */
    public static final char SEPARATOR = '+';

    private static final int MOST_SUBSTAMPS = 8;
    private static final Pattern TEXT = Pattern.compile("\\d{1,19}(\\+\\d{1,19}){0," + MOST_SUBSTAMPS + "}");

    public static Rank of(long stamp) {
        return new Rank(stamp, List.of());
    }

    /** Empty unless it is the {@linkplain #toString text} of a legal rank. */
    public static Optional<Rank> parse(String text) {
        return Optional.of(text)
                .filter(TEXT.asMatchPredicate())
                .map(legal -> Stream.of(legal.split("\\+"))
                        .map(Long::parseUnsignedLong)
                        .toList())
                .filter(numbers -> numbers.stream().allMatch(Stamps::isLegal))
                .map(numbers -> new Rank(numbers.getFirst(), numbers.subList(1, numbers.size())));
    }

    /** The rank of a write that must outrank this one. */
    public Rank next(WallTime now) {
        if (!now.isBehind(stamp)) {
            return of(Stamps.next(stamp, now.millis()));
        }
        if (!now.allowsSubstamps() && substamps.isEmpty()) {
            return of(Stamps.nextAfterFarAhead(stamp, now));
        }
        var path = new ArrayList<>(substamps.stream().takeWhile(now::isBehind).toList());
        if (path.size() == MOST_SUBSTAMPS) {
            return new Rank(Stamps.plus(stamp, 1), List.of(Stamps.next(0, now.millis())));
        }
        path.add(Stamps.next(path.size() < substamps.size() ? substamps.get(path.size()) : 0, now.millis()));
        return new Rank(stamp, List.copyOf(path));
    }

    /** Counts on in the last number. */
    public Rank plus(long steps) {
        if (substamps.isEmpty()) {
            return of(Stamps.plus(stamp, steps));
        }
        var path = new ArrayList<>(substamps);
        path.add(Stamps.plus(path.removeLast(), steps));
        return new Rank(stamp, List.copyOf(path));
    }

    public Rank max(Rank other) {
        return compareTo(other) >= 0 ? this : other;
    }

    public boolean isAbove(Rank other) {
        return compareTo(other) > 0;
    }

    /** All of its text after the stamp. */
    public String suffix() {
        return substamps.isEmpty()
                ? ""
                : substamps.stream().map(each -> SEPARATOR + each.toString()).collect(joining());
    }

    @Override
    public int compareTo(Rank other) {
        int order = Long.compare(stamp, other.stamp);
        for (int i = 0; order == 0 && i < Math.min(substamps.size(), other.substamps.size()); i++) {
            order = substamps.get(i).compareTo(other.substamps.get(i));
        }
        return order != 0 ? order : Integer.compare(substamps.size(), other.substamps.size());
    }

    @Override
    public String toString() {
        return stamp + suffix();
    }
}
