package tideline.server.api.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;
import static tideline.server.api.mirror.SyncFleet.HUB;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.log.Log;
import tideline.server.TestServer;
import tideline.sync.model.ReplicaSettings;

class SyncTest {
    private static final String TRAIN = "train-1";
    private static final Duration LONG_LOG = Duration.ofHours(6);
    private static final Duration SHORT_LOG = Duration.ofSeconds(1);

    @TempDir
    Path dir;

    private final SyncedCopy copy = new SyncedCopy("notes/a..m");
    private SyncFleet fleet;
    private TestServer depot;
    private TestServer train;

    private void start(Duration retention, String... others) throws Exception {
        fleet = new SyncFleet(dir, retention, ReplicaSettings.NEVER, others);
        depot = fleet.get(HUB);
        train = fleet.get(TRAIN);
        put(depot, "a", "b", "c", "z");
        fleet.converge();
        assertEquals(List.of("+a", "+b", "+c"), copy.syncExactly(depot));
    }

    @AfterEach
    void stop() throws Exception {
        fleet.close();
    }

    @Test
    void aCheckpointBringsOnlyTheMergedChangesAtAnotherReplicaAndAfterARestart() throws Exception {
        start(LONG_LOG, TRAIN);
        fleet.tunnel(TRAIN).enter();
        put(train, "a", "y");
        put(depot, "a");
        delete(depot, "b");
        fleet.converge();

        assertEquals(List.of("+a", "-b"), copy.syncExactly(train));
        assertEquals(1, copy.records().get("notes/a").get("conflicts").size());
        assertEquals(List.of(), copy.syncExactly(fleet.restart(HUB)));
    }

    @Test
    void aReplicaThatIsBehindTheCheckpointRefusesUntilItHasCaughtUp() throws Exception {
        start(LONG_LOG, TRAIN);
        fleet.tunnel(TRAIN).enter();
        put(train, "d");
        copy.syncExactly(train);

        assertEquals("1", copy.ask(depot, "100ms").expect(503).header("Retry-After"));
        fleet.tunnel(TRAIN).leave();
        assertEquals(List.of(), copy.syncExactly(depot));
    }

    @Test
    void aCheckpointWorksAtAReplicaThatGotTheChangesInASnapshot() throws Exception {
        start(SHORT_LOG, TRAIN, "train-2");
        fleet.tunnel(TRAIN).enter();
        put(depot, "d");
        delete(depot, "a");
        awaitEmptyLog(depot);
        var follower = copy.withScope("notes/a..m");
        try (var live = follower.openLive(train, false).body()) {
            Iterator<String> lines = live.iterator();
            fleet.converge();

            assertEquals(List.of("-a", "+d"), copy.syncExactly(train));
            assertEquals(List.of("-a", "+d"), nextChanges(follower, lines));
        }
    }

    @Test
    void aCheckpointOlderThanTheTombstonesIsReset() throws Exception {
        start(SHORT_LOG, TRAIN);
        delete(depot, "a");
        awaitEmptyLog(depot);
        depot.storage().store().reclaim(depot.storage().store().applied());

        assertEquals(List.of("reset", "+b", "+c"), copy.syncExactly(depot));
    }

    @Test
    void aCheckpointIsResetForOtherRangesButNotForTheSameOnesSpeltDifferently() throws Exception {
        start(LONG_LOG);

        assertEquals(List.of("reset", "+c", "+z"), copy.withScope("notes/c..z").syncExactly(depot));
        assertEquals(List.of(), copy.withScope("notes/d..m", "notes/a..f").syncExactly(depot));
    }

    @Test
    void aCheckpointWithWritesThatWereLostWithTheirDiskIsResetAtTheWriterAndThenAtItsDepot() throws Exception {
        start(LONG_LOG, TRAIN);
        fleet.tunnel(TRAIN).enter();
        put(train, "lost");
        copy.syncExactly(train);
        train = fleet.wipe(TRAIN);
        assertEquals("restoring", copy.ask(train, "100ms").expect(503).header("Tideline-State"));
        fleet.converge();

        assertEquals(
                List.of("reset", "+a", "+b", "+c"), copy.withScope("notes/a..m").syncExactly(train));
        copy.ask(depot, "100ms").expect(503);
        assertEquals(List.of("reset", "+a", "+b", "+c"), copy.syncExactly(depot));
    }

    @Test
    void aCheckpointWithTheUnsentWritesOfARetiredTrainIsResetEverywhere() throws Exception {
        start(LONG_LOG, TRAIN, "train-2");
        fleet.tunnel(TRAIN).enter();
        put(train, "lost");
        copy.syncExactly(train);
        eventually(
                "it is retired",
                () -> depot.call("DELETE", "/v1/fleet/" + TRAIN, "").status() == 200);

        assertEquals(List.of("reset", "+a", "+b", "+c"), copy.syncExactly(fleet.get("train-2")));
    }

    @Test
    void aCheckpointWithWritesWhoseLossWasAcceptedIsReset() throws Exception {
        start(LONG_LOG, TRAIN);
        fleet.tunnel(TRAIN).enter();
        put(depot, "lost");
        copy.syncExactly(depot);
        depot = fleet.wipe(HUB);
        copy.ask(depot, "100ms").expect(503);
        depot.call("POST", "/v1/accept-loss", "").expect(200);

        assertEquals(List.of("reset"), copy.syncExactly(depot));
    }

    @Test
    void andSoItIsAtATrainOfThatDepot() throws Exception {
        start(LONG_LOG, TRAIN);
        fleet.tunnel(TRAIN).enter();
        put(depot, "lost");
        copy.syncExactly(depot);
        depot = fleet.wipe(HUB);
        fleet.converge();

        assertEquals(List.of("reset", "+a", "+b", "+c"), copy.syncExactly(train));
    }

    /** N859 is open here, so this expects 503 where a reset is due. */
    @Test
    void butNotYetAtAnotherTrainIfATrainLostThem() throws Exception {
        start(LONG_LOG, TRAIN, "train-2");
        fleet.tunnel(TRAIN).enter();
        put(train, "lost");
        copy.syncExactly(train);
        train = fleet.wipe(TRAIN);
        fleet.converge();

        var answer = copy.ask(fleet.get("train-2"), "30s");

        assertEquals(503, answer.status(), "N859 no longer shows");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLiveSyncShowsEachBatchWholeAndItsCheckpointsCanBeResumed(boolean abbreviates) throws Exception {
        start(LONG_LOG);
        try (var live = copy.openLive(depot, abbreviates).body()) {
            Iterator<String> lines = live.iterator();
            for (int round = 0; round < 5; round++) {
                put(depot, "d", "e", "x");
                assertEquals(List.of("+d", "+e"), nextChanges(copy, lines));
                delete(depot, "d");
                assertEquals(List.of("-d"), nextChanges(copy, lines));
            }
        }
        assertEquals(List.of(), copy.syncExactly(depot));
    }

    @Test
    void aRecordTooLargeToShareStillReachesALiveSync() throws Exception {
        start(LONG_LOG);
        try (var live = copy.openLive(depot, true).body()) {
            Iterator<String> lines = live.iterator();
            for (int field = 0; field < 3; field++) {
                depot.call("PATCH", "/v1/records/notes/large", "{\"f" + field + "\":\"" + "x".repeat(900_000) + "\"}")
                        .expect(200);
                assertEquals(List.of("+large"), nextChanges(copy, lines));
            }
        }
        assertEquals(copy.shownBy(depot), copy.records());
    }

    @Test
    void aClientThatStopsReadingHoldsUpNoOtherAndCatchesUpLater() throws Exception {
        start(LONG_LOG);
        var slow = copy.withScope("notes/a..m");
        try (var stalled = slow.openLive(depot, true).body();
                var live = copy.openLive(depot, true).body()) {
            Iterator<String> lines = live.iterator();
            // More bytes than the sockets hold, and then more rounds than are kept.
            for (int round = 0; round < 120; round++) {
                depot.put("/v1/records/notes/d" + round, "{\"text\":\"" + "x".repeat(round < 40 ? 200_000 : 1) + "\"}")
                        .expect(200);
                assertEquals(List.of("+d" + round), nextChanges(copy, lines));
            }
            for (Iterator<String> late = stalled.iterator(); !slow.records().containsKey("notes/d119"); ) {
                slow.takeToCheckpoint(late);
            }
        }
        assertEquals(copy.shownBy(depot), slow.records());
    }

    @Test
    void aBadRequestIsRefusedWithItsReason() throws Exception {
        start(LONG_LOG);
        String text = copy.checkpoint();
        Map<String, String> reasons = Map.of(
                "{}",
                "give a scope",
                "{'scope':[]}",
                "give a scope",
                "{'scope':'notes'}",
                "give an array",
                "{'scope':['_users']}",
                "not a range",
                "{'scope':['notes'],'life':true}",
                "leave this out",
                "{'scope':['notes'],'live':'yes'}",
                "true or false",
                "{'scope':['notes'],'checkpoint':''}",
                "whole text",
                "{'scope':['notes'],'checkpoint':'" + text.substring(0, text.length() - 4) + "'}",
                "whole text",
                "{'scope':['notes'],'checkpoint':'" + text.substring(0, 4) + "AAAAAA" + text.substring(10) + "'}",
                "whole text");
        for (var bad : reasons.entrySet()) {
            String answer = depot.call("POST", "/v1/sync", bad.getKey().replace('\'', '"'))
                    .expect(400)
                    .text();
            assertTrue(answer.contains(bad.getValue()), answer);
        }
    }

    private static List<String> nextChanges(SyncedCopy follower, Iterator<String> lines) throws Exception {
        List<String> changes = new ArrayList<>();
        eventually("something changes", () -> changes.addAll(follower.takeToCheckpoint(lines)));
        return changes;
    }

    private static void awaitEmptyLog(TestServer replica) throws Exception {
        Log log = replica.storage().log();
        eventually(
                "the log is truncated",
                () -> log.extent().oldest().equals(log.extent().newest()));
    }

    private static void put(TestServer replica, String... ids) throws Exception {
        String line = "{\"op\":\"put\",\"collection\":\"notes\",\"id\":\"%s\",\"body\":{\"n\":%d}}\n";
        replica.call(
                        "POST",
                        "/v1/batch",
                        Stream.of(ids)
                                .map(id -> line.formatted(id, System.nanoTime()))
                                .collect(Collectors.joining()))
                .expect(200);
    }

    private static void delete(TestServer replica, String id) throws Exception {
        replica.call("DELETE", "/v1/records/notes/" + id, "").expect(200);
    }
}
