package tideline.server.api.users;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.record.Key;
import tideline.server.TestServer;
import tideline.server.TestServer.Answer;

/**
 * Walks every operation of the OpenAPI file as a user who may see only part of the data. Everything outside that part has
 * "secret" in its name or its contents. A count or a hash has no such mark, so the walk is made twice, with more secrets
 * added in between, and every answer must stay the same.
 *
 * <p>A new operation is walked as soon as it is in the file. One with a parameter or a body that this test has no values
 * for fails it, and so does a route that the file leaves out.
 */
class EveryRouteTest {
    private static final String RIGHTS = "{'read':['alerts'],'write':['defects/D020..D039']}";
    private static final String LAST_VISIBLE = "last-visible";
    private static final List<String> COLLECTIONS =
            List.of("defects", "alerts", "secret-pay", "tideline-indexes", Key.USERS, Key.HISTORY);
    private static final List<String> IDS = List.of("D020", "D039-b", "D019-secret0", "D040-secret1");

    private static final List<String> QUERIES = COLLECTIONS.stream()
            .flatMap(collection -> Stream.of(
                            "'selector':{}",
                            "'count':true",
                            "'count':true,'selector':{'severity':{'$gte':1}}",
                            "'count':true,'selector':{'severity':4},'conflicts':'any'",
                            "'selector':{'severity':{'$gte':1}},'sort':[{'severity':'desc'}],'limit':2",
                            "'selector':{'_id':{'$in':['D020','D040-secret1']}}",
                            "'selector':{'_id':{'$gte':'D020','$lte':'D040'}}",
                            "'selector':{'_id':{'$gte':'D020','$lt':'D030'}}")
                    .map(rest ->
                            "{'collection':'%s',%s}".formatted(collection, rest).replace('\'', '"')))
            .toList();

    /** The empty text leaves a parameter out. */
    private static final Map<String, List<String>> VALUES = Map.ofEntries(
            Map.entry("{collection}", COLLECTIONS),
            Map.entry("{id}", IDS),
            Map.entry("{field}", List.of("photo")),
            Map.entry("{name}", List.of("secret-agent", "ann")),
            Map.entry("{token}", List.of("0123456789abcdef")),
            Map.entry("within", List.of("", "scope")),
            Map.entry("scope", List.of("", "*", "defects", "defects/D02", "defects/D019..D040", "secret-pay")),
            Map.entry(
                    "collection",
                    Stream.concat(Stream.of(""), COLLECTIONS.stream()).toList()),
            Map.entry("prefix", List.of("", "D0", "D025", "D04")),
            Map.entry("after", List.of("", "D019", "defects/D019")),
            Map.entry("limit", List.of("", "3")),
            Map.entry("from", List.of("oldest")),
            Map.entry("q", QUERIES));

    private static final Set<String> SELECT_NOTHING = Set.of(
            "wait_for",
            "timeout",
            "allow_partial",
            "allow_damaged_files",
            "merge",
            "resolves",
            "replaces",
            "tags",
            "tag",
            "ticket",
            "force",
            "trust",
            "without",
            "salvage");

    @TempDir
    Path dir;

    private final Map<String, Integer> successes = new HashMap<>();
    private TestServer depot;
    private TokenHolder admin;
    private TokenHolder ann;
    private JsonNode api;
    private String secretFile;

    @BeforeEach
    void start() throws Exception {
        depot = TokenHolder.start(dir, "depot-1");
        admin = TokenHolder.adminOf(depot);
        ann = admin.makeUser("ann", RIGHTS);
        api = depot.get("/openapi.json").json();
        admin.put("/v1/indexes/defects/by-severity", "{'fields':['severity']}").expect(200);
        admin.put("/v1/indexes/secret-pay/secret-index", "{'fields':['secret-field']}")
                .expect(200);
        for (String collection : List.of("defects", "secret-pay")) {
            admin.put("/v1/collections/" + collection, "{'history':true}").expect(200);
        }
        addSecrets(0);
        secretFile = admin.get("/v1/records/defects/D019-secret0")
                .json()
                .at("/body/photo")
                .toString();

        addInConflict("train-9", List.of("defects/D020", "defects/D025", "defects/D039-b", "alerts/1"), "open");
        admin.put("/v1/records/defects/D021", "{'note':'" + LAST_VISIBLE + "'}").expect(200);
        admin.put("/v1/records/alerts/2", "{'note':'" + LAST_VISIBLE + "'}").expect(200);
    }

    @AfterEach
    void stop() {
        depot.close();
    }

    @Test
    void noReadShowsAnythingOfTheRecordsOutsideTheUsersRanges() throws Exception {
        Map<String, String> before = walk(EveryRouteTest::isRead);
        addSecrets(1);
        Map<String, String> after = walk(EveryRouteTest::isRead);

        before.forEach((request, answer) -> assertEquals(answer, after.get(request), request));
        for (String served : List.of(
                "getRecord",
                "getFile",
                "scanRecords",
                "query",
                "liveQuery",
                "listConflicts",
                "exportRecords",
                "sync",
                "followChanges")) {
            assertTrue(successes.containsKey(served), served + " never showed the user's own records");
        }
    }

    @Test
    void noWriteChangesOrShowsAnythingOutsideTheUsersRanges() throws Exception {
        addSecrets(1);
        List<String> before = allThatAnnMayNotWrite();
        String tag = ann.get("/v1/records/defects/D020").tag();
        walk(Predicate.not(EveryRouteTest::isRead));

        assertEquals(before, allThatAnnMayNotWrite());
        admin.put("/v1/records/alerts/end-of-test", "{}").expect(200);
        try (var feed = ann.listen("/v1/changes?from=oldest&within=scope")) {
            assertFalse(feed.until("end-of-test").contains(secretFile), "a secret file was copied into reach");
        }

        assertFalse(ann.get("/v1/records/defects/D020").text().contains(tag), "no write was taken at all");
    }

    @Test
    void theOpenApiFileHasEveryRoute() throws Exception {
        Set<String> routes = Pattern.compile("Route\\.\\w+\\(\\s*\"(\\w+ /[^?\"]*)")
                .matcher(Files.readString(Path.of("src/main/java/tideline/server/api/HttpApi.java")))
                .results()
                .map(route -> route.group(1))
                .filter(route -> !route.equals("GET /page/*"))
                .collect(toSet());
        Set<String> described = operations()
                .filter(operation -> !operation.method().equals("HEAD"))
                .map(operation -> operation.method() + " " + operation.path().replaceAll("\\{\\w+}", "*"))
                .collect(toSet());

        assertEquals(described, routes);
    }

    private record Operation(String method, String path, JsonNode description) {
        String id() {
            return description.path("operationId").asText();
        }
    }

    private Stream<Operation> operations() {
        return api.path("paths")
                .propertyStream()
                .flatMap(path -> path.getValue()
                        .propertyStream()
                        .map(method -> new Operation(
                                method.getKey().toUpperCase(Locale.ROOT), path.getKey(), method.getValue())));
    }

    /** Whatever saves something can find the disk full. */
    private static boolean isRead(Operation operation) {
        return !operation.description().path("responses").has("507")
                || operation.method().matches("GET|HEAD");
    }

    /** Returns each request's answer, which is checked for secrets. */
    private Map<String, String> walk(Predicate<Operation> isWanted) throws Exception {
        Map<String, String> answers = new LinkedHashMap<>();
        for (Operation operation : operations().filter(isWanted).toList()) {
            for (String target : targetsOf(operation)) {
                for (String body : bodiesOf(operation)) {
                    String request = operation.method() + " " + target + " " + body;
                    String answer = answerTo(operation, target, body);
                    // A refusal may quote the name that was asked for.
                    String said = answer.contains("\"status\":40") ? withoutWordsOf(request, answer) : answer;
                    assertFalse(said.contains("secret") || said.contains("token:"), request + " gave " + answer);
                    if (answer.contains("D020") && !answer.contains("\"status\":4")) {
                        successes.merge(operation.id(), 1, Integer::sum);
                    }
                    answers.put(request, answer);
                }
            }
        }
        return answers;
    }

    private static String withoutWordsOf(String request, String answer) {
        return Pattern.compile("[\\w-]+")
                .matcher(answer)
                .replaceAll(word -> request.contains(word.group()) ? "" : "$0");
    }

    private String answerTo(Operation operation, String target, String body) throws Exception {
        if (!operation.description().at("/responses/200/content").has("text/event-stream")) {
            Answer answer = ann.call(operation.method(), target, body);
            if (parametersOf(operation).contains("ticket")) {
                assertEquals(
                        answer.text(),
                        depot.call(operation.method(), target + "&ticket=" + ann.ticket(), body)
                                .text());
            }

            if (operation.id().equals("sync")) {
                // A checkpoint counts each writer's writes to all ranges, as the ticks in tags do.
                return answer.status() + " " + answer.text().replaceAll("\\{\"checkpoint\".*", "");
            }
            var headers = new TreeMap<>(answer.raw().headers().map());
            headers.remove("date");
            return answer.status() + " " + headers + (operation.id().equals("issueTicket") ? "" : answer.text());
        }
        String withTicket = target + "&ticket=" + ann.ticket();
        try (var byToken = ann.listen(target);
                var byTicket = Listener.overHttp(HttpRequest.newBuilder(depot.uri(withTicket)));
                var bySocket = Listener.overWebSocket(depot, withTicket)) {
            // A feed with nothing to show has been through the log by its first keep-alive.
            String endOfFeed = target.matches(".*collection=(?!defects|alerts).*") ? ": still here" : LAST_VISIBLE;
            String end = operation.id().equals("followChanges") ? endOfFeed : "\n\n";
            String heard = upTo(end, byToken);
            assertEquals(heard, upTo(end, byTicket));
            assertEquals(heard, upTo(end, bySocket));
            return heard;
        }
    }

    /** An event's id has a fingerprint of the log, which changes as peers confirm its writes. */
    private static String upTo(String end, Listener stream) throws Exception {
        return stream.until(end).split(end, -1)[0].replaceAll("id: [0-9a-f]{16}", "id: ");
    }

    /** With every combination of its parameters' values. */
    private List<String> targetsOf(Operation operation) {
        List<String> targets = List.of(operation.path() + "?");
        for (String name : parametersOf(operation)) {
            assertTrue(VALUES.containsKey(name) || SELECT_NOTHING.contains(name), "give this test values for " + name);
            targets = targets.stream()
                    .flatMap(target ->
                            VALUES.getOrDefault(name, List.of("")).stream().map(value -> with(target, name, value)))
                    .toList();
        }
        return targets;
    }

    private static String with(String target, String name, String value) {
        if (name.startsWith("{")) {
            return target.replace(name, value);
        }
        return value.isEmpty() ? target : target + "&" + name + "=" + URLEncoder.encode(value, UTF_8);
    }

    private List<String> parametersOf(Operation operation) {
        return operation
                .description()
                .path("parameters")
                .valueStream()
                .map(listed ->
                        listed.has("$ref") ? api.at(listed.path("$ref").asText().substring(1)) : listed)
                .filter(parameter -> !parameter.path("in").asText().equals("header"))
                .map(parameter -> parameter.path("in").asText().equals("path")
                        ? "{" + parameter.path("name").asText() + "}"
                        : parameter.path("name").asText())
                .toList();
    }

    private List<String> bodiesOf(Operation operation) {
        if (!operation.description().has("requestBody")) {
            return List.of("");
        }
        return switch (operation.id()) {
            case "putRecord", "patchRecord" -> List.of("{'severity':1}", "{'photo':" + secretFile + "}");
            case "putFile" -> List.of("a photo");
            case "updateRecord" ->
                List.of("{'$inc':{'bolts':1}}", "{'$inc':{'bolts':1},'$set':{'photo':" + secretFile + "}}");
            case "putIndex" -> List.of("{'fields':['note']}");
            case "putRules" -> List.of("{'history':true}");
            case "putRole" -> List.of("{'write':['*']}");
            case "issueToken", "checkDeliveries" -> List.of("{}");
            case "putUser" -> List.of("{'admin':true}");

            case "sync" ->
                Stream.concat(COLLECTIONS.stream(), Stream.of("*", "defects/D02", "defects/D019..D040"))
                        .map("{'scope':['%s']}"::formatted)
                        .toList();
            case "query" -> QUERIES;
            case "writeBatch" ->
                COLLECTIONS.stream()
                        .flatMap(collection ->
                                IDS.stream().map(id -> "'collection':'%s','id':'%s'".formatted(collection, id)))
                        .flatMap(key -> Stream.of(
                                "{'op':'delete',%s}".formatted(key),
                                "{'op':'salvaged-patch',%s,'body':{'a':1},'salvaged':{'tag':'x:0123456789abcdef:1','stamp':'1'}}"
                                        .formatted(key)))
                        .toList();
            default -> throw new AssertionError("give this test bodies for " + operation.id());
        };
    }

    private List<String> allThatAnnMayNotWrite() throws Exception {
        return (admin.get("/v1/export").expect(200).text()
                        + admin.get("/v1/users").expect(200).text()
                        + admin.get("/v1/roles").expect(200).text())
                .lines()
                .filter(line -> !line.matches("\\{\"collection\":\"defects\",\"id\":\"D0[23].*"))
                .toList();
    }

    /** They lie on both sides of the user's range, in other collections, and among the users. */
    private void addSecrets(int round) throws Exception {
        Stream<String> keys = Stream.of(
                "defects/D019-secret%d", "defects/D040-secret%d", "a-secret%d/D020", "secret-pay/D040-secret%d");
        addInConflict("train-" + round, keys.map(key -> key.formatted(round)).toList(), "secret-note");
        admin.makeUser("secret-agent" + (round == 0 ? "" : round), "{'read':['secret-pay']}");
    }

    private void addInConflict(String trainName, List<String> keys, String note) throws Exception {
        String last = "";
        try (var train = TokenHolder.start(dir, trainName)) {
            for (String key : keys) {
                last = admin.at(train)
                        .put("/v1/records/" + key, "{'severity':4,'note':'" + note + "'}")
                        .tag();
                admin.put("/v1/records/" + key, "{'severity':5,'note':'" + note + "'}")
                        .expect(200);
                admin.put("/v1/records/" + key + "/files/photo", note + " in a photo of " + key)
                        .expect(200);
            }
        }
        try (var _ = TokenHolder.start(dir, trainName, depot.listenAddress())) {
            admin.await(last);
        }
    }
}
