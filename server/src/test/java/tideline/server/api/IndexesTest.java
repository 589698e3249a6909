package tideline.server.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileTrees;
import tideline.server.Config;
import tideline.server.TestServer;
import tideline.sync.model.Role;

/** Holds indexes to scans, whatever happens to the replica. {@code -Drounds=N} makes it longer, {@code -Dseed} repeats. */
@Timeout(1200)
class IndexesTest {
    private static final int ROUNDS = Integer.getInteger("rounds", 3);

    private final long seed = Long.getLong("seed", new Random().nextLong());
    private final RandomQueries random = new RandomQueries(new Random(seed));
    private int answeredByIndex;

    @TempDir
    Path dir;

    @Test
    void anIndexAnswersAsAScanDoesThroughConflictsSnapshotsAndDamage() throws Exception {
        Config usual = TestServer.config(dir, "depot-1", Role.DEPOT, Config.Security.LOOPBACK_ONLY);
        var forgetful = new Config(
                usual.replica(), usual.data(), usual.http(), usual.listen(), Duration.ofHours(1), 1, usual.security());
        try (var depot = new TestServer(forgetful)) {
            write(depot, 300);
            depot.put("/v1/indexes/c/abc", "{\"fields\":[\"a\",\"b\",\"c\"]}").expect(200);
            depot.put("/v1/indexes/c/b", "{\"fields\":[\"b\"]}").expect(200);
            depot.put("/v1/indexes/c/xa", "{\"fields\":[\"d.x\",\"a\"]}").expect(200);
            try (var train = TestServer.train(dir, "train-1", depot.listenAddress())) {
                for (int round = 0; round < ROUNDS; round++) {
                    writeToBoth(depot, train);
                    compare(train);
                }
            }
            Path indexes = dir.resolve("train-1/indexes");
            Path older = Files.move(indexes, dir.resolve("older"));

            // Written apart, so that they conflict, and cut from the depot's log, so that they come in a snapshot.
            try (var alone = TestServer.train(dir, "train-1")) {
                write(alone, 200);
                compare(alone);
            }
            try (var witness = TestServer.train(dir, "train-2", depot.listenAddress())) {
                long before = tick(write(depot, 300));
                eventually("the log is cut", () -> {
                    write(depot, 100);
                    witness.get("/v1/status?wait_for=current");
                    return depot.get("/v1/clocks")
                            .json()
                            .get("oldest")
                            .valueStream()
                            .anyMatch(tag -> tag.asText().startsWith("depot") && tick(tag.asText()) >= before);
                });
            }
            try (var train = TestServer.train(dir, "train-1", depot.listenAddress())) {
                writeToBoth(depot, train);
                assertTrue(
                        train.get("/v1/status").json().at("/received/snapshots").asInt() > 0);
                compare(train);
                compare(depot);
            }

            // A crash leaves older files, and a restored disk an older store.
            Path newer = Files.move(indexes, dir.resolve("newer"));
            Files.move(older, indexes);
            compareAlone("train-1");
            FileTrees.delete(dir.resolve("train-2/indexes"));
            Files.move(newer, dir.resolve("train-2/indexes"));
            compareAlone("train-2");
            damage(indexes);
            compareAlone("train-1");
        }
        assertTrue(answeredByIndex > 100, "only " + answeredByIndex + " answers came from an index");
    }

    @Test
    void aLateReadingThatLosesToANewerValueIsListedAsAConflict() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            assertEquals(List.of(), conflicts(depot));
            String late;
            try (var alone = TestServer.train(dir, "train-1")) {
                late = alone.call("PATCH", "/v1/records/c/1?merge=latest", "{\"a\":1}")
                        .tag();
            }
            Thread.sleep(2); // Only the wall clock can rank two writes that know nothing of each other.
            depot.put("/v1/records/c/1", "{\"a\":2}").expect(200);
            assertEquals(List.of(), conflicts(depot));
            try (var _ = TestServer.train(dir, "train-1", depot.listenAddress())) {
                depot.get("/v1/status?timeout=60s&wait_for=" + late).expect(200);
                assertEquals(List.of("1"), conflicts(depot));
            }
        }
    }

    @Test
    void fieldsWhoseNamesJoinToTheSameTextMakeAnotherIndex() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            depot.put("/v1/records/c/1", "{\"line\":1,\"status\":2}").expect(200);
            define(depot, "[\"line\\nstatus\"]");
            define(depot, "[\"line\",\"status\"]");
            assertEquals(List.of("1"), ids(depot, "\"selector\":{\"line\":1}"));
        }
    }

    @Test
    void aRecordWhoseLastValueIsHiddenByAPatchOfOtherFieldsLeavesTheIndex() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            define(depot, "[\"line\"]");
            depot.put("/v1/records/c/1", "{\"x\":1}").expect(200);
            depot.put("/v1/records/c/2", "{\"line\":1}").expect(200);
            Thread.sleep(2); // Only the wall clock can rank two writes that know nothing of each other.
            String hiding = writeAlone("train-1", "{\"x\":null,\"y\":1}", false);
            Thread.sleep(2);
            String blanking = writeAlone("train-2", "{\"y\":2}", true);

            deliver("train-2", blanking, depot);
            assertEquals(List.of("1", "2"), ids(depot, "\"sort\":[\"line\"]"));
            deliver("train-1", hiding, depot);
            assertEquals(List.of("2"), ids(depot, "\"sort\":[\"line\"]"));
        }
    }

    @Test
    void aSearchOfAnyConflictFindsWhatEachCrewWroteInEachField() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            String lost;
            try (var alone = TestServer.train(dir, "train-1")) {
                lost = alone.put("/v1/records/c/1", "{\"status\":\"fixed\",\"severity\":5}")
                        .tag();
            }
            Thread.sleep(2); // Only the wall clock can rank two writes that know nothing of each other.
            depot.put("/v1/records/c/1", "{\"status\":\"open\",\"severity\":1}").expect(200);
            deliver("train-1", lost, depot);
            for (String fields : List.of("[\"other\"]", "[\"status\",\"severity\"]", "[\"severity\",\"_id\"]")) {
                define(depot, fields);
                String dangerous = "\"selector\":{\"status\":\"open\",\"severity\":5}";
                String any = "\"conflicts\":\"any\",";
                assertEquals(List.of(), ids(depot, dangerous));
                assertEquals(List.of("1"), ids(depot, any + dangerous));
                assertEquals(List.of(), ids(depot, any + "\"selector\":{\"$nor\":[{\"severity\":5}]}"));
                assertEquals(List.of("1"), ids(depot, any + "\"selector\":{\"severity\":{\"$not\":{\"$lt\":5}}}"));
                assertEquals(List.of("1"), ids(depot, any + "\"selector\":{\"status\":{\"$regex\":\"^fix\"}}"));
                assertEquals(List.of(), ids(depot, any + "\"selector\":{\"severity\":{\"$gt\":1,\"$lt\":5}}"));
                assertEquals(
                        List.of("1"), ids(depot, any + "\"selector\":{\"$and\":[{\"severity\":1},{\"severity\":5}]}"));
            }
        }
    }

    @Test
    void theCollectionOfDefinitionsTakesNoOtherWrites() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            depot.call("PATCH", "/v1/records/tideline-indexes/junk", "{\"a\":1}")
                    .expect(400);
            depot.call("POST", "/v1/batch", "{\"op\":\"delete\",\"collection\":\"tideline-indexes\",\"id\":\"c/i\"}")
                    .expect(400);
        }
    }

    private String writeAlone(String train, String reading, boolean thenDelete) throws Exception {
        try (var alone = TestServer.train(dir, train)) {
            String tag =
                    alone.call("PATCH", "/v1/records/c/1?merge=latest", reading).tag();
            return thenDelete ? alone.call("DELETE", "/v1/records/c/1", "").tag() : tag;
        }
    }

    private void deliver(String train, String tag, TestServer depot) throws Exception {
        try (var _ = TestServer.train(dir, train, depot.listenAddress())) {
            depot.get("/v1/status?timeout=60s&wait_for=" + tag).expect(200);
        }
    }

    private static void define(TestServer server, String fields) throws Exception {
        server.put("/v1/indexes/c/i", "{\"fields\":" + fields + "}").expect(200);
        eventually("it is built", () -> server.get("/v1/indexes").text().contains("ready"));
    }

    private static List<String> ids(TestServer server, String members) throws Exception {
        JsonNode page = post(server, TestServer.JSON.readTree("{\"collection\":\"c\"," + members + "}"));
        return page.get("records").findValuesAsText("id");
    }

    private void compareAlone(String name) throws Exception {
        try (var alone = TestServer.train(dir, name)) {
            compare(alone);
        }
    }

    private static long tick(String tag) {
        return Long.parseLong(tag.replaceAll(".*:", ""));
    }

    private static void damage(Path folder) throws Exception {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file :
                    files.filter(each -> each.toString().endsWith(".segment")).toList()) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[bytes.length / 3] ^= 1;
                Files.write(file, bytes);
            }
        }
    }

    private String write(TestServer server, int lines) throws Exception {
        JsonNode saved = server.call("POST", "/v1/batch", random.batch(lines))
                .expect(200)
                .json();
        return saved.get("tags").get(lines - 1).asText();
    }

    private void writeToBoth(TestServer one, TestServer other) throws Exception {
        String first = write(one, 60);
        String second = write(other, 60);
        one.get("/v1/status?timeout=60s&wait_for=" + second).expect(200);
        other.get("/v1/status?timeout=60s&wait_for=" + first).expect(200);
        other.get("/v1/status?timeout=60s&wait_for=current").expect(200);
    }

    /** The first answers come while the indexes are still behind, or being built. */
    private void compare(TestServer server) throws Exception {
        for (int i = 0; i < 40; i++) {
            RandomQueries.Query query = random.query();
            assertEquals(ask(server, query, true), ask(server, query, false), "seed " + seed + ": " + query);
            if (i == 10) {
                eventually(
                        "all are built", () -> !server.get("/v1/indexes").text().contains("building"));
            }
        }
        List<String> exported = new ArrayList<>();
        for (String line : server.get("/v1/export").text().lines().toList()) {
            JsonNode record = TestServer.JSON.readTree(line);
            if (!record.get("conflicts").isEmpty()) {
                exported.add(record.get("id").asText());
            }
        }
        assertEquals(exported, conflicts(server), "seed " + seed);
    }

    /** The count, and up to four pages. No index serves an {@code $or}, or a sort that starts with another field. */
    private List<String> ask(TestServer server, RandomQueries.Query query, boolean byScan) throws Exception {
        String sort = (byScan ? "{\"none\":\"asc\"}," : "") + query.sort();
        var json = (ObjectNode) TestServer.JSON.readTree("{\"collection\":\"c\",\"selector\":%s,\"sort\":[%s]}"
                .formatted(
                        byScan ? "{\"$or\":[" + query.selector() + "]}" : query.selector(), sort.replaceAll(",$", "")));
        json.put("conflicts", query.anyConflict() ? "any" : null);
        List<String> found = new ArrayList<>(List.of(
                post(server, json.deepCopy().put("count", true)).get("count").asText()));
        json.put("limit", query.limit());
        for (int pages = 0; pages < 4 && !json.path("bookmark").isNull(); pages++) {
            JsonNode page = post(server, json);
            assertTrue(!byScan || page.get("index").isNull());
            answeredByIndex += page.get("index").isNull() ? 0 : 1;
            found.add(page.get("records").findValuesAsText("id").toString());
            json.set("bookmark", page.get("bookmark"));
        }
        return found;
    }

    private static JsonNode post(TestServer server, JsonNode query) throws Exception {
        return server.call("POST", "/v1/query", query.toString()).expect(200).json();
    }

    private static List<String> conflicts(TestServer server) throws Exception {
        List<String> ids = new ArrayList<>();
        for (String after = ""; after != null; ) {
            JsonNode page = server.get("/v1/conflicts?limit=7&after=" + after).json();
            ids.addAll(page.get("records").findValuesAsText("id"));
            after = page.get("next").textValue();
        }
        return ids;
    }
}
