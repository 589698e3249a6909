package tideline.server.api.files;

import java.math.BigInteger;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tideline.server.http.Problem;

/**
 * The part of a file that a {@code Range} header asks for.
 *
 * @param until exclusive
 */
record ByteRange(long from, long until) {
    private static final Pattern ONE_RANGE = Pattern.compile("(?i)bytes= *(?:([0-9]+)-([0-9]+)?|-([0-9]+))");

    /** Null if the whole file is to be sent, which RFC 9110 allows for several ranges and for a header that is not valid. */
    static @Nullable ByteRange parse(@Nullable String header, long sizeBytes) {
        Matcher asked = ONE_RANGE.matcher(header == null ? "" : header);
        if (!asked.matches() || (asked.group(2) != null && number(asked.group(2)) < number(asked.group(1)))) {
            return null;
        }
        long from = asked.group(3) != null ? Math.max(0, sizeBytes - number(asked.group(3))) : number(asked.group(1));
        if (from >= sizeBytes) {
            throw new Problem(
                    416,
                    "The file has " + sizeBytes + " bytes, and the range has none of them.",
                    Map.of("Content-Range", "bytes */" + sizeBytes));
        }
        return new ByteRange(
                from, asked.group(2) == null ? sizeBytes : Math.min(sizeBytes - 1, number(asked.group(2))) + 1);
    }

    String contentRange(long sizeBytes) {
        return "bytes " + from + "-" + (until - 1) + "/" + sizeBytes;
    }

    private static long number(String digits) {
        return new BigInteger(digits).min(BigInteger.valueOf(Long.MAX_VALUE)).longValue();
    }
}
