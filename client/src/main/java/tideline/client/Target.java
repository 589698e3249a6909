package tideline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import org.jspecify.annotations.Nullable;

/** A request's path and query, percent-encoded as they are added. */
record Target(String path, String query) {
    static Target of(String... segments) {
        var path = new StringBuilder("/v1");
        for (String segment : segments) {
            path.append('/').append(encode(segment));
        }
        return new Target(path.toString(), "");
    }

    /** Adds a parameter, unless its value is null. */
    Target with(String name, @Nullable Object value) {
        if (value == null) {
            return this;
        }
        return new Target(path, query + (query.isEmpty() ? "?" : "&") + name + "=" + encode(value.toString()));
    }

    @Override
    public String toString() {
        return path + query;
    }

    // Dots too, or a proxy would take the id ".." for the parent folder.
    private static String encode(String text) {
        if (!UTF_8.newEncoder().canEncode(text)) {
            throw new IllegalArgumentException("'" + text + "' holds half of a surrogate pair");
        }
        return URLEncoder.encode(text, UTF_8).replace("+", "%20").replace(".", "%2E");
    }
}
