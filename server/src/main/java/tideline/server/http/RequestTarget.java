package tideline.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A request's path segments and query parameters, decoded. Lenient decoders turn bad bytes into U+FFFD, which would
 * let two different ids name one record, so this one refuses them.
 */
public record RequestTarget(List<String> path, Map<String, List<String>> query) {
    /** @param uri as it came off the wire, one char for each byte */
    public static RequestTarget parse(String uri) {
        if (!uri.startsWith("/")) {
            throw Problem.badRequest("The request's path must start with '/'.");
        }
        int mark = uri.indexOf('?');
        List<String> path = new ArrayList<>();
        for (String segment : uri.substring(1, mark < 0 ? uri.length() : mark).split("/", -1)) {
            path.add(decode(segment));
        }
        return new RequestTarget(path, mark < 0 ? Map.of() : parseQuery(uri.substring(mark + 1)));
    }

    /** For a parameter that may be given once. Null if it is left out or empty. */
    public @Nullable String parameter(String name) {
        List<String> values = query.getOrDefault(name, List.of(""));
        if (values.size() > 1) {
            throw Problem.badRequest("The parameter " + Problem.quote(name) + " is given twice. Give it once.");
        }
        return values.getFirst().isEmpty() ? null : values.getFirst();
    }

    private static Map<String, List<String>> parseQuery(String text) {
        Map<String, List<String>> query = new HashMap<>();
        for (String pair : text.replace('+', ' ').split("&", -1)) {
            int equals = pair.indexOf('=');
            String name = decode(equals < 0 ? pair : pair.substring(0, equals));
            String value = equals < 0 ? "" : decode(pair.substring(equals + 1));
            if (!pair.isEmpty()) {
                query.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
            }
        }
        return query;
    }

    private static String decode(String text) {
        if (isPlain(text)) {
            return text;
        }
        ByteBuffer bytes = ByteBuffer.allocate(text.length());
        int at = 0;
        while (at < text.length()) {
            boolean escaped = text.charAt(at) == '%';
            bytes.put((byte) (escaped ? escapedByte(text, at) : text.charAt(at)));
            at += escaped ? 3 : 1;
        }
        try {
            return UTF_8.newDecoder().decode(bytes.flip()).toString();
        } catch (CharacterCodingException _) {
            throw Problem.badRequest(Problem.quote(text) + " is not percent-encoded UTF-8.");
        }
    }

    private static int escapedByte(String text, int at) {
        if (at + 2 >= text.length()
                || !HexFormat.isHexDigit(text.charAt(at + 1))
                || !HexFormat.isHexDigit(text.charAt(at + 2))) {
            throw Problem.badRequest(Problem.quote(text) + " has a '%' without two hex digits. Write a '%' as %25.");
        }
        return HexFormat.fromHexDigits(text, at + 1, at + 3);
    }

    private static boolean isPlain(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) == '%' || text.charAt(i) > 127) {
                return false;
            }
        }
        return true;
    }
}
