package tideline.server.api.records;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.clock.Tag;
import tideline.server.TestServer;
import tideline.server.TestServer.Answer;
import tideline.sync.commit.IdempotencyRecord;
import tideline.sync.commit.IdempotencyRecordFile;
import tideline.testkit.MemoryDisk;

class DeliveriesTest {
    private static final String NO_DEPOT = "127.0.0.1:1";

    @TempDir
    private Path dir;

    @Test
    void aWriteAndItsFileAreOnADepotOnlyOnceTheyHaveLeftTheTrain() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            try (var train = TestServer.train(dir, "train-1", depot.listenAddress())) {
                train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
                eventually(
                        "files are taken",
                        () -> train.put("/v1/records/c/0/files/f", "").status() == 200);
            }
            String question;
            try (var train = TestServer.train(dir, "train-1", NO_DEPOT)) {
                String before = checkpointOf(train);
                JsonNode saved = train.put("/v1/records/c/1/files/f", "a photo")
                        .expect(200)
                        .json();
                question = "{'tags':[%s],'files':[%s],'checkpoint':'%s'}"
                        .formatted(saved.get("tag"), saved.get("file"), checkpointOf(train));

                assertEquals("false [true, false, true, true, false] [true, false]", summary(ask(train, question)));
                assertEquals("true [false, false, true, false, false] [false, false]", summary(ask(depot, question)));
                assertFalse(ask(train, "{'tags':[%s],'checkpoint':'%s'}".formatted(saved.get("tag"), before))
                        .at("/tags/0/in_checkpoint")
                        .asBoolean(true));
            }
            try (var train = TestServer.train(dir, "train-1", depot.listenAddress());
                    var other = TestServer.train(dir, "train-2", depot.listenAddress())) {
                for (var replica : List.of(train, depot)) {
                    eventually(
                            "delivered",
                            () -> summary(ask(replica, question))
                                    .equals("false [true, true, true, true, false] [true, true]"));
                }
                eventually(
                        "known to another train",
                        () -> summary(ask(other, question))
                                .equals("false [true, true, true, true, false] [false, true]"));
            }
        }
    }

    @Test
    void aMarkedKeyIsSavedOnlyByTheDiskThatGaveTheMarkAlsoAfterARestart(@TempDir Path emptyDisk) throws Exception {
        String mark;
        String tag;
        try (var depot = TestServer.depot(dir, "depot-1")) {
            try (var train = TestServer.train(dir, "train-1", depot.listenAddress())) {
                train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
                put(train, "earlier", ask(train, "{}").get("mark").asText()).expect(200);
                mark = ask(train, "{}").get("mark").asText();
                tag = put(train, "saved", mark).tag();
            }
            assertEquals("{'fate':'unknown'}", fateOf(depot, "saved", mark));
            put(depot, "saved", mark).expect(503);
        }
        try (var wiped = TestServer.train(emptyDisk, "train-1", NO_DEPOT)) {
            assertEquals("{'fate':'unknown'}", fateOf(wiped, "saved", mark));
            put(wiped, "saved", mark).expect(503);
            put(wiped, "new", ask(wiped, "{}").get("mark").asText()).expect(200);
        }
        try (var train = TestServer.train(dir, "train-1", NO_DEPOT)) {
            assertEquals("{'fate':'saved','tags':['" + tag + "']}", fateOf(train, "saved", mark));
            assertEquals(tag, put(train, "saved", mark).tag());
            assertEquals("{'fate':'unsaved'}", fateOf(train, "never came", mark));
            put(train, "never came", mark).expect(200);
        }
    }

    @Test
    void aRemovalWaitsUntilTheWriteThatItNamesIsShownOrGivenUp() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            depot.get("/v1/status?wait_for=current&timeout=60s").expect(200);
            String shown = depot.put("/v1/records/c/1", "{}").tag();
            String lost = shown.replaceFirst("[0-9]+$", "999999");
            String late = "train-9:00000000000000ff:1";
            JsonNode fates = ask(depot, "{'tags':['%s','%s','%s']}".formatted(shown, lost, late));
            assertEquals(List.of("true", "false", "false"), fates.findValuesAsText("shown"));
            assertEquals(List.of("false", "true", "false"), fates.findValuesAsText("given_up"));

            String line =
                    "{'op':'delete','collection':'c','id':'1','if_shown':true,'replaces':['%s'],'replaces_in':{'f':{'%s':0}}}"
                            .replace('\'', '"');
            depot.call("POST", "/v1/batch", line.formatted(shown, late)).expect(503);
            depot.get("/v1/records/c/1").expect(200);
            depot.call("POST", "/v1/batch", line.formatted(shown, lost)).expect(200);
            depot.get("/v1/records/c/1").expect(404);
        }
    }

    @Test
    void aSyncOfAnotherScopeWaitsForItsCheckpointToo() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            try (var train = TestServer.train(dir, "train-1", depot.listenAddress())) {
                train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
            }
            try (var train = TestServer.train(dir, "train-1", NO_DEPOT)) {
                train.put("/v1/records/c/1", "{}").expect(200);
                String sync = "{\"scope\":[\"c\",\"d\"],\"checkpoint\":\"%s\"}".formatted(checkpointOf(train));
                depot.call("POST", "/v1/sync?timeout=100ms", sync).expect(503);
                assertTrue(
                        train.call("POST", "/v1/sync", sync).expect(200).text().startsWith("{\"reset\":true}"));
            }
        }
    }

    @Test
    void aMarkLapsesOnceItsIdempotencyRecordHasGivenWay() {
        var kept = new KeptIdempotencyRecords(new IdempotencyRecordFile(new MemoryDisk(), _ -> true), 0);
        String beforeAny = kept.newest();
        kept.add(keyed(1));
        assertTrue(kept.hasAllAfter(beforeAny));
        String mark = kept.newest();
        for (int tick = 2; !kept.knownUnder(keyed(1).key()).isEmpty(); tick++) {
            assertTrue(kept.hasAllAfter(mark));
            kept.add(keyed(tick));
        }

        assertFalse(kept.hasAllAfter(mark));
        assertFalse(kept.hasAllAfter(beforeAny));
    }

    @Test
    void aBadQuestionOrMarkIsRefused() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            for (String question : List.of(
                    "{'tags':['x']}",
                    "{'keys':[{'key':'k'}]}",
                    "{'keys':[{'key':'k','mark':'m'}]}",
                    "{'files':[{'$file':'sha256:00','root':'00','bytes':1}]}",
                    "{'checkpoint':'c'}",
                    "{'files':[" + "{},".repeat(32) + "{}]}")) {
                depot.call("POST", "/v1/deliveries", question.replace('\'', '"'))
                        .expect(400);
            }
            put(depot, "k", "m").expect(400);
            depot.get("/v1/records/c/1").expect(404);
        }
    }

    private static IdempotencyRecord keyed(int tick) {
        return IdempotencyRecord.of(RequestIdentity.hashOfKey("k" + tick), List.of(new Tag(1, tick)));
    }

    private static Answer put(TestServer replica, String key, String mark) throws Exception {
        return replica.call("PUT", "/v1/records/c/1", "{}", "Idempotency-Key", key, KeyMark.HEADER, mark);
    }

    private static JsonNode ask(TestServer replica, String question) throws Exception {
        return replica.call("POST", "/v1/deliveries", question.replace('\'', '"'))
                .expect(200)
                .json();
    }

    private static String fateOf(TestServer replica, String key, String mark) throws Exception {
        return ask(replica, "{'keys':[{'key':'%s','mark':'%s'}]}".formatted(key, mark))
                .at("/keys/0")
                .toString()
                .replace('"', '\'');
    }

    /** Whether it is behind; the tag's here, on_depot, in_checkpoint, shown and given_up; and the file's here and on_depot. */
    private static String summary(JsonNode answer) {
        return answer.get("behind") + " " + answer.at("/tags/0").valueStream().toList() + " "
                + answer.at("/files/0").valueStream().toList();
    }

    private static String checkpointOf(TestServer replica) throws Exception {
        String last = replica.call("POST", "/v1/sync", "{\"scope\":[\"c\"]}")
                .expect(200)
                .text()
                .lines()
                .toList()
                .getLast();
        return TestServer.JSON.readTree(last).get("checkpoint").asText();
    }
}
