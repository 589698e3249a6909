package tideline.lab.flood;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Finds every {@link Input} in an OpenAPI file, so that a new call, parameter or member is tried without being named. */
final class ApiInputs {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    private final JsonNode document;
    private final String futureTag;
    private final List<Input> inputs = new ArrayList<>();

    private ApiInputs(JsonNode document, String futureTag) {
        this.document = document;
        this.futureTag = futureTag;
    }

    /** @param futureTag of a write that will never be made */
    static List<Input> of(JsonNode document, String futureTag) {
        var found = new ApiInputs(document, futureTag);
        document.path("paths")
                .forEachEntry((path, methods) -> methods.forEachEntry(
                        (method, operation) -> found.addOperation(method.toUpperCase(Locale.ROOT), path, operation)));
        return found.inputs;
    }

    private void addOperation(String method, String path, JsonNode operation) {
        List<JsonNode> parameters =
                operation.path("parameters").valueStream().map(this::follow).toList();
        ObjectNode least = NODES.objectNode();
        least.withObject("header").put("X-Note", "a");
        String waitFor = "";
        for (JsonNode parameter : parameters) {
            if (parameter.path("required").asBoolean()) {
                set(parameter, least);
            }
            if (parameter.path("name").asText().equals("wait_for")) {
                waitFor = parameter.at("/schema/enum/0").asText(futureTag);
            }
        }
        var bodies = List.copyOf(operation.at("/requestBody/content").properties());
        if (!bodies.isEmpty()) {
            least.set("body", sampleOf(bodies.getFirst().getValue()));
        }
        String mediaType = bodies.isEmpty() ? "" : bodies.getFirst().getKey();
        addEach(new Input(method, path, mediaType, least, JsonPointer.compile("/header/X-Note"), waitFor));
        for (JsonNode parameter : parameters) {
            ObjectNode request = least.deepCopy();
            addEach(new Input(method, path, mediaType, request, set(parameter, request), waitFor));
        }
        for (Map.Entry<String, JsonNode> body : bodies) {
            ObjectNode request = least.deepCopy().set("body", sampleOf(body.getValue()));
            addBody(
                    new Input(method, path, body.getKey(), request, JsonPointer.compile("/body"), waitFor),
                    body.getValue().path("schema"));
        }
    }

    /** The sample, and then the sample with each of the members that it leaves out. */
    private void addBody(Input sample, JsonNode schema) {
        addEach(sample);
        boolean isList = follow(schema).has("items");
        JsonPointer object = isList ? sample.place().appendIndex(0) : sample.place();
        follow(isList ? follow(schema).path("items") : schema)
                .path("properties")
                .forEachEntry((name, member) -> {
                    if (!sample.request().at(object).has(name)) {
                        ObjectNode request = sample.request().deepCopy();
                        request.withObject(object).set(name, sample(member));
                        addEach(at(sample, request, object.appendProperty(name)));
                    }
                });
    }

    /** The place itself, and every place inside it. */
    private void addEach(Input input) {
        inputs.add(input);
        JsonNode value = input.request().at(input.place());
        value.forEachEntry(
                (name, _) -> addEach(at(input, input.request(), input.place().appendProperty(name))));
        if (value.isArray() && !value.isEmpty()) {
            addEach(at(input, input.request(), input.place().appendIndex(0)));
        }
    }

    private static Input at(Input call, ObjectNode request, JsonPointer place) {
        return new Input(call.method(), call.path(), call.mediaType(), request, place, call.waitFor());
    }

    private JsonPointer set(JsonNode parameter, ObjectNode request) {
        String in = parameter.path("in").asText();
        String name = parameter.path("name").asText();
        request.withObject(in).set(name, sampleOf(parameter));
        return JsonPointer.empty().appendProperty(in).appendProperty(name);
    }

    /** Of a parameter or a body. */
    private JsonNode sampleOf(JsonNode described) {
        return described.has("example") ? described.path("example").deepCopy() : sample(described.path("schema"));
    }

    private JsonNode sample(JsonNode reference) {
        JsonNode schema = follow(reference);
        for (String given : List.of("/examples/0", "/maximum", "/default", "/enum/0")) {
            if (!schema.at(given).isMissingNode()) {
                return schema.at(given).deepCopy();
            }
        }
        return switch (schema.path("type").asText()) {
            case "integer" -> NODES.numberNode(1);
            case "boolean" -> NODES.booleanNode(true);
            case "array" -> NODES.arrayNode().add(sample(schema.path("items")));
            case "object" -> sampleObject(schema);
            default -> NODES.textNode(schema.path("pattern").asText().contains(":") ? futureTag : CostlyRecords.NAME);
        };
    }

    private JsonNode sampleObject(JsonNode schema) {
        ObjectNode object = NODES.objectNode();
        schema.path("required")
                .forEach(name -> object.set(
                        name.asText(), sample(schema.path("properties").path(name.asText()))));
        if (!schema.has("properties")) {
            object.set(CostlyRecords.NAME, sample(schema.path("additionalProperties")));
        }
        return object;
    }

    private JsonNode follow(JsonNode node) {
        return node.has("$ref") ? document.at(node.path("$ref").asText().substring(1)) : node;
    }
}
