package tideline.server.http;

import java.util.HashMap;
import java.util.Map;
import tideline.base.budget.Limit;

/** Why a request was not served, in words that tell the client what to do about it. */
public final class Problem extends RuntimeException {
    /** For a request that needs records outside the replica's scope. */
    public static final int OUT_OF_SCOPE = 421;

    private static final long serialVersionUID = 1;
    private static final int MAX_QUOTED_CHARS = 80;

    private final int status;
    private final String detail;
    private final transient Map<String, String> headers;

    public Problem(int status, String detail) {
        this(status, detail, Map.of());
    }

    public Problem(int status, String detail, Map<String, String> headers) {
        super(detail, null, false, false);
        this.status = status;
        this.detail = detail;
        this.headers = headers;
    }

    public static Problem badRequest(String detail) {
        return new Problem(400, detail);
    }

    public static Problem unauthorised(String detail) {
        return new Problem(401, detail, Map.of("WWW-Authenticate", "Bearer realm=\"tideline\""));
    }

    /** For a valid token that does not allow the request. */
    public static Problem forbidden(String detail) {
        return new Problem(
                403, detail, Map.of("WWW-Authenticate", "Bearer realm=\"tideline\", error=\"insufficient_scope\""));
    }

    public static Problem tooLarge(String detail) {
        return new Problem(413, detail);
    }

    public static Problem unavailable(String detail) {
        return new Problem(503, detail, Map.of("Retry-After", "1"));
    }

    public static Problem over(Limit limit) {
        return limit.status() == 503
                ? unavailable(limit.explanation())
                : new Problem(limit.status(), limit.explanation());
    }

    /** Some of the client's own input, cut short enough to be shown in a detail. */
    public static String quote(String input) {
        if (input.codePointCount(0, input.length()) <= MAX_QUOTED_CHARS) {
            return "'" + input + "'";
        }
        return "'" + input.substring(0, input.offsetByCodePoints(0, MAX_QUOTED_CHARS)) + "...'";
    }

    public Problem withHeader(String name, String value) {
        Map<String, String> more = new HashMap<>(headers);
        more.put(name, value);
        return new Problem(status, detail, more);
    }

    public int status() {
        return status;
    }

    public String detail() {
        return detail;
    }

    public Map<String, String> headers() {
        return headers;
    }
}
