package tideline.server.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.TestServer;
import tideline.server.TestServer.Answer;

class ConditionalWritesTest {
    @TempDir
    private static Path dir;

    @AutoClose
    private static TestServer depot;

    @BeforeAll
    static void start() throws Exception {
        depot = TestServer.depot(dir, "depot-1");
    }

    @Test
    void anETagStillMatchesOnceAProxyHasAddedItsCoding() throws Exception {
        String path = "/v1/records/c/compressed";
        depot.put(path, "{\"n\":1}").expect(200);
        String altered = etag(path).replaceFirst("\"$", "-gzip\"");

        depot.call("GET", path, "", "If-None-Match", altered).expect(304);
        depot.call("PUT", path, "{\"n\":2}", "If-Match", altered).expect(200);
        depot.call("PUT", path, "{\"n\":3}", "If-Match", altered).expect(412);
    }

    @Test
    void aStaleETagSavesNothing() throws Exception {
        String path = "/v1/records/c/stale";
        depot.put(path, "{\"n\":1}").expect(200);
        String first = etag(path);
        depot.call("PUT", path, "{\"n\":2}", "If-Match", first).expect(200);
        String second = etag(path);

        for (String method : new String[] {"PUT", "PATCH", "DELETE"}) {
            depot.call(method, path, "{\"n\":3}", "If-Match", first).expect(412);
        }
        depot.call("PUT", path, "{}", "If-Match", "W/" + second).expect(412);
        assertEquals(second, etag(path));
        depot.call("DELETE", path, "", "If-Match", first, "If-Match", second).expect(200);
        depot.call("PUT", path, "{}", "If-Match", second).expect(412);
    }

    @Test
    void aStarAsksOnlyWhetherTheRecordExists() throws Exception {
        String path = "/v1/records/c/star";
        depot.call("PATCH", path, "{}", "If-Match", "*").expect(412);
        depot.call("PUT", path, "{}", "If-None-Match", "*").expect(200);
        depot.call("PUT", path, "{}", "If-None-Match", "*").expect(412);
        depot.call("DELETE", path, "", "If-Match", "*").expect(200);
        depot.call("PUT", path, "{}", "If-None-Match", "*").expect(200);
    }

    @Test
    void theETagChangesWhenTheTagDoesNot() throws Exception {
        String path = "/v1/records/c/contended";
        String tag;
        String before;
        String late;
        try (var train = TestServer.train(dir, "train-1", "127.0.0.1:1")) {
            late = train.put(path, "{\"a\":0}").tag();
            tag = depot.put(path, "{\"a\":1,\"b\":2}").tag();
            before = etag(path);
        }
        try (var train = TestServer.train(dir, "train-1", depot.listenAddress())) {
            Answer conflicted = depot.get(path + "?timeout=60s&wait_for=" + late);
            assertEquals(tag, conflicted.tag());
            assertNotEquals(before, conflicted.header("ETag"));
            assertEquals(
                    conflicted.header("ETag"),
                    train.get(path + "?allow_partial=true&timeout=60s&wait_for=" + tag)
                            .header("ETag"));
        }
    }

    @Test
    void aRequestThatComesAgainWithItsKeyIsSavedOnceAndDoesNotFailItsOwnCondition() throws Exception {
        String path = "/v1/records/c/resent";
        String[] headers = {"If-None-Match", "*", "Idempotency-Key", "k1"};
        String tag = depot.call("PUT", path, "{\"n\":1}", headers).tag();

        assertEquals(tag, depot.call("PUT", path, "{\"n\":1}", headers).tag());
        Answer another = depot.call("PUT", path, "{\"n\":2}", headers).expect(412);
        assertTrue(Long.parseLong(another.header("Tideline-Keys-Kept-Millis")) >= 0);
        depot.call("PUT", path, "{\"n\":1}", "If-None-Match", "*", "Idempotency-Key", "k2")
                .expect(412);
        assertEquals(tag, depot.get(path).tag());
    }

    @Test
    void anEmptyKeyIsNoKey() throws Exception {
        String path = "/v1/records/c/sloppy";
        for (int n : new int[] {1, 2, 1}) {
            depot.call("PUT", path, "{\"n\":" + n + "}", "Idempotency-Key", "").expect(200);
        }

        assertEquals(1, depot.get(path).json().at("/body/n").asInt());
    }

    @Test
    void aMissingETagIsNotTakenForNoCondition() throws Exception {
        String line = "{\"op\":\"delete\",\"collection\":\"c\",\"id\":\"listed\",\"if_match\":null}";

        depot.call("POST", "/v1/batch", line).expect(400);
    }

    @Test
    void eachLineOfABatchSeesThoseBeforeItAndOneFailureFailsThemAll() throws Exception {
        depot.put("/v1/records/c/old", "{}").expect(200);
        String unchanged = "\"if_match\":" + TestServer.JSON.writeValueAsString(etag("/v1/records/c/old"));
        String absent = "\"if_none_match\":\"*\"";

        Answer refusal =
                batch(line("put", "new", absent), line("put", "old", absent)).expect(412);
        assertTrue(refusal.text().contains("c/old"), refusal.text());
        batch(line("put", "new", absent), line("put", "new", absent)).expect(412);
        batch(line("patch", "old", unchanged), line("patch", "old", unchanged)).expect(412);
        depot.get("/v1/records/c/new").expect(404);

        batch(line("delete", "old", unchanged), line("put", "old", absent), line("put", "new", absent))
                .expect(200);
    }

    @Test
    void aConditionThatCannotBeCheckedIsNeverPassedOver() throws Exception {
        depot.call("PUT", "/v1/records/c/odd", "{}", "If-None-Match", "\"0a\"").expect(400);
        depot.call("PUT", "/v1/records/c/odd", "{}", "If-Match", "").expect(412);
        depot.call("POST", "/v1/batch", line("put", "odd", "\"merge\":\"keep\""), "If-Match", "*")
                .expect(400);
    }

    @Test
    void clientsThatRaceToIncrementLoseNothing() throws Exception {
        String path = "/v1/records/c/counter";
        depot.put(path, "{\"n\":0}").expect(200);
        Callable<Void> tenIncrements = () -> {
            for (int done = 0; done < 10; ) {
                Answer seen = depot.get(path);
                String next = "{\"n\":" + (seen.json().at("/body/n").asInt() + 1) + "}";
                done += depot.call("PUT", path, next, "If-Match", seen.header("ETag"))
                                        .status()
                                == 200
                        ? 1
                        : 0;
            }
            return null;
        };
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Void> client : threads.invokeAll(Collections.nCopies(6, tenIncrements))) {
                client.get();
            }
        }
        assertEquals(60, depot.get(path).json().at("/body/n").asInt());
    }

    private static String etag(String path) throws Exception {
        return depot.get(path).expect(200).header("ETag");
    }

    private static String line(String op, String id, String condition) {
        return "{\"op\":\"%s\",\"collection\":\"c\",\"id\":\"%s\",\"body\":{},%s}".formatted(op, id, condition);
    }

    private static Answer batch(String... lines) throws Exception {
        return depot.call("POST", "/v1/batch", String.join("\n", lines));
    }

    @Test
    void aKeyOutlivesARestart(@TempDir Path other) throws Exception {
        String path = "/v1/records/c/resent";
        String tag;
        try (var first = TestServer.depot(other, "restarted")) {
            tag = first.call("PUT", path, "{\"n\":1}", "Idempotency-Key", "k").tag();
        }
        try (var second = TestServer.depot(other, "restarted")) {
            String later = second.put(path, "{\"n\":5}").tag();

            assertEquals(
                    tag,
                    second.call("PUT", path, "{\"n\":1}", "Idempotency-Key", "k")
                            .tag());
            assertEquals(later, second.get(path).tag());
        }
    }

    @Test
    void aKeyOutlivesManyFullBatches(@TempDir Path other) throws Exception {
        String path = "/v1/records/c/resent";
        String batch = "{\"op\":\"delete\",\"collection\":\"c\",\"id\":\"gone\"}\n".repeat(10_000);
        try (var replica = TestServer.depot(other, "busy")) {
            String tag = replica.call("PUT", path, "{}", "Idempotency-Key", "k").tag();
            for (int i = 0; i < 60; i++) {
                replica.call("POST", "/v1/batch", batch, "Idempotency-Key", "batch-" + i)
                        .expect(200);
            }

            assertEquals(
                    tag, replica.call("PUT", path, "{}", "Idempotency-Key", "k").tag());
        }
    }

    @Test
    void aCopyThatIsRefusedBeforeItsEditsAreKnownVouchesForNothing() throws Exception {
        String path = "/v1/records/c/cut-short";
        depot.call("PUT", path, "{}", "Idempotency-Key", "seen").expect(200);

        Answer copy = depot.call("PUT", path, "{", "Idempotency-Key", "seen").expect(400);
        Answer fresh = depot.call("PUT", path, "{", "Idempotency-Key", "fresh").expect(400);

        assertEquals("0", copy.header("Tideline-Keys-Kept-Millis"));
        assertTrue(Long.parseLong(fresh.header("Tideline-Keys-Kept-Millis")) > 0);
    }

    @Test
    void aConditionOnAnIndexIsNotPassedOver() throws Exception {
        depot.call("PUT", "/v1/indexes/c/i", "{\"fields\":[\"a\"]}", "If-None-Match", "*")
                .expect(400);
        depot.call("DELETE", "/v1/indexes/c/i", "", "If-Match", "*").expect(400);
    }
}
