package tideline.server;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tideline.base.disk.FileTrees;
import tideline.record.range.Scope;
import tideline.server.Config.Security;
import tideline.server.TestServer.Answer;
import tideline.server.backup.BackupReader;
import tideline.server.disk.SavedScope;
import tideline.server.offline.Restore;
import tideline.sync.model.Role;

/**
 * Every kind of request, against every state that a train's store can be in, in a tunnel. Each row has a record of its own,
 * which the depot wrote before the train left, unless its id is {@code new}, which never existed, or {@code late}, which the
 * depot wrote afterwards. The collection {@code checked} has a schema and history, and {@code signed} is append-only.
 */
class UnheldRecordsTest {
    /** In the order of the table's columns. */
    enum State {
        WHOLE,
        OUTSIDE_THE_SCOPE,
        ADDED_TO_THE_SCOPE,
        KEPT_WHILE_OTHERS_ARE_ADDED,
        ADDED_AND_BEING_FETCHED,
        KEPT_AND_BEING_FETCHED,
        OLD_DISK,
        LOST_LOG_AND_STORE,
        DAMAGED_RULES,
        LOST_STORE_AND_DAMAGED_COPY_OF_RULES
    }

    private static final String TABLE = """
            200 421 503 200 503 503 503 503 200 503  GET    plain/old
            404 421 503 404 503 503 503 503 404 503  GET    plain/new
            404 421 503 404 503 503 503 503 404 503  GET    plain/new?allow_partial=true
            404 421 503 404 503 503 503 503 404 503  GET    plain/old/files/none?allow_partial=true
            404 421 503 404 503 503 503 503 404 503  GET    plain/old/files/n?allow_partial=true
            200 421 503 200 503 503 503 503 200 503  GET    plain?prefix=r
            200 200 200 200 503 503 503 503 200 503  GET    plain?within=scope
            200 200 200 200 503 503 200 200 200 200  GET    plain?within=scope&allow_partial=true
            200 421 503 200 503 503 503 503 200 503  QUERY  plain/old
            404 404 404 404 503 503 503 503 ... 503  GET    /v1/users/ann?allow_partial=true
            404 404 404 404 503 503 503 503 ... 503  GET    /v1/users/ann/tokens?allow_partial=true
            404 404 404 404 503 503 503 503 ... 503  GET    /v1/roles/crew?allow_partial=true
            200 200 200 200 503 200 200 200 200 503  PUT    plain/old {'n':2}
            200 200 200 200 200 200 200 200 200 503  PUT    plain/old?merge=latest {'n':2}
            200 421 503 200 503 200 200 200 200 503  DELETE plain/old
            200 200 200 200 200 200 200 200 200 503  DELETE plain/old?merge=latest
            200 421 503 200 503 200 200 200 200 503  POST   plain/old {'$inc':{'n':1}}
            412 421 503 412 503 503 503 503 412 503  CREATE plain/old {'n':2}
            200 421 503 200 503 503 200 503 200 503  DELETE plain/old?replaces=TAG
            200 421 503 200 503 503 503 503 200 503  DELETE plain/late?replaces=TAG
            200 421 503 200 503 503 503 503 200 503  PATCH  plain/late?replaces=TAG {'n':2}
            200 421 503 200 503 503 503 503 200 503  PATCH  plain/late?resolves=TAG {'n':2}
            200 200 200 200 503 200 200 200 200 503  PUT    checked/old {'n':2}
            200 200 200 200 200 200 200 200 200 503  PUT    checked/old?merge=latest {'n':2}
            422 422 422 422 422 422 422 422 422 503  PUT    checked/old?merge=latest {'m':2}
            200 421 503 200 503 503 503 503 200 503  PATCH  checked/old {'m':2}
            200 421 503 200 503 200 200 200 200 503  DELETE checked/old?merge=latest
            409 421 503 409 503 503 409 503 409 503  PUT    signed/old {'n':2}
            409 421 503 409 503 503 409 503 409 503  PUT    signed/old?merge=latest {'n':2}
            409 421 503 409 503 503 409 503 409 503  PUT    signed/old?merge=latest&allow_partial=true {'n':2}
            409 421 503 409 503 503 503 503 409 503  PATCH  signed/old?merge=latest {'n':2}
            409 421 503 409 503 503 503 503 409 503  DELETE signed/old
            409 421 503 409 503 503 503 503 409 503  DELETE signed/old?merge=latest
            409 421 503 409 503 409 409 409 409 503  DELETE signed/old?merge=latest&allow_partial=true
            200 421 503 200 503 503 200 503 200 503  PUT    signed/late?merge=latest {'n':2}
            200 421 503 200 503 503 503 503 200 503  POST   signed/late {'$inc':{'n':100},'$addToSet':{'s':'b'}}
            200 421 503 200 503 503 200 503 200 503  POST   signed/late?allow_partial=true {'$inc':{'n':100}}
            """;

    private static final String FIRST = "{'n':40,'s':['a']}";

    /** The rows' records are in the first of these two ranges of each collection. */
    private static final Scope OWN = scope("r");

    private static final Scope OTHER = scope("x");
    private static final Scope BOTH = scope("r", "x");

    /** @param statuses three dots where it depends on how the store has laid out its blocks */
    private record Row(int number, List<String> statuses, String method, String target, String body) {
        static Row parse(int number, String line) {
            List<String> words = List.of((line + " ").split(" +", -1));
            int at = State.values().length;
            return new Row(number, words.subList(0, at), words.get(at), words.get(at + 1), words.get(at + 2));
        }

        String path() {
            return target.startsWith("/") ? target : "/v1/records/" + target.replaceFirst("/", "/r" + number);
        }

        String record() {
            return path().replaceFirst("(/files|\\?).*", "");
        }
    }

    private final List<Row> rows = new ArrayList<>();
    private final String[] tags = new String[(int) TABLE.lines().count()];

    @TempDir
    Path dir;

    private Tunnel tunnel;
    private TestServer depot;
    private TestServer train;

    @AfterEach
    void stop() throws Exception {
        train.close();
        depot.close();
        tunnel.close();
    }

    @ParameterizedTest
    @EnumSource
    void eachRequestIsAnsweredAsTheTableSaysAndNoRuleIsBroken(State state) throws Exception {
        TABLE.lines().forEach(line -> rows.add(Row.parse(rows.size(), line)));
        startDepot();
        enter(state);
        writeRecords("/late");

        var expected = new StringBuilder();
        var answered = new StringBuilder();
        List<Row> saved = new ArrayList<>();
        String lastTag = tags[0];
        for (Row row : rows) {
            Answer answer = send(row);
            String status = row.statuses().get(state.ordinal());
            if (!status.equals("...") && !status.equals(Integer.toString(answer.status()))) {
                expected.append("%s %s: %s%n".formatted(row.method(), row.target(), status));
                answered.append("%s %s: %s %s%n".formatted(row.method(), row.target(), answer.status(), answer.text()));
            }
            if (answer.status() == 200 && !List.of("GET", "QUERY").contains(row.method())) {
                saved.add(row);
                lastTag = answer.tag();
            }
        }
        assertEquals(expected.toString(), answered.toString());

        tunnel.leave();
        depot.get("/v1/me?timeout=80s&wait_for=" + lastTag).expect(200);
        for (Row row : rows) {
            if (row.target().startsWith("signed")) {
                assertStillHasItsFirstValues(depot.get(row.record()).expect(200).json());
            } else if (row.target().startsWith("checked")) {
                JsonNode history = depot.get(row.record() + "/history").json();
                assertEquals(saved.contains(row) ? 1 : 0, history.get("writes").size(), row.toString());
            }
        }
        assertObeysAChangeOfRules();
    }

    private static void assertStillHasItsFirstValues(JsonNode record) throws IOException {
        TestServer.JSON
                .readTree(json(FIRST))
                .forEachEntry((field, value) -> assertTrue(
                        value.equals(record.get("body").get(field))
                                || record.get("conflicts")
                                        .path(field)
                                        .findValues("value")
                                        .contains(value),
                        record.toString()));
    }

    /** The copy of the rules must not outlast the refill. */
    private void assertObeysAChangeOfRules() throws Exception {
        depot.put("/v1/collections/signed", "{}").expect(200);
        eventually("the train to drop the rule", () -> {
            try {
                return train.call("DELETE", "/v1/records/signed/x?merge=latest", "")
                                .status()
                        == 200;
            } catch (IOException _) {
                return false;
            }
        });
    }

    private void startDepot() throws Exception {
        depot = TestServer.depot(dir, "depot-1");
        tunnel = new Tunnel(depot.listenAddress());
        writeRecords("/old");
        // It keeps the rules in another block of the store than the rows' records.
        byte[] padding = new byte[300_000];
        new Random(1).nextBytes(padding);
        depot.put("/v1/records/a/padding", json("{'p':'" + Base64.getEncoder().encodeToString(padding) + "'}"))
                .expect(200);
        depot.put("/v1/collections/checked", json("{'history':true,'schema':{'required':['n']}}"))
                .expect(200);
        depot.put("/v1/collections/signed", json("{'append_only':true}")).expect(200);
    }

    private void writeRecords(String kind) throws Exception {
        for (Row row : rows) {
            if (row.target().contains(kind)) {
                tags[row.number()] = depot.put(row.record(), json(FIRST)).tag();
            }
        }
    }

    private void enter(State state) throws Exception {
        Path folder = dir.resolve("train-1");
        Scope before = switch (state) {
            case OUTSIDE_THE_SCOPE, ADDED_TO_THE_SCOPE, ADDED_AND_BEING_FETCHED -> OTHER;
            case KEPT_WHILE_OTHERS_ARE_ADDED, KEPT_AND_BEING_FETCHED -> OWN;
            default -> Scope.ALL;
        };
        if (state == State.DAMAGED_RULES) {
            // Then its own log cannot rebuild the store.
            seedFromBackup(folder);
        }
        train = start(before);
        train.get("/v1/status?wait_for=current&timeout=80s").expect(200);
        // It then knows the fleet's feature level, and has recorded what it has shown.
        eventually(
                "an update",
                () -> train.call(
                                        "POST",
                                        "/v1/records/plain/" + (before.equals(OTHER) ? "x" : "r")
                                                + "?wait_for=peer&timeout=80s",
                                        json("{'$inc':{'n':1}}"))
                                .status()
                        == 200);
        tunnel.enter();
        train.close();
        switch (state) {
            case ADDED_AND_BEING_FETCHED, KEPT_AND_BEING_FETCHED -> new SavedScope(before, before, true).save(folder);
            case OLD_DISK -> Files.delete(folder.resolve("log/memo"));
            case LOST_LOG_AND_STORE -> loseLogAndStore(folder);
            case DAMAGED_RULES -> spoilFirstBlock(folder.resolve("store"));
            case LOST_STORE_AND_DAMAGED_COPY_OF_RULES -> {
                loseLogAndStore(folder);
                Files.writeString(folder.resolve("rules"), "rotten");
            }
            default -> {}
        }
        train = start(before.isAll() || state == State.OUTSIDE_THE_SCOPE ? before : BOTH);
    }

    private void seedFromBackup(Path folder) throws Exception {
        byte[] backup = TestServer.HTTP
                .send(HttpRequest.newBuilder(depot.uri("/v1/backup")).build(), BodyHandlers.ofByteArray())
                .body();
        Restore.run(new BackupReader(new ByteArrayInputStream(backup), _ -> {}), folder, "train-1");
    }

    private static void loseLogAndStore(Path folder) throws IOException {
        FileTrees.delete(folder.resolve("log"));
        FileTrees.delete(folder.resolve("store"));
    }

    private static void spoilFirstBlock(Path store) throws IOException {
        try (FileChannel table = FileChannel.open(RecoveryFromDamageTest.largestTable(store), WRITE)) {
            table.write(ByteBuffer.allocate(8), 40);
        }
    }

    private Answer send(Row row) throws Exception {
        String path = row.path().replace("TAG", String.valueOf(tags[row.number()]));
        return switch (row.method()) {
            case "CREATE" -> train.call("PUT", path, json(row.body()), "If-None-Match", "*");
            case "QUERY" ->
                train.call(
                        "POST",
                        "/v1/query",
                        json("{'collection':'plain','selector':{'_id':{'$gte':'r0','$lt':'r9'}}}"));
            default -> train.call(row.method(), path, json(row.body()));
        };
    }

    private TestServer start(Scope scope) throws StartupException {
        return new TestServer(TestServer.config(dir, "train-1", Role.TRAIN, Security.LOOPBACK_ONLY, tunnel.address())
                .withScope(scope));
    }

    private static Scope scope(String... prefixes) {
        return Scope.parse(Stream.of("plain", "checked", "signed")
                .flatMap(collection -> Stream.of(prefixes).map(prefix -> collection + "/" + prefix))
                .toList());
    }

    private static String json(String text) {
        return text.replace('\'', '"');
    }
}
