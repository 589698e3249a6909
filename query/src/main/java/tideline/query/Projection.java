package tideline.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.record.Field;

/** The parts of a body that a query's {@code fields} ask for: a tree of names, in which a leaf takes all below it. */
public final class Projection {
    private final Map<String, Projection> members = new HashMap<>(2);
    private boolean isWhole;

    private Projection() {}

    static Projection of(List<FieldPath> paths) {
        var root = new Projection();
        for (FieldPath path : paths) {
            Projection node = root;
            for (String name : path.names()) {
                node = node.members.computeIfAbsent(name, _ -> new Projection());
            }
            node.isWhole = true;
        }
        return root;
    }

    /** What is wanted of a top-level field, or null for nothing. */
    public @Nullable Field apply(Field field) {
        Projection wanted = members.get(field.name());
        byte[] json = field.json();
        if (wanted == null || wanted.isWhole || json == null) {
            return wanted == null ? null : field;
        }
        String text = new String(json, UTF_8);
        try (JsonParser in = JsonValue.JSON.createParser(text)) {
            var part = new StringBuilder();
            return in.nextToken().isStructStart()
                    ? Field.of(field.name(), wanted.appendPart(in, text, part).toString())
                    : null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Copies what is wanted of the object or array at which the parser stands, as it was written. */
    private StringBuilder appendPart(JsonParser in, String text, StringBuilder out) throws IOException {
        boolean isArray = in.currentToken() == JsonToken.START_ARRAY;
        out.append(isArray ? '[' : '{');
        String separator = "";
        while (!in.nextToken().isStructEnd()) {
            int from = (int) in.currentTokenLocation().getCharOffset();
            Projection wanted = isArray ? this : members.get(in.currentName());
            JsonToken value = isArray ? in.currentToken() : in.nextToken();
            if (wanted != null && wanted.isWhole) {
                in.skipChildren().finishToken();
                out.append(separator)
                        .append(text, from, (int) in.currentLocation().getCharOffset());
                separator = ",";
            } else if (wanted != null && (isArray ? value == JsonToken.START_OBJECT : value.isStructStart())) {
                out.append(separator)
                        .append(text, from, (int) in.currentTokenLocation().getCharOffset());
                wanted.appendPart(in, text, out);
                separator = ",";
            } else {
                in.skipChildren();
            }
        }
        return out.append(isArray ? ']' : '}');
    }
}
