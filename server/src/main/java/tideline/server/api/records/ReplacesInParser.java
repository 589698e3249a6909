package tideline.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tideline.server.http.Problem.badRequest;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import tideline.clock.Tag;
import tideline.record.NamedValues;
import tideline.server.api.json.InputChecks;
import tideline.server.api.json.JsonInput;
import tideline.server.http.Problem;

/** Reads a batch line's {@code replaces_in}. */
final class ReplacesInParser {
    private static final Pattern COUNT = Pattern.compile("-1|[0-9]{1,18}");

    private ReplacesInParser() {}

    static Map<String, Map<Tag, Long>> read(JsonInput json) {
        return object(json, JsonInput::word, field -> object(field, ReplacesInParser::tag, ReplacesInParser::count));
    }

    private static <K, V> Map<K, V> object(JsonInput json, Function<JsonInput, K> name, Function<JsonInput, V> value) {
        if (!json.take('{')) {
            throw malformed();
        }
        Map<K, V> members = new HashMap<>();
        for (boolean more = !json.take('}'); more; more = json.hasAnother('}')) {
            K key = name.apply(json);
            json.require(':');
            if (members.put(key, value.apply(json)) != null) {
                throw malformed();
            }
        }
        return members;
    }

    private static Tag tag(JsonInput json) {
        return InputChecks.tag(json.string());
    }

    private static long count(JsonInput json) {
        String text = new String(json.value(), UTF_8);
        if (text.equals("null")) {
            return NamedValues.UNCOUNTED;
        }
        if (!COUNT.matcher(text).matches()) {
            throw malformed();
        }
        return Long.parseLong(text);
    }

    private static Problem malformed() {
        return badRequest("Give 'replaces_in' as {\"FIELD\":{\"TAG\":COUNT}}, with each name once."
                + " A count is one from 'tags_in', or -1 for your own increment, or null.");
    }
}
