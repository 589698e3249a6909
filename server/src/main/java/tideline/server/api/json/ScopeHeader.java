package tideline.server.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLEncoder;
import tideline.record.range.RangeSet;

/** The header in which a narrowed answer names the ranges that it covers, and a 421 those of the replica's scope. */
public final class ScopeHeader {
    public static final String NAME = "Tideline-Scope";

    /** Its value in the answer to a write that was saved outside the replica's scope. */
    public static final String OUTSIDE = "outside";

    private ScopeHeader() {}

    /** A prefix is any text, so it is percent-encoded. */
    public static String valueOf(RangeSet ranges) {
        return ranges.texts().stream()
                .map(range ->
                        URLEncoder.encode(range, UTF_8).replace("+", "%20").replace("%2F", "/"))
                .collect(joining(", "));
    }
}
