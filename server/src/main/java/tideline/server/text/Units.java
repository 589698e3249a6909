package tideline.server.text;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations and sizes as people write them in flags and queries. */
public final class Units {
    private static final Pattern DURATION_PART = Pattern.compile("([0-9]{1,9}(?:\\.[0-9]{1,9})?)(ms|s|m|h|d)");
    private static final Pattern SIZE = Pattern.compile("([0-9]{1,18}(?:\\.[0-9]{1,9})?) ?(?:([KMGT])I?)?B?");
    private static final Pattern RATE = Pattern.compile("([0-9]{1,6}(?:\\.[0-9]{1,3})?) ?([KMG])BIT(?:/S)?");
    private static final Map<String, Long> MILLIS =
            Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

    private Units() {}

    /** Parses {@code 250ms}, {@code 1.5s}, {@code 5h58m} and the like. */
    public static Duration duration(String text) {
        Matcher part = DURATION_PART.matcher(text);
        Duration total = Duration.ZERO;
        int at = 0;
        do {
            if (!part.region(at, text.length()).lookingAt()) {
                throw new IllegalArgumentException("not a duration; write it like 500ms, 10s, 15m, 6h or 2d");
            }
            BigDecimal unit = BigDecimal.valueOf(MILLIS.getOrDefault(part.group(2), 0L));
            total = total.plusMillis(
                    new BigDecimal(part.group(1)).multiply(unit).longValue());
            at = part.end();
        } while (at < text.length());
        return total;
    }

    /** Parses {@code 500Mbit}, {@code 1.5Gbit} and the like, in powers of 1,000 as links are sold. */
    public static long bytesPerSecond(String text) {
        Matcher rate = RATE.matcher(text.toUpperCase(Locale.ROOT));
        long bits = rate.matches()
                ? new BigDecimal(rate.group(1))
                        .scaleByPowerOfTen(3 * ("KMG".indexOf(rate.group(2)) + 1))
                        .longValue()
                : 0;
        if (bits < Byte.SIZE) {
            throw new IllegalArgumentException("not a rate; write it like 500Mbit or 1Gbit");
        }
        return bits / Byte.SIZE;
    }

    /** Parses {@code 512M}, {@code 64G} and the like, in powers of 1,024. */
    public static long bytes(String text) {
        Matcher size = SIZE.matcher(text.toUpperCase(Locale.ROOT));
        if (!size.matches()) {
            throw new IllegalArgumentException("not a size; write it like 512M or 64G");
        }
        int power = size.group(2) == null ? 0 : "KMGT".indexOf(size.group(2)) + 1;
        return new BigDecimal(size.group(1))
                .multiply(BigDecimal.valueOf(1L << (10 * power)))
                .min(BigDecimal.valueOf(Long.MAX_VALUE))
                .longValue();
    }
}
