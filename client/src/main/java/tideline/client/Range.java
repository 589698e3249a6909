package tideline.client;

import org.jspecify.annotations.Nullable;

/**
 * Which of a collection's records a scan visits, in byte order of id.
 *
 * @param after exclusive
 */
public record Range(@Nullable String prefix, @Nullable String after, long limit) {
    public static final Range ALL = new Range(null, null, Long.MAX_VALUE);

    public Range startingWith(String prefix) {
        return new Range(prefix, after, limit);
    }

    public Range following(String after) {
        return new Range(prefix, after, limit);
    }

    public Range atMost(long limit) {
        return new Range(prefix, after, limit);
    }
}
