package tideline.server.api.feeds;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.Config;
import tideline.server.TestServer;
import tideline.sync.model.Role;

@Timeout(120)
class ChangeFeedsTest {
    @TempDir
    Path dir;

    @Test
    void eachWriteIsReadableByTheTimeItIsAnnounced() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1");
                var train = TestServer.train(dir, "train-1", depot.listenAddress());
                var feed = new Subscriber(train, "?collection=c&wait_for=current", "")) {
            assertEquals("ready", feed.next().name());
            for (int i = 0; i < 20; i++) {
                depot.put("/v1/records/other/" + i, "{}");
                String tag = depot.put("/v1/records/c/" + i, "{\"n\":1}").tag();
                assertEquals(tag, feed.next().data().get("tag").asText());
                assertEquals(tag, train.get("/v1/records/c/" + i).tag());
            }
        }
    }

    @Test
    void resumesFromAnIdInTheUrlUnlessTheHeaderHasOne() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1");
                var feed = new Subscriber(depot, "", "")) {
            String start = feed.next().id();
            String first = depot.put("/v1/records/c/1", "{}").tag();
            String second = depot.put("/v1/records/c/2", "{}").tag();
            try (var reopened = new Subscriber(depot, "?from=" + start, "");
                    var reconnected =
                            new Subscriber(depot, "?from=" + start, feed.next().id())) {
                reopened.next();
                reconnected.next();
                assertEquals(first, reopened.next().data().get("tag").asText());
                assertEquals(second, reconnected.next().data().get("tag").asText());
            }
        }
    }

    @Test
    void resumesInTheMiddleOfABatchAfterARestart() throws Exception {
        String cursor;
        try (var depot = TestServer.depot(dir, "depot-1")) {
            depot.call("POST", "/v1/batch", """
                    {"op":"put","collection":"c","id":"1","body":{}}
                    {"op":"patch","collection":"c","id":"2","body":{"gone":null},"merge":"latest"}
                    """).expect(200);
            try (var feed = new Subscriber(depot, "?from=oldest", "")) {
                feed.next();
                cursor = feed.next().id();
            }
        }
        try (var depot = TestServer.depot(dir, "depot-1");
                var feed = new Subscriber(depot, "", cursor)) {
            assertEquals("ready", feed.next().name());
            JsonNode change = feed.next().data();
            assertEquals("2", change.get("id").asText());
            assertEquals("{\"gone\":null}", change.get("body").toString());
        }
    }

    @Test
    void aPatchThatSetsANullIsToldFromOneThatRemovesAField() throws Exception {
        String patch =
                "{\"op\":\"patch\",\"collection\":\"c\",\"id\":\"1\",\"body\":{\"a\":null,\"b\":null},\"nulls\":%s}";
        try (var depot = TestServer.depot(dir, "depot-1");
                var train = TestServer.train(dir, "train-1", depot.listenAddress());
                var feed = new Subscriber(train, "?wait_for=current&timeout=60s", "")) {
            depot.put("/v1/records/c/1", "{\"a\":1,\"b\":2}").expect(200);
            for (String wrong : List.of("[\"c\"]", "\"a\"", "[1]", "[null]")) {
                depot.call("POST", "/v1/batch", patch.formatted(wrong)).expect(400);
            }
            depot.call("POST", "/v1/batch", patch.formatted("[\"a\"]")).expect(200);

            assertEquals("ready", feed.next().name());
            assertFalse(feed.next().data().has("nulls"));
            assertEquals("[\"a\"]", feed.next().data().get("nulls").toString());
            assertEquals(
                    "{\"a\":null}",
                    train.get("/v1/records/c/1").json().get("body").toString());
        }
    }

    @Test
    void theFeedResetsWhenTheCursorIsFromAnotherDisk() throws Exception {
        try (var one = TestServer.depot(dir, "depot-1");
                var other = TestServer.depot(dir, "depot-2");
                var first = new Subscriber(one, "", "");
                var second = new Subscriber(other, "", first.next().id())) {
            assertEquals("another-disk", second.next().data().get("reason").asText());
            String tag = other.put("/v1/records/c/1", "{}").tag();
            assertEquals(tag, second.next().data().get("tag").asText());
        }
    }

    /** A machine that is reverted with its memory has no start at which its log is short, and nor has this one. */
    @Test
    void theFeedResetsWhenOtherWritesHaveTakenTheCursorsPlaceWithinOneRun() throws Exception {
        String cursor;
        try (var before = TestServer.depot(dir.resolve("before"), "depot-1")) {
            before.put("/v1/records/c/lost", "{}").expect(200);
            cursor = cursorOf(before);
        }
        try (var reverted = TestServer.depot(dir.resolve("after"), "depot-1")) {
            reverted.put("/v1/records/c/1", "{}").expect(200);
            reverted.put("/v1/records/c/2", "{}").expect(200);
        }
        Files.copy(dir.resolve("before/depot-1/runs"), dir.resolve("after/depot-1/runs"), REPLACE_EXISTING);

        try (var reverted = TestServer.depot(dir.resolve("after"), "depot-1");
                var feed = new Subscriber(reverted, "", cursor)) {
            assertEquals("reset", feed.next().name());
        }
    }

    @Test
    void resumesFromTheIdOfAnEarlierRelease() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            // Before any write there is nothing to take a fingerprint of.
            String run = cursorOf(depot).split("-")[0];
            depot.put("/v1/records/c/1", "{}").expect(200);
            String second = depot.put("/v1/records/c/2", "{}").tag();
            try (var feed = new Subscriber(depot, "", run + "-1-0")) {
                assertEquals("ready", feed.next().name());
                assertEquals(second, feed.next().data().get("tag").asText());
            }
        }
    }

    @Test
    void theFeedResetsWhenTheLogWasCutOrASnapshotPassedItBy() throws Exception {
        Config usual = TestServer.config(dir, "depot-1", Role.DEPOT, Config.Security.LOOPBACK_ONLY);
        var forgetful = new Config(
                usual.replica(),
                usual.data(),
                usual.http(),
                usual.listen(),
                Duration.ofSeconds(1),
                1 << 30,
                usual.security());
        try (var depot = new TestServer(forgetful)) {
            String depotCursor = cursorOf(depot);
            String trainCursor;
            try (var train = TestServer.train(dir, "train-1", depot.listenAddress())) {
                trainCursor = cursorOf(train);
            }
            try (var witness = TestServer.train(dir, "train-2", depot.listenAddress())) {
                witness.put("/v1/records/c/1?wait_for=peer&timeout=60s", "{}").expect(200);
            }
            eventually(
                    "the log is cut",
                    () -> !depot.get("/v1/clocks").json().get("oldest").isEmpty());

            try (var feed = new Subscriber(depot, "", depotCursor)) {
                assertEquals("truncated", feed.nextReset());
            }
            try (var train = TestServer.train(dir, "train-1", depot.listenAddress());
                    var feed = new Subscriber(train, "", trainCursor)) {
                assertEquals("snapshot", feed.nextReset());
                train.get("/v1/records/c/1").expect(200);
            }
        }
    }

    @Test
    void subscribersThatStopReadingHoldUpNoOtherAndMissNothing() throws Exception {
        String line = "{\"op\":\"put\",\"collection\":\"c\",\"id\":\"1\",\"body\":{\"a\":\"%s\"}}\n"
                .formatted("x".repeat(100_000));
        List<Subscriber> stalled = new ArrayList<>();
        try (var depot = TestServer.depot(dir, "depot-1")) {
            depot.call("POST", "/v1/batch", line.repeat(120)).expect(200);
            for (int i = 0; i < 10; i++) {
                stalled.add(new Subscriber(depot, "?from=oldest", ""));
                stalled.getLast().next();
                stalled.getLast().next();
            }
            try (var healthy = new Subscriber(depot, "?from=oldest", "")) {
                healthy.next();
                healthy.expectTicks(1, 120);
            }
            stalled.getFirst().expectTicks(2, 120);
            stalled.forEach(Subscriber::close);
        }
    }

    @Test
    void aRestoredDiskHonoursOnlyThePositionsThatItStillHad() throws Exception {
        Path file = dir.resolve("runs");
        FeedEpochs.begin(file, 1, 0);
        FeedEpochs.begin(file, 2, 70);
        FeedEpochs afterGrowingAgain = FeedEpochs.begin(file, 3, 200);

        assertTrue(afterGrowingAgain.stillHolds(1, 70));
        assertFalse(afterGrowingAgain.stillHolds(1, 71));
        assertTrue(afterGrowingAgain.stillHolds(2, 200));
        assertFalse(afterGrowingAgain.stillHolds(4, 1));
    }

    private static String cursorOf(TestServer server) throws Exception {
        try (var feed = new Subscriber(server, "?wait_for=current&timeout=60s", "")) {
            return feed.next().id();
        }
    }

    private record Event(String name, String id, JsonNode data) {}

    private static final class Subscriber implements AutoCloseable {
        private final Stream<String> stream;
        private final Iterator<String> lines;

        Subscriber(TestServer server, String query, String lastEventId) throws Exception {
            var request =
                    HttpRequest.newBuilder(server.uri("/v1/changes" + query)).header("Last-Event-ID", lastEventId);
            stream = TestServer.HTTP
                    .send(request.build(), BodyHandlers.ofLines())
                    .body();
            lines = stream.iterator();
        }

        Event next() throws Exception {
            Map<String, String> fields = new HashMap<>();
            while (!fields.containsKey("data")) {
                String[] field = lines.next().split(": ", 2);
                fields.put(field[0], field[field.length - 1]);
            }
            return new Event(fields.get("event"), fields.get("id"), TestServer.JSON.readTree(fields.get("data")));
        }

        void expectTicks(int first, int last) throws Exception {
            for (int tick = first; tick <= last; tick++) {
                assertTrue(next().data().get("tag").asText().endsWith(":" + tick));
            }
        }

        String nextReset() throws Exception {
            assertEquals("ready", next().name());
            return next().data().get("reason").asText();
        }

        @Override
        public void close() {
            stream.close();
        }
    }
}
