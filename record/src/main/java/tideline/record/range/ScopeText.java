package tideline.record.range;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/** Reads a scope or a grant as an operator gives it. Both travel in headers, certificates and reports, so they are short. */
public final class ScopeText {
    public static final int MOST_RANGES = 64;
    public static final int MOST_BYTES = 6 << 10;

    private ScopeText() {}

    /** @throws IllegalArgumentException with a sentence for the user */
    public static RangeSet parse(List<String> texts) {
        if (texts.isEmpty() || texts.size() > MOST_RANGES) {
            throw new IllegalArgumentException("Give 1 to " + MOST_RANGES + " ranges, or * for every record.");
        }
        if (String.join("", texts).getBytes(UTF_8).length > MOST_BYTES) {
            throw new IllegalArgumentException(
                    "The ranges may have " + MOST_BYTES + " bytes in all. Give shorter prefixes.");
        }
        return RangeSet.parse(texts);
    }
}
