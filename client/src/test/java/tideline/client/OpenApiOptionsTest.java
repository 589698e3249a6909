package tideline.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.hc.core5.net.WWWFormCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import tideline.client.TidelineException.Refused;

/** Holds the client against the OpenAPI file: whatever the API takes, some call of the client must be able to send. */
class OpenApiOptionsTest {
    private static final Path FILE = Path.of("../server/src/main/resources/tideline/server/openapi.json");

    /** What the client has no need to send, by the reason. */
    private static final Map<String, String> NOT_NEEDED = Map.of(
            "a single write goes as a batch of one", "(put|patch|update|delete)Record( .*)?",
            "each edit has its own rule", "writeBatch \\?merge",
            "these are for people and monitors", "get(Metrics|Health|OpenApi|Page)",
            "only a browser needs tickets", "issueTicket|.* \\?ticket",
            "only a tablet keeps a queue",
                    "checkDeliveries( .*)?|.* Tideline-Key-Mark|writeBatch (replaces_in|if_shown)",
            "the client pages by itself", "(listConflicts|getHistory) \\?after");

    private final JsonNode api;

    OpenApiOptionsTest() throws IOException {
        api = Json.read(Files.readString(FILE), JsonNode.class);
    }

    private static List<Executable> everyCall(Tideline client) {
        Duration second = Duration.ofSeconds(1);
        Tideline replica = client.whenCurrent(second).allowingPartial().withinScope();
        Records<Json> notes = replica.records("notes", Json.class);
        Query query = Query.ALL.ascending("a").only(List.of("a")).following("b").orAnyConflict();
        Edit edit = Edit.patch("notes", "1", Map.of()).keepingNull(List.of("a")).resolving(List.of(new Tag("a:1:1")));
        Records<Json> keyedNotes =
                replica.withIdempotencyKey("k", Instant.now()).records("notes", Json.class);
        FileField photo = keyedNotes.file("1", "photo");
        Upload upload = Upload.of(new byte[0], "image/png").resolving(List.of(new Tag("a:1:1")));
        Users users = replica.withIdempotencyKey("k").users().through(second);
        return List.of(
                () -> notes.getWithTags("1"),
                () -> notes.scan(Range.ALL.startingWith("a").following("a")).close(),
                () -> notes.page(query),
                () -> notes.count(query),
                () -> notes.watch(query).close(),
                () -> notes.watchCount(query).close(),
                () -> notes.conflicts().close(),
                () -> notes.putIndexThrough("i", List.of("a"), second),
                () -> notes.deleteIndexThrough("i", second),
                () -> replica.withIdempotencyKey("k", Instant.now())
                        .writeThrough(List.of(edit.ifUnchanged("e")), second),
                () -> notes.history("1").close(),
                () -> keyedNotes.eraseHistoryThrough("1", second),
                notes::rules,
                () -> keyedNotes.putRulesThrough(new Rules(Json.parse("{}"), true, true), second),
                () -> replica.write(edit.ifAbsent().replacing(List.of())),
                () -> replica.writeSalvaged(List.of("{\"salvaged\":{},\"written_by\":\"ann\"}")),
                () -> replica.changes(ChangeFeed.OLDEST, "notes").close(),
                () -> replica.changes("a-cursor").close(),
                () -> replica.export(List.of("notes")).close(),
                () -> replica.syncWithTags(List.of("notes"), "c", true).close(),
                () -> replica.backup().close(),
                () -> replica.backupAllowingDamagedFiles().close(),
                () -> users.put("ann", Rights.ADMIN.until(Instant.EPOCH)),
                () -> users.get("ann"),
                () -> users.remove("ann"),
                users::list,
                () -> users.issueToken("ann", Instant.EPOCH),
                () -> users.tokens("ann"),
                () -> users.revokeToken("ann", "1"),
                () -> users.putRole(new Users.Role("crew", List.of(), List.of())),
                () -> users.getRole("crew"),
                () -> users.removeRole("crew"),
                users::roles,
                () -> photo.putThrough(upload.ifUnchanged("e").ifAbsent().replacing(List.of()), second),
                () -> photo.writtenAs(new Tag("a:1:1")).from(1).open(),
                replica::me,
                replica::collections,
                replica::indexes,
                () -> replica.digest(List.of("notes")),
                replica::clocks,
                replica::awaitStatus,
                replica::fleet,
                () -> replica.retire("train-1"),
                () -> replica.trust("train-1"),
                () -> replica.discardSalvage(),
                () -> replica.acceptLoss(true, List.of("train-1")));
    }

    @Test
    void theClientCanSendEveryCallAndOptionOfTheOpenApiFile() throws IOException {
        Set<String> lacking = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        api.path("paths").forEach(methods -> methods.forEach(operation -> lacking.addAll(optionsOf(operation))));
        // A count has no page.
        lacking.removeIf(option -> option.matches(".*\\+count (sort|fields|limit|bookmark)"));

        try (var replica = new ScriptedReplica()) {
            for (Executable call : everyCall(replica.client)) {
                replica.answers(400, "{}");
                assertThrows(Refused.class, call);
            }
            replica.requests.forEach(request -> optionsIn(request).forEach(lacking::remove));
        }

        NOT_NEEDED.forEach((reason, options) ->
                assertTrue(lacking.removeIf(option -> option.matches(options)), "no longer true: " + reason));
        assertEquals(Set.of(), lacking);
    }

    /** A count is a call of its own in the client, so it must take each option too. */
    private List<String> optionsOf(JsonNode operation) {
        String id = operation.path("operationId").asText();
        List<String> names = new ArrayList<>();
        for (JsonNode listed : operation.path("parameters")) {
            String name = follow(listed).path("name").asText();
            switch (follow(listed).path("in").asText()) {
                case "query" -> names.add("?" + name);
                case "header" -> names.add(name);
                default -> {}
            }
        }
        JsonNode body = id.equals("liveQuery")
                ? api.at("/components/schemas/Query")
                : operation.at("/requestBody/content/application~1json/schema");
        follow(body.has("items") ? body.path("items") : body)
                .path("properties")
                .fieldNames()
                .forEachRemaining(names::add);
        return (names.remove("count") ? Stream.of(id, id + "+count") : Stream.of(id))
                .flatMap(call -> named(call, names).stream())
                .toList();
    }

    private List<String> optionsIn(ScriptedReplica.Request request) {
        URI target = URI.create(request.target());
        List<String> names = new ArrayList<>(request.headers().keySet());
        String json = request.body().isEmpty() ? "{}" : request.body();
        for (var parameter : WWWFormCodec.parse(Objects.toString(target.getRawQuery(), ""), UTF_8)) {
            names.add("?" + parameter.getName());
            json = parameter.getName().equals("q") ? parameter.getValue() : json;
        }
        JsonNode body = Json.read(json, JsonNode.class);
        body.propertyStream()
                .filter(member -> !member.getValue().isNull())
                .forEach(member -> names.add(member.getKey()));
        String id = api.path("paths")
                .propertyStream()
                .filter(path -> target.getPath().matches(path.getKey().replaceAll("\\{\\w+}", "[^/]+")))
                .map(path -> path.getValue().path(request.method().toLowerCase(Locale.ROOT)))
                .findFirst()
                .orElseThrow()
                .path("operationId")
                .asText();
        return named(body.path("count").asBoolean() ? id + "+count" : id, names);
    }

    private static List<String> named(String call, List<String> options) {
        return Stream.concat(Stream.of(call), options.stream().map(option -> call + " " + option))
                .toList();
    }

    private JsonNode follow(JsonNode node) {
        return node.has("$ref") ? api.at(node.path("$ref").asText().substring(1)) : node;
    }
}
