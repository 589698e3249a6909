package tideline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Cuts an edit whose body is too large for one write into several, between top-level fields. */
final class Splitter {
    private static final int MAX_BODY_BYTES = 1 << 20;
    private static final Json NULL = Json.parse("null");

    private Splitter() {}

    static List<Edit> split(Edit edit) {
        Json body = edit.body();
        if (body == null || edit.op() == Edit.Op.UPDATE || sizeBytes(body) <= MAX_BODY_BYTES) {
            return List.of(edit);
        }
        List<Map.Entry<String, Json>> fields = new ArrayList<>(body.members().entrySet());
        // A put's nulls go in the first part, if they fit, since earlier releases take none in a patch.
        fields.sort(Comparator.comparing(field -> !field.getValue().equals(NULL)));

        List<Edit> parts = new ArrayList<>();
        for (Map<String, Json> part : withinLimit(fields)) {
            List<String> nulls = edit.nulls().stream().filter(part::containsKey).toList();
            if (parts.isEmpty()) {
                parts.add(new Edit(
                        edit.op(),
                        edit.collection(),
                        edit.id(),
                        Json.of(part),
                        nulls,
                        edit.merge(),
                        edit.resolves(),
                        edit.ifMatch(),
                        edit.ifNoneMatch(),
                        edit.replaces()));
            } else {
                parts.add(Edit.patch(edit.collection(), edit.id(), part)
                        .keepingNull(edit.op() == Edit.Op.PUT ? nullsIn(part) : nulls)
                        .merging(edit.merge())
                        .resolving(edit.resolves())
                        .replacing(edit.replaces()));
            }
        }
        return parts;
    }

    private static List<String> nullsIn(Map<String, Json> part) {
        return part.entrySet().stream()
                .filter(field -> field.getValue().equals(NULL))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static List<Map<String, Json>> withinLimit(List<Map.Entry<String, Json>> fields) {
        List<Map<String, Json>> parts = new ArrayList<>();
        long partBytes = MAX_BODY_BYTES;
        for (Map.Entry<String, Json> field : fields) {
            // With its colon, and the comma or brace that follows.
            long fieldBytes = sizeBytes(Json.of(field.getKey())) + sizeBytes(field.getValue()) + 2;
            if (partBytes + fieldBytes > MAX_BODY_BYTES) {
                parts.add(new LinkedHashMap<>());
                partBytes = "{".length();
            }
            parts.get(parts.size() - 1).put(field.getKey(), field.getValue());
            partBytes += fieldBytes;
        }
        return parts;
    }

    private static long sizeBytes(Json value) {
        return value.toString().getBytes(UTF_8).length;
    }
}
