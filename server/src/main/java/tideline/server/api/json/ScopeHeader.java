package tideline.server.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.StringJoiner;
import tideline.record.range.RangeSet;

/** The header in which a narrowed answer names the ranges that it covers, and a 421 those of the replica's scope. */
public final class ScopeHeader {
    public static final String NAME = "Tideline-Scope";

    /** Its value in the answer to a write that was saved outside the replica's scope. */
    public static final String OUTSIDE = "outside";

    /** All of an answer's headers must fit 4 KB for nginx, a line 8 KB for the Java client, and all 16 KB for Node. */
    private static final int MOST_CHARACTERS = 3_000;

    private static final String SEPARATOR = ", ";
    private static final String MORE = "...";

    private ScopeHeader() {}

    /** A prefix is any text, so it is percent-encoded. A list that is too long has only its first ranges, and then three dots. */
    public static String valueOf(RangeSet ranges) {
        var value = new StringJoiner(SEPARATOR);
        for (String range : ranges.texts()) {
            String encoded = URLEncoder.encode(range, UTF_8).replace("+", "%20").replace("%2F", "/");
            if (value.length() + SEPARATOR.length() + encoded.length() > MOST_CHARACTERS) {
                return value.add(MORE).toString();
            }
            value.add(encoded);
        }
        return value.toString();
    }
}
