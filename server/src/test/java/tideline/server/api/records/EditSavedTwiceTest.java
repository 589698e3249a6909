package tideline.server.api.records;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tideline.server.TestServer.eventually;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.log.LogRead;
import tideline.record.Write;
import tideline.server.TestServer;
import tideline.store.api.View;
import tideline.sync.commit.RecordProbe;
import tideline.sync.wire.ForkMessage.Finding;

class EditSavedTwiceTest {
    private static final List<String> IDS = List.of("deleted", "kept", "replaced");

    @Test
    void indexesAndReadsShowItOnceAndNotAfterEitherSaveWasReplaced(@TempDir Path dir) throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            depot.put("/v1/indexes/defects/km", "{\"fields\":[\"km\"]}").expect(200);
            try (var train = TestServer.train(dir, "train", depot.listenAddress())) {
                eventually(
                        "it takes receipts", () -> create(train, "other", "1").status() == 200);
            }
            String last;
            try (var train = TestServer.train(dir, "train", "127.0.0.1:1")) {
                for (String id : IDS) {
                    create(depot, "defects", id).expect(200);
                    create(train, "defects", id).expect(200);
                }
                assertEquals(IDS, found(train));
                depot.call("PATCH", "/v1/records/defects/replaced", "{\"km\":8}")
                        .expect(200);
                assertEquals(List.of("deleted", "kept"), found(depot));
                last = train.call("DELETE", "/v1/records/defects/deleted", "").tag();
            }
            try (var train = TestServer.train(dir, "train", depot.listenAddress())) {
                depot.get("/v1/status?timeout=60s&wait_for=" + last).expect(200);
                train.get("/v1/status?timeout=60s&wait_for="
                                + depot.put("/v1/records/other/2", "{}").tag())
                        .expect(200);
                for (TestServer replica : List.of(depot, train)) {
                    assertEquals(List.of("kept"), found(replica));
                    assertEquals(
                            0,
                            replica.get("/v1/records/defects/kept")
                                    .json()
                                    .path("conflicts")
                                    .size());
                    replica.get("/v1/records/defects/deleted").expect(404);
                }
            }
        }
    }

    @Test
    void aDeleteReachesItEvenIfAConcurrentLatestWriteHasHiddenTheFirstSave(@TempDir Path dir) throws Exception {
        String record = "/v1/records/defects/D1";
        try (var depot = TestServer.depot(dir, "depot")) {
            for (String name : List.of("first", "second")) {
                try (var train = TestServer.train(dir, name, depot.listenAddress())) {
                    eventually(
                            "it takes receipts",
                            () -> create(train, "other", name).status() == 200);
                }
            }
            for (String name : List.of("first", "second")) {
                depot.call("PATCH", record + "?merge=latest", "{\"km\":1}").expect(200);
                try (var train = TestServer.train(dir, name, "127.0.0.1:1")) {
                    create(train, "defects", "D1").expect(200);
                }
            }
            deliver(dir, "first", depot);
            depot.call("DELETE", record, "").expect(200);
            deliver(dir, "second", depot);
            depot.get(record).expect(404);
        }
    }

    @Test
    void aSaveThatHasBeenReplacedIsNoSignOfAFork(@TempDir Path dir) throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            create(depot, "defects", "D1").expect(200);
            depot.call("DELETE", "/v1/records/defects/D1", "").expect(200);
            var log = depot.storage().log();
            var nothing = new CausalContext(depot.storage().lineage(), ClockMap.EMPTY);
            var found =
                    (LogRead.Found) log.read(log.extent().start(), log.extent().end(), nothing, 1 << 20);
            List<Write> saved = found.blocks().stream()
                    .flatMap(block -> block.writes().stream())
                    .map(RecordProbe::withoutValues)
                    .toList();
            try (View view = depot.storage().store().view()) {
                assertEquals(List.of(Finding.SUPERSEDED, Finding.PRESENT), RecordProbe.findAll(saved, view, nothing));
            }
        }
    }

    private static void deliver(Path dir, String name, TestServer depot) throws Exception {
        try (var train = TestServer.train(dir, name, depot.listenAddress())) {
            String last = train.put("/v1/records/other/last", "{}").tag();
            depot.get("/v1/status?timeout=60s&wait_for=" + last).expect(200);
        }
    }

    private static TestServer.Answer create(TestServer replica, String collection, String id) throws Exception {
        String line = "{'op':'patch','collection':'%s','id':'%s','body':{'km':7},'if_none_match':'*'}";
        return replica.call(
                "POST",
                "/v1/batch?receipt=tablet:1",
                line.formatted(collection, id).replace('\'', '"'));
    }

    private static List<String> found(TestServer replica) throws Exception {
        String query = "{\"collection\":\"defects\",\"selector\":{\"km\":7}}";
        return replica.call("POST", "/v1/query", query).expect(200).json().findValuesAsText("id");
    }
}
