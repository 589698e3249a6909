package tideline.server.http;

import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.record.EntityTag;

/** {@code If-Match} and {@code If-None-Match} on a GET or a HEAD, as in section 13 of RFC 9110. */
public final class ReadConditions {
    public static final int NOT_MODIFIED = 304;

    private ReadConditions() {}

    public static boolean areIn(Request request) {
        return request.header("If-Match") != null || request.header("If-None-Match") != null;
    }

    /**
     * Only for a request that would otherwise get a 200.
     *
     * @param entityTag that of the answer, if it has one
     * @return what takes the answer's place, or null if the conditions hold
     */
    public static @Nullable Problem unmet(Request request, @Nullable String entityTag) {
        if (request.listHeader("If-Match") instanceof String list && !matches(tagsIn(list), entityTag)) {
            return new Problem(412, "This does not have the ETag that If-Match gives. Read it without that header.");
        }
        // A proxy that compresses marks an ETag as weak, and that is good enough for a cache.
        if (request.listHeader("If-None-Match") instanceof String list
                && matches(tagsIn(list).map(tag -> tag.replaceFirst("^W/", "")), entityTag)) {
            return new Problem(
                    NOT_MODIFIED, "It has not changed.", entityTag == null ? Map.of() : Map.of("ETag", entityTag));
        }
        return null;
    }

    private static Stream<String> tagsIn(String list) {
        return Arrays.stream(list.split(",")).map(String::strip);
    }

    private static boolean matches(Stream<String> tags, @Nullable String entityTag) {
        return tags.anyMatch(tag -> tag.equals("*") || EntityTag.asGiven(tag).equals(entityTag));
    }
}
