package tideline.lab.flood;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLEncoder;
import java.util.StringJoiner;

/** Writes a request by hand, since an HTTP client would refuse to send most of these. */
final class RawRequest {
    private static final int TINY_CHUNKS = 20_000;

    private RawRequest() {}

    /**
     * @param request as in {@link Input}, with how many {@code lines} the body is to be repeated as
     * @param inTinyChunks whether the body starts with chunks of one byte
     */
    static byte[] of(Input input, JsonNode request, boolean inTinyChunks) {
        String path = input.path();
        for (var parameter : request.path("path").properties()) {
            path = path.replace("{" + parameter.getKey() + "}", encoded(parameter.getValue()));
        }
        var query = new StringJoiner("&", "?", "").setEmptyValue("");
        request.path("query").forEachEntry((name, value) -> query.add(name + "=" + encoded(value)));
        var text = new StringBuilder(input.method() + " " + path + query + " HTTP/1.1\r\nHost: localhost\r\n");
        request.path("header").forEachEntry((name, value) -> text.append(name + ":" + plain(value) + "\r\n"));
        String body = request.has("body")
                ? (request.get("body") + "\n").repeat(request.path("lines").asInt(1))
                : "";
        if (inTinyChunks && !body.isEmpty()) {
            int tiny = Math.min(TINY_CHUNKS, body.length() - 1);
            text.append("Transfer-Encoding: chunked\r\n\r\n");
            body.chars().limit(tiny).forEach(each -> text.append("1\r\n" + (char) each + "\r\n"));
            text.append(Integer.toHexString(body.length() - tiny) + "\r\n" + body.substring(tiny) + "\r\n0\r\n\r\n");
        } else {
            text.append("Content-Length: " + body.length() + "\r\n\r\n" + body);
        }
        return text.toString().getBytes(UTF_8);
    }

    private static String encoded(JsonNode value) {
        return URLEncoder.encode(plain(value), UTF_8).replace("%2C", ",");
    }

    private static String plain(JsonNode value) {
        if (value.isArray()) {
            return value.valueStream().map(RawRequest::plain).collect(joining(","));
        }
        return value.isTextual() ? value.asText() : value.toString();
    }
}
