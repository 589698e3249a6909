package tideline.lab.usage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import tideline.client.Json;

/** An OpenAPI file, read strictly: a field that it does not mention is an error. */
final class OpenApi {
    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

    /** One method on one path. */
    record Operation(String method, String path, JsonNode description) {}

    private final JsonNode document;

    OpenApi(String text) {
        document = Json.parse(text).as(JsonNode.class);
        forbidUnlistedFields(document);
    }

    List<Operation> operations() {
        return document.path("paths")
                .propertyStream()
                .flatMap(path -> path.getValue()
                        .propertyStream()
                        .map(method -> new Operation(method.getKey(), path.getKey(), method.getValue())))
                .toList();
    }

    Operation operation(String id) {
        return operations().stream()
                .filter(operation ->
                        operation.description().path("operationId").asText().equals(id))
                .findFirst()
                .orElseThrow(() -> new AssertionError("openapi.json has no operation " + id));
    }

    Set<String> queryParameters(Operation operation) {
        var names = new TreeSet<String>();
        for (JsonNode listed : operation.description().path("parameters")) {
            JsonNode parameter = follow(listed);
            if (parameter.path("in").asText().equals("query")) {
                names.add(parameter.path("name").asText());
            }
        }
        return names;
    }

    boolean requires(Operation operation, String parameter) {
        return operation
                .description()
                .path("parameters")
                .valueStream()
                .map(this::follow)
                .anyMatch(listed -> listed.path("name").asText().equals(parameter)
                        && listed.path("required").asBoolean());
    }

    JsonNode answerSchema(Operation operation, int status, String mediaType) {
        JsonNode answer = follow(operation.description().path("responses").path(Integer.toString(status)));
        JsonNode content = answer.path("content").path(mediaType);
        // An answer of many lines is a file to a generated client, and has a schema for each line besides.
        JsonNode schema = content.path(content.has("x-itemSchema") ? "x-itemSchema" : "schema");
        assertFalse(schema.isMissingNode(), "openapi.json lacks " + status + " " + mediaType + " for " + operation);
        return schema;
    }

    JsonNode schema(String name) {
        return document.at("/components/schemas/" + name);
    }

    void assertFits(JsonNode schema, Json value) {
        ObjectNode rooted = schema.deepCopy();
        rooted.set("components", document.path("components"));
        assertEquals(
                List.of(),
                SCHEMAS.getSchema(rooted).validate(value.as(JsonNode.class)),
                "openapi.json does not describe " + value);
    }

    private JsonNode follow(JsonNode node) {
        return node.has("$ref") ? document.at(node.path("$ref").asText().substring(1)) : node;
    }

    private static void forbidUnlistedFields(JsonNode node) {
        node.forEach(OpenApi::forbidUnlistedFields);
        if (node instanceof ObjectNode schema && schema.has("properties")) {
            schema.put("additionalProperties", false);
        }
    }
}
