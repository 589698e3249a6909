package tideline.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What RFC 9110 and RFC 9112 ask of a server for a request's line and headers, and Netty leaves to the application. */
final class HeadChecks {
    private static final Pattern WHOLE_URL = Pattern.compile("(?is)https?://([^/?@]+)(?:/|(?=\\?)|$)(.*)");

    private HeadChecks() {}

    /** Refuses a request that could be read in two ways. Nothing after it on the connection can be trusted. */
    static void requireUnambiguous(HttpRequest head) {
        HttpHeaders headers = head.headers();
        if (headers.getAll(HttpHeaderNames.HOST).size() > 1) {
            throw Problem.badRequest("The request has two Host headers. Send one.");
        }
        List<String> codings = headers.getAll(HttpHeaderNames.TRANSFER_ENCODING);
        if (!codings.isEmpty() && !String.join(",", codings).equalsIgnoreCase("chunked")) {
            throw Problem.badRequest("The only Transfer-Encoding is chunked. Send the body without any other.");
        }
    }

    /** A client that is set up for a proxy sends a whole URL, whose host then counts in place of the header's. */
    static void reduceToPath(HttpRequest head) {
        if (!head.uri().startsWith("/") && WHOLE_URL.matcher(head.uri()) instanceof Matcher url && url.matches()) {
            head.headers().set(HttpHeaderNames.HOST, url.group(1));
            head.setUri("/" + url.group(2));
        }
    }

    /** Refuses a body that would be saved as something other than what its sender meant. */
    static void requireWholePlainBody(HttpRequest head) {
        if (head.headers().contains(HttpHeaderNames.CONTENT_RANGE)) {
            throw Problem.badRequest(
                    "A body cannot be sent in parts, so nothing was saved. Send it whole, without Content-Range.");
        }
        for (String coding : head.headers().getAll(HttpHeaderNames.CONTENT_ENCODING)) {
            if (!coding.isEmpty() && !coding.equalsIgnoreCase("identity")) {
                throw new Problem(
                        415,
                        "The body has the Content-Encoding " + Problem.quote(coding)
                                + ". Send it uncompressed, without that header.",
                        Map.of("Accept-Encoding", "identity"));
            }
        }
    }
}
