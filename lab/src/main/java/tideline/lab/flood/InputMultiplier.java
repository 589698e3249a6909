package tideline.lab.flood;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * One way to multiply an input: its value is stretched, and then it, or something that holds it, is repeated.
 *
 * @param joint what a stretched text has between its repeats. Dots make a path, and commas a list.
 * @param repeated the input's place, or one around it
 */
record InputMultiplier(int valueBytes, String joint, JsonPointer repeated, int count) {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final List<String> JOINTS = List.of("", ".", ",");

    /** Shares out about so many bytes between size and count: all to one, all to the other, or in between. */
    static InputMultiplier draw(Input input, int totalBytes, RandomGenerator random) {
        JsonPointer repeated = input.place();
        while (!isTopLevel(repeated.head()) && !isTopLevel(repeated) && random.nextBoolean()) {
            repeated = repeated.head();
        }
        int leastBytes = input.request().at(repeated).toString().length() + 8;
        double share = List.of(0.0, 1.0, random.nextDouble()).get(random.nextInt(3));
        boolean canRepeat = !isTopLevel(repeated) || input.mediaType().contains("ndjson");
        int count = canRepeat ? (int) Math.max(1, Math.pow((double) totalBytes / leastBytes, share)) : 1;
        return new InputMultiplier(
                totalBytes / count - leastBytes, JOINTS.get(random.nextInt(JOINTS.size())), repeated, count);
    }

    ObjectNode applyTo(Input input) {
        ObjectNode request = input.request().deepCopy();
        replace(request, input.place(), stretch(request.at(input.place())));
        JsonNode value = request.at(repeated);
        if (isTopLevel(repeated)) {
            request.put("lines", count);
        } else if (request.at(repeated.head()) instanceof ArrayNode list) {
            for (int i = 1; i < count; i++) {
                list.add(
                        value.isTextual()
                                ? NODES.textNode(i + value.asText())
                                : value.isNumber() ? NODES.numberNode(i) : value);
            }
        } else {
            for (int i = 1; i < count; i++) {
                request.withObject(repeated.head()).set(repeated.last().getMatchingProperty() + i, value);
            }
        }
        return request;
    }

    private JsonNode stretch(JsonNode value) {
        if (valueBytes < 16) {
            return value;
        }
        if (value.isTextual()) {
            String unit = value.asText() + joint;
            return NODES.textNode(unit.repeat(valueBytes / unit.length()) + value.asText());
        }
        // As raw text, since the library has limits of its own on digits and on depth.
        return NODES.rawValueNode(new RawValue(
                value.isContainerNode()
                        ? "{\"c\":".repeat(valueBytes / 6) + value + "}".repeat(valueBytes / 6)
                        : "9".repeat(valueBytes)));
    }

    private static void replace(ObjectNode request, JsonPointer place, JsonNode value) {
        if (request.at(place.head()) instanceof ArrayNode list) {
            list.set(place.last().getMatchingIndex(), value);
        } else {
            request.withObject(place.head()).set(place.last().getMatchingProperty(), value);
        }
    }

    private static boolean isTopLevel(JsonPointer place) {
        return place.matches() || place.head().matches();
    }
}
