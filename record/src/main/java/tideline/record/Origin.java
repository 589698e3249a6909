package tideline.record;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Pattern;
import tideline.base.bytes.ByteReader;
import tideline.clock.Tag;

/**
 * Names what a write is a copy of. The merge rules know its values by the origin's {@link #identity} in place of the write's
 * tag. So writes with one origin, called <em>twins</em>, leave one value in each field, and whoever removes it removes them all.
 *
 * <p>An identity lies on a made-up, <em>lasting</em> clock, which no map covers. Its tombstones are therefore never reclaimed,
 * and a twin may come at any time. A write with no origin is nobody's twin, so its copy must remove it.
 *
 * @param seed the tag of the original, or any other pair of numbers that all who make twins agree on. A later tick replaces an
 *     earlier one in the same field, if it also ranks higher
 */
public record Origin(Tag seed) {
    private static final int HASH_BITS = 44;
    private static final int CLOCK_DIGITS = 16;
    private static final Pattern TEXT = Pattern.compile("[0-9a-f]{16}:[1-9][0-9]{0,13}");
    private static final Pattern PART_OF_COUNTER = Pattern.compile("[^\0]*\0\0[tcbr].*\1", Pattern.DOTALL);

    public static Origin lasting(long seed, long tick) {
        return new Origin(new Tag(seed, tick));
    }

    /** Empty unless it is the {@linkplain #toString text} of an origin. */
    public static Optional<Origin> parse(String text) {
        return Optional.of(text)
                .filter(TEXT.asMatchPredicate())
                .map(legal -> lasting(
                        HexFormat.fromHexDigitsToLong(legal, 0, CLOCK_DIGITS),
                        Long.parseLong(legal.substring(CLOCK_DIGITS + 1))))
                .filter(origin -> origin.seed.tick() <= ByteReader.MAX_TICK);
    }

    /** Whether identities lie on this clock. Also true of one real clock in a million, so no merge rule may ask. */
    public static boolean isLasting(long clock) {
        return (clock ^ Long.MIN_VALUE) >>> HASH_BITS == 0;
    }

    /**
     * False for the totals and marks of counters, and for receipts, which go by their write's own tag. Twins may differ in those,
     * since each replica works them out from its own record, and any number of them count once.
     */
    public static boolean appliesTo(String cellName) {
        return !PART_OF_COUNTER.matcher(cellName).matches();
    }

    /** The hash is part of the format. */
    public Tag identity() {
        long mixed = (seed.clock() ^ (seed.clock() >>> Integer.SIZE)) * 0x9e3779b97f4a7c15L;
        return new Tag(Long.MIN_VALUE | (mixed >>> (Long.SIZE - HASH_BITS)), seed.tick());
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(seed.clock()) + ":" + seed.tick();
    }
}
