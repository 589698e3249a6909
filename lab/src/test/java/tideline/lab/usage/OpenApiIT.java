package tideline.lab.usage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.client.Edit;
import tideline.client.Endpoint;
import tideline.client.Json;
import tideline.client.Rights;
import tideline.client.Tag;
import tideline.client.Tideline;
import tideline.lab.fleet.SmallFleet;
import tideline.lab.usage.OpenApi.Operation;

/** Holds running replicas to the {@code /openapi.json} that they serve. */
@Timeout(120)
class OpenApiIT {
    private static final String BODY = "{\"op\":\"put\",\"collection\":\"notes\",\"id\":\"1\",\"body\":{}}";
    private static final Map<String, String> NO_HEADERS = Map.of();

    @AutoClose
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @AutoClose
    private static SmallFleet fleet;

    private static OpenApi api;
    private static String depot;

    /** Leaves the depot with a conflict, one train linked and one absent, so that no part of an answer is empty. */
    @BeforeAll
    static void start() throws Exception {
        fleet = SmallFleet.start(2);
        depot = fleet.depotUrl();
        api = new OpenApi(
                fleet.trains().getFirst().process().api().get("/openapi.json").body());

        SmallFleet.Train train = fleet.trains().getFirst();
        fleet.trains().getLast().process().kill();
        train.link().cut();
        Tag inTunnel = train.client().write(Edit.put("defects", "D1", Map.of("severity", 5)));
        fleet.depot().write(Edit.put("defects", "D1", Map.of("severity", 3)));
        train.link().heal();
        assertEquals(
                1,
                fleet.depot().after(inTunnel, Duration.ofMinutes(1)).conflicts().count());
    }

    @Test
    void everyOperationAnswersAsDescribed() throws Exception {
        Operation upload = api.operation("putFile");
        call(200, upload, depot + pathTo(upload, "D1"), NO_HEADERS);
        for (Operation operation : api.operations()) {
            makeUserAndRole(depot, NO_HEADERS);
            String path = operation.method().equals("get") ? pathTo(operation, "D1") : pathTo(operation, "D2");
            call(200, operation, depot + path, NO_HEADERS);
        }
        call(
                200,
                api.operation("getStatus"),
                fleet.trains().getFirst().process().api().url() + "/v1/status",
                NO_HEADERS);
    }

    @Test
    void eachOperationTakesExactlyTheParametersDescribed() throws Exception {
        for (Operation operation : api.operations()) {
            if (operation.description().path("responses").has("400")) {
                String refusal = call(400, operation, depot + pathTo(operation, "D2") + "?unknown=1", NO_HEADERS)
                        .getFirst();
                String taken = refusal.substring(refusal.indexOf('[') + 1, refusal.indexOf(']'));
                Set<String> names = taken.isEmpty() ? Set.of() : Set.of(taken.split(", "));
                assertEquals(api.queryParameters(operation), names, operation.path());
            }
        }
    }

    @Test
    void generatedClientsMustSendAnIdempotencyKeyThoughOthersNeedNot() throws Exception {
        for (String id : List.of("putRecord", "patchRecord", "deleteRecord", "writeBatch")) {
            Operation write = api.operation(id);
            assertTrue(api.requires(write, "Idempotency-Key"), id);
            call(200, write, depot + pathTo(write, "D2"), NO_HEADERS);
        }
    }

    @Test
    void missingRecordsAndTimeOutsAnswerAsDescribed() throws Exception {
        Operation get = api.operation("getRecord");
        call(404, get, depot + pathTo(get, "absent"), NO_HEADERS);
        call(503, get, depot + pathTo(get, "D1") + "?wait_for=nobody:0123456789abcdef:1&timeout=1ms", NO_HEADERS);
    }

    @Test
    void aFailedConditionAnswersAsDescribed() throws Exception {
        Operation put = api.operation("putRecord");
        call(412, put, depot + pathTo(put, "D1"), Map.of("If-None-Match", "*"));
    }

    @Test
    void theFeedsEventsAreAsDescribed() throws Exception {
        Operation follow = api.operation("followChanges");
        String url = depot + follow.path();

        assertTrue(call(200, follow, url + "?from=oldest", NO_HEADERS).getLast().contains("severity"));
        List<String> events = call(200, follow, url, Map.of("Last-Event-ID", "0123456789abcdef-1-0"));
        assertTrue(events.getLast().contains("another-disk"));
    }

    @Test
    void tokensAreAskedForWhereDescribed(@TempDir Path folder) throws Exception {
        try (var guarded = GuardedDepot.start(folder, "http")) {
            var admin = Map.of("Authorization", "Bearer " + GuardedDepot.ADMIN_TOKEN);
            String withoutRanges;
            try (var client = Tideline.connect(Endpoint.at(guarded.url()).withToken(GuardedDepot.ADMIN_TOKEN))) {
                client.users().put("nobody", Rights.NONE);
                withoutRanges = client.users().issueToken("nobody").token();
            }
            for (Operation operation : api.operations()) {
                makeUserAndRole(guarded.url(), admin);
                String url = guarded.url() + pathTo(operation, "D1");
                call(operation.description().has("security") ? 200 : 401, operation, url, NO_HEADERS);
                if (operation.description().path("responses").has("403")) {
                    boolean needsRanges = operation
                            .description()
                            .at("/responses/403/$ref")
                            .asText()
                            .endsWith("BeyondRanges");
                    String weak = needsRanges ? withoutRanges : GuardedDepot.READ_TOKEN;
                    call(403, operation, url, Map.of("Authorization", "Bearer " + weak));
                }
                if (operation.description().path("responses").has("202")) {
                    boolean needsAdmin =
                            operation.description().path("summary").asText().endsWith("Needs admin access");
                    String token = needsAdmin ? GuardedDepot.ADMIN_TOKEN : GuardedDepot.WRITE_TOKEN;
                    var writer = Map.of("Authorization", "Bearer " + token);
                    call(202, operation, url + "?wait_for=peer&timeout=1ms", writer);
                }
            }
        }
    }

    /** One operation needs what another removes. */
    private static void makeUserAndRole(String replica, Map<String, String> headers) throws Exception {
        for (String id : List.of("putUser", "putRole")) {
            call(200, api.operation(id), replica + pathTo(api.operation(id), ""), headers);
        }
    }

    private static String pathTo(Operation operation, String id) {
        return operation
                .path()
                .replace("{collection}", "defects")
                .replace("{id}", id)
                .replace("{field}", "photo")
                .replace("{token}", "0123456789abcdef")
                .replace("{name}", "by-line");
    }

    /** Adds the example of each parameter that must be given. */
    private static URI withExamples(Operation operation, String url) {
        var whole = new StringBuilder(url);
        for (JsonNode parameter : operation.description().path("parameters")) {
            if (parameter.has("example")) {
                whole.append(whole.indexOf("?") < 0 ? '?' : '&')
                        .append(parameter.path("name").asText());
                whole.append('=')
                        .append(URLEncoder.encode(parameter.path("example").asText(), UTF_8));
            }
        }
        return URI.create(whole.toString());
    }

    /** Checks the status, the state header and each JSON value of the answer, and returns those values. */
    private static List<String> call(int status, Operation operation, String url, Map<String, String> headers)
            throws Exception {
        JsonNode example = operation.description().at("/requestBody/content/application~1json/example");
        var body = operation.description().has("requestBody")
                ? BodyPublishers.ofString(example.isObject() ? example.toString() : BODY)
                : BodyPublishers.noBody();
        var request = HttpRequest.newBuilder(withExamples(operation, url))
                .method(operation.method().toUpperCase(Locale.ROOT), body);
        headers.forEach(request::header);
        var answer = HTTP.send(request.build(), BodyHandlers.ofInputStream());
        try (var content = answer.body()) {
            assertEquals(status, answer.statusCode(), operation.method() + " " + url);
            api.assertFits(
                    api.schema("State"),
                    Json.of(answer.headers().firstValue("Tideline-State").orElseThrow()));

            String mediaType =
                    answer.headers().firstValue("Content-Type").orElseThrow().replaceAll(";.*", "");
            var schema = api.answerSchema(operation, status, mediaType);
            List<String> values = values(
                    mediaType, new BufferedReader(new InputStreamReader(content, UTF_8)), url.contains("oldest"));
            values.forEach(value -> api.assertFits(schema, Json.parse(value)));
            return values;
        }
    }

    private static List<String> values(String mediaType, BufferedReader content, boolean twoEvents) throws IOException {
        return switch (mediaType) {
            case "application/json", "application/problem+json" -> List.of(content.readAllAsString());
            case "application/x-ndjson" -> content.readAllLines();
            case "text/event-stream" ->
                content.lines()
                        .filter(line -> line.startsWith("data:"))
                        .limit(twoEvents ? 2 : 1)
                        .map(line -> line.substring("data:".length()))
                        .toList();
            default -> List.of();
        };
    }
}
