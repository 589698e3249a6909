package tideline.server.api.files;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tideline.server.http.Problem;
import tideline.server.http.Response;

/** A file's type, which any writer may have chosen, and what a browser may do with it. */
final class MediaTypes {
    private static final String UNKNOWN = "application/octet-stream";
    private static final int MAX_CHARS = 255;
    private static final Pattern VALID = Pattern.compile("[\\w!#$%&'*+.^`|~-]+/[\\w!#$%&'*+.^`|~-]+( *;[ -~]*)?");
    private static final Pattern HARMLESS =
            Pattern.compile("(?i)(image/(jpeg|png|gif|webp|avif)|(audio|video)/[\\w-]+|text/plain)( *;[^,]*)?");

    private MediaTypes() {}

    static String ofUpload(@Nullable String header) {
        if (header == null || header.isEmpty()) {
            return UNKNOWN;
        }
        if (!isValid(header)) {
            throw Problem.badRequest(
                    "The Content-Type must be like image/jpeg, in at most 255 characters of ASCII, and "
                            + Problem.quote(header) + " is not.");
        }
        if (header.regionMatches(true, 0, "multipart/form-data", 0, "multipart/form-data".length())) {
            throw new Problem(415, "Send the file itself as the body, and not a form: curl -T FILE, and not curl -F.");
        }
        return header;
    }

    /**
     * A page that ran with the replica's origin could read every record. The sandbox gives it no origin and no scripts, and
     * a browser that does not know of sandboxes is told to save the file.
     */
    static Response serve(int status, String type, Response.Body body) {
        // An answer of that type may be turned into a WebSocket.
        boolean isServable = isValid(type) && !type.equals("text/event-stream");
        return Response.of(status, isServable ? type : UNKNOWN, body)
                .header("Content-Security-Policy", "sandbox; default-src 'none'; img-src 'self'; media-src 'self'")
                .header("X-Content-Type-Options", "nosniff")
                .header(
                        "Content-Disposition",
                        isValid(type) && HARMLESS.matcher(type).matches() ? "inline" : "attachment");
    }

    private static boolean isValid(String type) {
        return type.length() <= MAX_CHARS && VALID.matcher(type).matches();
    }
}
