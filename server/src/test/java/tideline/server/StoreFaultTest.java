package tideline.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.StringWriter;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.base.disk.FileTrees;
import tideline.clock.Clock;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Blocks;
import tideline.server.disk.Quarantine;
import tideline.server.offline.UnplacedWrites;
import tideline.store.api.View;
import tideline.store.rocks.TableRemains;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;
import tideline.sync.model.SyncTuning;

/** A train in a tunnel, whose log no longer has its old records, meets a bad block of its store. */
class StoreFaultTest {
    private static final String NOBODY = "127.0.0.1:1";
    private static final int RECORDS = 2_000;

    @TempDir
    Path dir;

    @Test
    void onlyTheCallsThatNeedTheBlockFailAndThePortStaysOpenWhileTheStoreIsReplaced() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            fill(depot);
            RecoveryFromDamageTest.spoil(RecoveryFromDamageTest.largestTable(file("store")), 1);

            try (var train = train(NOBODY)) {
                train.put("/v1/records/work/1", "{}").expect(200);
                String bad = firstUnreadable(train);
                eventually(
                        "it is noted",
                        () -> train.get("/v1/status")
                                .json()
                                .at("/scrub/store_damaged")
                                .asBoolean());
                train.call("DELETE", bad, "").expect(503);
                Thread.sleep(1_500);

                assertEquals(
                        "offline", train.get("/v1/records/notes/0").expect(200).header("Tideline-State"));
                train.call("DELETE", "/v1/records/work/1", "").expect(200);
                assertFalse(Files.exists(file("salvage")));
            }

            try (var train = train(depot.listenAddress())) {
                URI port = URI.create("http://" + train.httpAddress());
                String bad = firstUnreadable(train);
                eventually("the record is back", () -> {
                    new Socket(port.getHost(), port.getPort()).close();
                    return statusOf(train, bad) == 200;
                });
                assertEquals(port, URI.create("http://" + train.httpAddress()));
                eventually("the delete has arrived", () -> statusOf(train, "/v1/records/work/1") == 404);
            }
        }
    }

    @Test
    void damageThatHasBeenFoundIsStillKnownAfterARestartUnlessItHasGone() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            fill(depot);
        }
        Path table = RecoveryFromDamageTest.largestTable(file("store"));
        byte[] sound = Files.readAllBytes(table);
        RecoveryFromDamageTest.spoil(table, 1);
        try (var train = train(NOBODY)) {
            firstUnreadable(train);
            Path mark = file("store/suspect-" + table.getFileName().toString().replace(".sst", ""));
            eventually("it is marked", () -> Files.exists(mark));
        }
        for (boolean isDamaged : List.of(true, false)) {
            try (var train = train(NOBODY)) {
                assertEquals(
                        isDamaged,
                        train.get("/v1/status")
                                .json()
                                .at("/scrub/store_damaged")
                                .asBoolean());
            }
            Files.write(table, sound);
        }
    }

    @Test
    void damageThatOnlyTheLastFlushOfAStopHasMetIsRemembered() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            fill(depot);
        }
        try (var train = train(NOBODY)) {
            try (var table = new RandomAccessFile(
                    RecoveryFromDamageTest.largestTable(file("store")).toFile(), "rw")) {
                table.seek(100);
                table.writeLong(-1);
            }
            train.put("/v1/records/notes/0?merge=latest", "{}").expect(200);
        }
        assertTrue(FileTrees.children(file("store")).stream()
                .anyMatch(file -> file.getFileName().toString().startsWith("suspect-")));
    }

    @Test
    void aBadBlockWhereTheIndexesAreDefinedPreventsNoStart() throws Exception {
        try (var train = train(NOBODY)) {
            train.put("/v1/indexes/assets/by-n", "{\"fields\":[\"n\"]}").expect(200);
            write(train, "work-orders", "");
        }
        try (var table = new RandomAccessFile(
                RecoveryFromDamageTest.largestTable(file("store")).toFile(), "rw")) {
            table.seek(100);
            table.writeLong(-1);
        }
        try (var train = train(NOBODY)) {
            assertNotEquals(200, statusOf(train, "/v1/indexes?allow_partial=true"));
            eventually(
                    "the log has refilled it",
                    () -> statusOf(train, "/v1/records/work-orders/0?allow_partial=true") == 200);
        }
    }

    @Test
    void whatOnlyAStoreThatWasSetAsideHasIsPrintedButForItsBadBlocks() throws Exception {
        String photo = "{\"photo\":\"" + "x".repeat(700_000) + "\"}";
        try (var train = train(NOBODY)) {
            write(train, "notes", "");
            train.put("/v1/records/photos/1", photo).expect(200);
        }
        FileTrees.delete(file("log"));
        FileTrees.delete(file("outbox"));
        Files.writeString(file("store/CURRENT"), "MANIFEST-999999\n");
        try (var table = new RandomAccessFile(
                RecoveryFromDamageTest.largestTable(file("store")).toFile(), "rw")) {
            for (int third = 1; third < 3; third++) {
                table.seek(third * table.length() / 3);
                table.writeLong(-1);
            }
        }
        try (var depot = TestServer.depot(dir, "depot")) {
            try (var train = train(depot.listenAddress())) {
                train.put("/v1/records/work/1?wait_for=peer&timeout=60s", "{}").expect(200);
            }
            var lines = new StringWriter();
            try (DataFolder folder = DataFolder.open(file(""), "train")) {
                assertFalse(folder.quarantine().clearIfSpent());
                long count = UnplacedWrites.print(folder, lines);
                assertTrue(count > RECORDS - 300 && count < RECORDS, count + " lines");
            }
            importOnTheTrain(lines, depot);
            assertEquals(
                    700_000,
                    depot.get("/v1/records/photos/1")
                            .json()
                            .at("/body/photo")
                            .asText()
                            .length());
        }
    }

    @Test
    void aTableThatAKillLeftBehindIsNoDamageEvenBesideANewLog() throws Exception {
        try (var train = train(NOBODY)) {
            write(train, "notes", "");
        }
        Files.copy(RecoveryFromDamageTest.largestTable(file("store")), file("store/000999.sst"));
        FileTrees.delete(file("log"));
        FileTrees.delete(file("outbox"));

        try (var train = train(NOBODY)) {
            train.get("/v1/records/notes/0?allow_partial=true").expect(200);
            assertFalse(Files.exists(file("salvage")));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 400, 2_000})
    void theEndOfATableIsRestoredFromItsCopy(int bytesFromEnd) throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            fill(depot);
        }
        Path table = RecoveryFromDamageTest.largestTable(file("store"));
        byte[] sound = Files.readAllBytes(table);
        byte[] spoilt = sound.clone();
        Arrays.fill(spoilt, sound.length - bytesFromEnd, sound.length, (byte) 0);
        Files.write(table, bytesFromEnd == 400 ? Arrays.copyOf(sound, sound.length - bytesFromEnd) : spoilt);

        try (var train = train(NOBODY)) {
            train.get("/v1/records/notes/0").expect(200);
            train.get("/v1/records/notes").expect(200);
            assertFalse(
                    train.get("/v1/status").json().at("/scrub/store_damaged").asBoolean());
        }
    }

    @Test
    void rowsThatWereLostWithTheEndOfATableAreNoticedAtOnce() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            fill(depot);
        }
        Path table = RecoveryFromDamageTest.largestTable(file("store"));
        int endBytes = (int) Files.size(file("store/ends/" + table.getFileName() + ".end"));
        byte[] spoilt = Files.readAllBytes(table);
        Arrays.fill(spoilt, spoilt.length - endBytes - 100, spoilt.length, (byte) 0);
        Files.write(table, spoilt);

        for (int start = 0; start < 2; start++) {
            try (var train = train(NOBODY)) {
                assertTrue(train.get("/v1/status")
                        .json()
                        .at("/scrub/store_damaged")
                        .asBoolean());
                train.get("/v1/records/notes/0").expect(200);
            }
        }
    }

    @Test
    void aTableThatCannotEvenBeOpenedCostsOnlyItsOwnRecords() throws Exception {
        assertStartsAround(path -> {
            try (var table = new RandomAccessFile(path.toFile(), "rw")) {
                table.seek(table.length() - 80);
                table.write(new byte[80]);
            }
        });
    }

    @Test
    void anUnopenableTableCostsNoScanOrQueryOfTheCollectionJustBeforeIt() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            fill(depot);
        }
        try (var train = train(NOBODY)) {
            train.put("/v1/records/assets/1", "{}").expect(200);
        }
        FileTrees.delete(file("store/ends"));
        try (var table = new RandomAccessFile(
                RecoveryFromDamageTest.largestTable(file("store")).toFile(), "rw")) {
            table.seek(table.length() - 80);
            table.write(new byte[80]);
        }
        try (var train = train(NOBODY)) {
            assertEquals(
                    1,
                    train.get("/v1/records/assets")
                            .expect(200)
                            .json()
                            .get("records")
                            .size());
            String count = "{\"collection\":\"assets\",\"count\":true}";
            assertEquals(
                    1,
                    train.call("POST", "/v1/query", count)
                            .expect(200)
                            .json()
                            .get("count")
                            .asInt());
            train.get("/v1/records/notes").expect(503);
            assertFalse(Files.exists(file("salvage")));
        }
    }

    @Test
    void whileAStoreIsRefilledEveryWriteIsTakenAndNoneLeavesItsRecordsOldValuesStanding() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            fill(depot);
            try (var train = train(NOBODY)) {
                train.call("DELETE", "/v1/records/notes/2", "").expect(200);
            }
            FileTrees.copy(file("store"), dir.resolve("flushed"));
            try (var train = train(NOBODY)) {
                train.put("/v1/records/work/only-logged", "{\"old\":1}").expect(200);
            }
            FileTrees.delete(file("store"));
            Files.move(dir.resolve("flushed"), file("store"));
            Quarantine.condemn(file("store"));

            for (int start = 0; start < 2; start++) {
                try (var train = train(NOBODY)) {
                    train.call("DELETE", "/v1/records/notes/1" + start, "").expect(200);
                    for (String record : List.of("work/only-logged", "work/new", "notes/2", "notes/4")) {
                        train.put("/v1/records/" + record, "{\"n\":" + start + "}")
                                .expect(200);
                    }
                    train.put("/v1/records/notes/3?merge=latest", "{\"n\":1}").expect(200);
                    train.put("/v1/records/notes/5?allow_partial=true", "{\"n\":1}")
                            .expect(200);
                }
            }
            try (var train = train(depot.listenAddress())) {
                train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
                train.get("/v1/records/notes/10").expect(404);
                train.get("/v1/records/notes/11").expect(404);
                for (String record :
                        List.of("work/only-logged", "work/new", "notes/2", "notes/3", "notes/4", "notes/5")) {
                    assertOnly("{\"n\":1}", train, record);
                }
            }
        }
    }

    @Test
    void aDeleteDuringARefillHoldsThoughTheOldStoreCannotBeOpened() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            fill(depot);
            Files.writeString(file("store/CURRENT"), "MANIFEST-999999\n");
            assertDeleteHolds("/v1/records/notes/1", depot);
        }
    }

    @Test
    void aDeleteDuringARefillHoldsThoughTheUnopenableStoreHasLostABlockOfRows() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            fill(depot);
            RecoveryFromDamageTest.spoil(RecoveryFromDamageTest.largestTable(file("store")), 1);
            Files.writeString(file("store/CURRENT"), "MANIFEST-999999\n");
            try (var train = train(NOBODY)) {
                String deletes = IntStream.range(1, RECORDS)
                        .mapToObj("{\"op\":\"delete\",\"collection\":\"notes\",\"id\":\"%d\"}\n"::formatted)
                        .collect(joining());
                train.call("POST", "/v1/batch", deletes).expect(200);
            }
            try (var train = train(depot.listenAddress())) {
                var left = train.get("/v1/records/notes?wait_for=current&timeout=60s")
                        .expect(200);
                assertEquals(List.of("0"), left.json().findValuesAsText("id"));
            }
        }
    }

    @Test
    void aDeleteDuringARefillHoldsThoughNoLabelSaysHowMuchOfTheLogTheOldStoreHad() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            fill(depot);
            try (var train = train(NOBODY)) {
                train.put("/v1/records/work/only-logged", "{}").expect(200);
            }
            for (Path table : TableRemains.tablesIn(file("store"))) {
                Files.write(table, new byte[(int) Files.size(table)]);
            }
            Files.writeString(file("store/CURRENT"), "MANIFEST-999999\n");
            assertDeleteHolds("/v1/records/work/only-logged", depot);
        }
    }

    @ParameterizedTest
    @CsvSource({"20, true", "3600, true", "3600, false"})
    void aLatestWriteOutranksWhatTheOldStoreHadFromAClockThatIsAhead(int seconds, boolean canBeOpened)
            throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            fill(depot);
        }
        long ahead = Stamps.next(0, System.currentTimeMillis() + seconds * 1_000L);
        try (var train = train(NOBODY)) {
            var write =
                    new Write(new Tag(7, 1), ahead, Op.PUT, Merge.LATEST, new Key("work", "1"), List.of(), List.of());
            train.storage().lineage().add(new Clock(7, "wrong", List.of()));
            train.storage()
                    .store()
                    .apply(Blocks.encode(List.of(write), train.storage().lineage()));
        }
        // That write went round the log, so only a start puts it in the shown map.
        train(NOBODY).close();
        Quarantine.condemn(file("store"));
        if (!canBeOpened) {
            Files.writeString(file("store/CURRENT"), "MANIFEST-999999\n");
        }
        try (var train = train(NOBODY)) {
            train.put("/v1/records/work/1?merge=latest", "{}").expect(200);
        }
        try (var depot = TestServer.depot(dir, "depot");
                var train = train(depot.listenAddress())) {
            train.call("POST", "/v1/accept-loss?force=true", "").expect(200);
            try (View view = train.storage().store().view()) {
                assertTrue(view.find(new Key("work", "1")).highestStamp() > ahead);
            }
        }
    }

    @Test
    void aTrainThatHasRefilledItsStoreAnswersThoughNoDepotCanVouchForIt() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            try (var peerDepot = new TestServer(TestServer.config(
                    dir, "fellow", Role.DEPOT, Config.Security.LOOPBACK_ONLY, depot.listenAddress()))) {
                peerDepot.get("/v1/status?wait_for=current&timeout=60s").expect(200);
                fill(depot);
            }
            eventually(
                    "the depot is offline",
                    () -> depot.get("/v1/status").header("Tideline-State").equals("offline"));
            RecoveryFromDamageTest.spoil(RecoveryFromDamageTest.largestTable(file("store")), 1);

            try (var train = train(depot.listenAddress())) {
                String bad = firstUnreadable(train);
                eventually("the record is back", () -> statusOf(train, bad) == 200);
                assertEquals(
                        "offline",
                        train.get("/v1/records/notes/none").expect(404).header("Tideline-State"));
            }
        }
    }

    @Test
    void aStoreThatIsAheadOfItsLogIsAwaitedAndKept() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            fill(depot);
            Files.createDirectory(dir.resolve("older"));
            for (Path part : FileTrees.children(file("log"))) {
                Files.copy(part, dir.resolve("older").resolve(part.getFileName()));
            }
            try (var train = train(NOBODY)) {
                write(train, "work", "");
            }
            FileTrees.delete(file("log"));
            FileTrees.delete(file("outbox"));
            Files.move(dir.resolve("older"), file("log"));
            Files.writeString(file("store/CURRENT"), "MANIFEST-999999\n");

            try (var train = train(depot.listenAddress())) {
                eventually(
                        "it has its depot's", () -> statusOf(train, "/v1/records/notes/0?allow_partial=true") == 200);
                Thread.sleep(2_000);
                train.get("/v1/records/work/0").expect(503);
                assertEquals(
                        RECORDS,
                        train.get("/v1/status").json().get("unsent_writes").asInt());
                train.call("POST", "/v1/accept-loss", "").expect(409);
                train.call("POST", "/v1/accept-loss?force=true", "").expect(200);
            }
            try (DataFolder folder = DataFolder.open(file(""), "train")) {
                assertEquals(RECORDS, UnplacedWrites.print(folder, new StringWriter()));
            }
        }
    }

    @Test
    void aConnectionOutlivesTheReplacementOfTheStore() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            fill(depot);
            RecoveryFromDamageTest.spoil(RecoveryFromDamageTest.largestTable(file("store")), 1);
            try (var train = train(depot.listenAddress());
                    var idle = new Socket("127.0.0.1", train.httpAddress().port());
                    var slow = new Socket("127.0.0.1", train.httpAddress().port())) {
                String head = "PUT /v1/records/work/1 HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n";
                slow.getOutputStream().write((head + "{").getBytes(UTF_8));
                String bad = firstUnreadable(train);
                eventually("the store is given up", () -> Quarantine.isCondemned(file("store")));
                Thread.sleep(4_000);
                idle.getOutputStream().write((head + "{}").getBytes(UTF_8));
                slow.getOutputStream().write('}');

                for (Socket client : List.of(slow, idle)) {
                    assertEquals(
                            "HTTP/1.1 200", new String(client.getInputStream().readNBytes(12), UTF_8));
                }
                eventually("the record is back", () -> train.get(bad).status() == 200);
            }
        }
    }

    @Test
    void whatIsPrintedFromAStoreHasItsRemovalsAndNulls() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            for (String id : List.of("put", "removed")) {
                depot.put("/v1/records/c/" + id, "{\"a\":0,\"b\":0}").expect(200);
            }
            try (var train = train(depot.listenAddress())) {
                train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
            }
            try (var train = train(NOBODY)) {
                train.put("/v1/records/c/put", "{\"a\":1}").expect(200);
                train.call("PATCH", "/v1/records/c/removed", "{\"b\":null}").expect(200);
                train.put("/v1/records/c/null", "{\"a\":null}").expect(200);
            }
            FileTrees.delete(file("log"));
            FileTrees.delete(file("outbox"));
            Files.delete(file("store/CURRENT"));
            try (var train = train(depot.listenAddress())) {
                eventually("it has its depot's", () -> statusOf(train, "/v1/records/c/put?allow_partial=true") == 200);
            }
            var lines = new StringWriter();
            try (DataFolder folder = DataFolder.open(file(""), "train")) {
                UnplacedWrites.print(folder, lines);
            }
            importOnTheTrain(lines, depot);

            for (var body : Map.of("put", "{\"a\":1}", "removed", "{\"a\":0}", "null", "{\"a\":null}")
                    .entrySet()) {
                assertEquals(
                        body.getValue(),
                        depot.get("/v1/records/c/" + body.getKey())
                                .json()
                                .get("body")
                                .toString());
            }
        }
    }

    @Test
    void whatIsPrintedFromAStoreLeavesAloneTheFieldsThatItsWritesDidNotTouch() throws Exception {
        String photo = "{\"photo\":\"" + "x".repeat(700_000) + "\"}";
        List<String> ids = List.of("patched", "large", "put", "deleted");
        try (var depot = TestServer.depot(dir, "depot")) {
            for (String id : ids) {
                depot.call("PATCH", "/v1/records/c/" + id, "{\"a\":0}").expect(200);
                depot.call("PATCH", "/v1/records/c/" + id, "{\"b\":0,\"c\":0}").expect(200);
            }
            depot.call("PATCH", "/v1/records/c/large", photo).expect(200);
            depot.put("/v1/records/c/gone", "{\"a\":0}").expect(200);
            try (var train = train(depot.listenAddress())) {
                train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
            }
            try (var train = train(NOBODY)) {
                train.call("PATCH", "/v1/records/c/patched", "{\"a\":1}").expect(200);
                train.call("PATCH", "/v1/records/c/large", "{\"a\":1,\"photo\":null,\"plan\":" + photo + "}")
                        .expect(200);
                train.put("/v1/records/c/put", "{\"a\":1}").expect(200);
                train.call("DELETE", "/v1/records/c/deleted", "").expect(200);
                train.call("DELETE", "/v1/records/c/gone", "").expect(200);
            }
            String last = "";
            for (String id : ids) {
                last = depot.call("PATCH", "/v1/records/c/" + id, "{\"b\":2,\"d\":2}")
                        .tag();
            }
            FileTrees.delete(file("log"));
            FileTrees.delete(file("outbox"));
            Files.delete(file("store/CURRENT"));
            try (var train = train(depot.listenAddress())) {
                train.get("/v1/records/c/put?allow_partial=true&timeout=60s&wait_for=" + last)
                        .expect(200);
            }
            var lines = new StringWriter();
            try (DataFolder folder = DataFolder.open(file(""), "train")) {
                UnplacedWrites.print(folder, lines);
            }
            importOnTheTrain(lines, depot);

            depot.call("PATCH", "/v1/records/c/large", "{\"plan\":null}").expect(200);
            List<String> bodies = new ArrayList<>();
            for (String id : ids) {
                bodies.add(depot.get("/v1/records/c/" + id).json().path("body").toString());
            }
            String patched = "{\"a\":1,\"b\":2,\"c\":0,\"d\":2}";
            assertEquals(List.of(patched, patched, "{\"a\":1,\"b\":2,\"d\":2}", "{\"b\":2,\"d\":2}"), bodies);
            depot.get("/v1/records/c/gone").expect(404);
        }
    }

    /** As the runbook says. Returns once the depot shows the copies. */
    private void importOnTheTrain(StringWriter lines, TestServer depot) throws Exception {
        depot.call("POST", "/v1/batch", lines.toString()).expect(409);
        try (var train = train(depot.listenAddress())) {
            train.call("POST", "/v1/accept-loss?force=true", "").expect(200);
            train.call("POST", "/v1/batch", lines.toString()).expect(200);
            String later = train.put("/v1/records/work/later", "{}").tag();
            depot.get("/v1/records/work/later?timeout=60s&wait_for=" + later).expect(200);
        }
    }

    private void assertDeleteHolds(String record, TestServer depot) throws Exception {
        try (var train = train(NOBODY)) {
            train.call("DELETE", record, "").expect(200);
            train.put("/v1/records/work/new", "{}").expect(200);
        }
        try (var train = train(depot.listenAddress())) {
            train.get(record + "?wait_for=current&timeout=60s").expect(404);
            train.get("/v1/records/work/new").expect(200);
            train.get("/v1/records/notes/0").expect(200);
        }
    }

    private static void assertOnly(String body, TestServer replica, String record) throws Exception {
        var json = replica.get("/v1/records/" + record).expect(200).json();
        assertEquals(body + "{}", json.get("body").toString() + json.get("conflicts"), record);
    }

    private interface Damage {
        void to(Path table) throws IOException;
    }

    private void assertStartsAround(Damage damage) throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            fill(depot);
            try (var train = train(NOBODY)) {
                train.put("/v1/records/work/1", "{}").expect(200);
            }
            FileTrees.delete(file("store/ends"));
            damage.to(RecoveryFromDamageTest.largestTable(file("store")));

            try (var train = train(NOBODY)) {
                assertEquals(
                        "offline", train.get("/v1/records/work/1").expect(200).header("Tideline-State"));
                assertTrue(train.get("/v1/status")
                        .json()
                        .at("/scrub/store_damaged")
                        .asBoolean());
                train.get("/v1/records/notes/0").expect(503);
                train.get("/v1/records/notes").expect(503);
                train.put("/v1/records/work/2", "{}").expect(200);
            }
            try (var train = train(depot.listenAddress())) {
                eventually("it is refilled", () -> statusOf(train, "/v1/records/notes/0") == 200);
                eventually("nothing is lost", () -> statusOf(depot, "/v1/records/work/2") == 200);
            }
        }
    }

    private void fill(TestServer depot) throws Exception {
        try (var train = train(depot.listenAddress())) {
            write(train, "notes", "?wait_for=peer&timeout=60s");
            train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
            eventually("the log is cut", () -> !Files.exists(file("log/000000000001.log")));
        }
    }

    private static void write(TestServer replica, String collection, String query) throws Exception {
        var random = new Random(1);
        String lines = IntStream.range(0, RECORDS)
                .mapToObj(id -> "{\"op\":\"put\",\"collection\":\"%s\",\"id\":\"%d\",\"body\":{\"n\":\"%x%x\"}}\n"
                        .formatted(collection, id, random.nextLong(), random.nextLong()))
                .collect(joining());
        replica.call("POST", "/v1/batch" + query, lines).expect(200);
    }

    private static String firstUnreadable(TestServer replica) throws Exception {
        for (int id = 0; id < RECORDS; id += 20) {
            if (statusOf(replica, "/v1/records/notes/" + id) == 503) {
                return "/v1/records/notes/" + id;
            }
        }
        throw new AssertionError("no read met the damage");
    }

    /** A connection that was idle when the replica started again has been closed. */
    private static int statusOf(TestServer replica, String path) throws Exception {
        try {
            return replica.get(path).status();
        } catch (IOException _) {
            return 0;
        }
    }

    /** It keeps no log that it need not, and does not scrub. */
    private TestServer train(String depot) throws StartupException {
        ReplicaSettings settings = new ReplicaSettings("train", Role.TRAIN, null, List.of(depot), null)
                .withTuning(SyncTuning.DEFAULT.withScrubRate(0));
        return new TestServer(new Config(
                settings,
                file(""),
                TestServer.ANY_PORT,
                null,
                Duration.ofMillis(10),
                1L << 30,
                Config.Security.LOOPBACK_ONLY));
    }

    private Path file(String name) {
        return dir.resolve("train").resolve(name);
    }

    /** A low stamp might lose to what the record holds, and the highest would hide every later write to it. */
    @Test
    void whileSomeStampIsFarAheadNoneIsGuessedForARecordThatCannotBeRead() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            fill(depot);
        }
        RecoveryFromDamageTest.spoil(RecoveryFromDamageTest.largestTable(file("store")), 1);
        try (var train = train(NOBODY)) {
            String bad = firstUnreadable(train) + "?merge=latest";
            train.put(bad, "{}").expect(200);

            long ahead = Stamps.next(0, System.currentTimeMillis() + 3_600_000);
            var write =
                    new Write(new Tag(7, 1), ahead, Op.PUT, Merge.LATEST, new Key("work", "1"), List.of(), List.of());
            train.storage().lineage().add(new Clock(7, "wrong", List.of()));
            train.storage()
                    .store()
                    .apply(Blocks.encode(List.of(write), train.storage().lineage()));

            train.put(bad, "{}").expect(503);
            train.put("/v1/records/work/2?merge=latest", "{}").expect(200);
        }
    }
}
