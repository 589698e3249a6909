package tideline.files.content;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The value that stands for a file in a record.
 *
 * @param type as the record has it, which may be any text
 */
public record FileReference(FileId id, String type) {
    public static final String HASH_PREFIX = "sha256:";

    private static final JsonFactory JSON = new JsonFactory();
    private static final Pattern ROOT = Pattern.compile("[0-9a-f]{64}");
    private static final Pattern HASH = Pattern.compile(HASH_PREFIX + ROOT);

    /** Null unless the value is a reference. Its members may be in any order, and it may have others too. */
    public static @Nullable FileReference parse(byte[] json) {
        if (json.length == 0 || json[0] != '{') {
            return null;
        }
        Map<String, String> texts = new HashMap<>(Map.of("$file", "", "root", "", "type", ""));
        double size = -1;
        try (JsonParser parser = JSON.createParser(json)) {
            parser.nextToken();
            while (parser.nextFieldName() instanceof String name) {
                JsonToken value = parser.nextToken();
                if (value == JsonToken.VALUE_STRING && texts.containsKey(name)) {
                    texts.put(name, parser.getText());
                } else if (value.isNumeric() && name.equals("bytes")) {
                    // Some libraries write every number back with a fraction or an exponent.
                    size = parser.getDoubleValue();
                }
                parser.skipChildren();
            }
        } catch (IOException _) {
            // It is beyond the parser's limits, which no reference is.
            return null;
        }
        String hash = texts.getOrDefault("$file", "");
        String root = texts.getOrDefault("root", "");
        boolean isValid = HASH.matcher(hash).matches()
                && ROOT.matcher(root).matches()
                && size >= 0
                && size <= FileId.MAX_BYTES
                && size == Math.rint(size)
                // Reclaiming looks for the plain text, and would miss a hash that is written with escapes.
                && new String(json, UTF_8).contains(hash);
        return isValid
                ? new FileReference(
                        FileId.of(hash.substring(HASH_PREFIX.length()), root, (long) size),
                        texts.getOrDefault("type", ""))
                : null;
    }

    public String toJson() {
        return "{\"$file\":\"" + id + "\",\"bytes\":" + id.sizeBytes() + ",\"type\":\""
                + new String(JsonStringEncoder.getInstance().quoteAsString(type)) + "\",\"root\":\"" + id.rootHex()
                + "\"}";
    }
}
