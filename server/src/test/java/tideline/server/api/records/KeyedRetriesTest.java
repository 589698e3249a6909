package tideline.server.api.records;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.log.outbox.Parcel;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Blocks;
import tideline.server.TestServer;
import tideline.server.TestServer.Answer;
import tideline.server.backup.BackupReader;
import tideline.server.offline.Restore;
import tideline.sync.commit.IdempotencyRecord;
import tideline.sync.commit.IdempotencyRecordFile;
import tideline.sync.commit.IdempotencyRecordFrames;

/** A retry gets the tags of its first attempt, whatever has become of its spelling or of the replica. */
class KeyedRetriesTest {
    private static final String PATH = "/v1/records/c/1";
    private static final String DISK_ID = "Tideline-Disk-Id";
    private static final String NO_DEPOT = "127.0.0.1:1";
    private static final String BODY = "{\"b\":{\"y\":1,\"x\":[2,3]},\"a\":4}";
    private static final String RESPELLED = "{ \"a\": 4,\n \"b\": { \"x\": [2, 3], \"y\": 1 } }";
    private static final Clock OLD_CLOCK = new Clock(Clock.idFor("train-1", 77), "train-1", List.of());

    @TempDir
    private Path dir;

    @Test
    void inAnotherOrderAndSpacing() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            String first = put(depot, BODY).tag();
            String later = depot.put(PATH, "{}").tag();

            assertEquals(first, put(depot, RESPELLED).tag());
            assertEquals(later, depot.get(PATH).tag());
        }
    }

    @Test
    void afterAnUpgradeFromIdempotencyRecordsThatHashedTheSpelling() throws Exception {
        String first;
        List<Tag> tags;
        try (var depot = TestServer.depot(dir, "depot-1")) {
            first = depot.put(PATH, BODY).tag();
            tags = depot.storage().store().applied().heads();
        }
        var fields = List.of(Field.of("b", "{\"y\":1,\"x\":[2,3]}"), Field.of("a", "4"));
        var edit = new Edit(Op.PUT, Merge.KEEP, new Key("c", "1"), fields, List.of());
        leave(
                "depot-1",
                IdempotencyRecord.of(RequestIdentity.bySpelling(RequestIdentity.hashOfKey("k"), List.of(edit)), tags));

        try (var depot = TestServer.depot(dir, "depot-1")) {
            assertEquals(first, put(depot, BODY).tag());
            assertEquals(first, put(depot, RESPELLED).tag());
            assertNotEquals(first, put(depot, BODY.replace('4', '5')).tag());
        }
    }

    @Test
    void aRestoringTrainSavesARequestThatAKillCutOffAfterItsIdempotencyRecord() throws Exception {
        leaveTrainWithAnIdempotencyRecordForAnUnloggedWrite();

        try (var train = TestServer.train(dir, "train-1", NO_DEPOT)) {
            assertEquals("restoring", putAsNew(train).expect(200).header("Tideline-State"));
        }
    }

    @Test
    void butNotOnACopyOfItsFolderWhoseOriginalMayHaveSavedIt(@TempDir Path other) throws Exception {
        leaveTrainWithAnIdempotencyRecordForAnUnloggedWrite();
        FileTrees.copy(dir.resolve("train-1"), other.resolve("train-1"));

        try (var train = TestServer.train(other, "train-1", NO_DEPOT)) {
            assertFalse(namesADisk(put(train, "{}").expect(503)));
        }
    }

    @Test
    void anEmptyDiskRefusesAnUploadsUnknownKeyBeforeItAsksForTheBytes() throws Exception {
        try (var train = TestServer.train(dir, "train-1", NO_DEPOT);
                var client = new Socket(
                        train.httpAddress().host(), train.httpAddress().port())) {
            String head = "PUT " + PATH + "/files/photo HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: k\r\n"
                    + "Content-Length: 9\r\nExpect: 100-continue\r\n\r\n";
            client.getOutputStream().write(head.getBytes(US_ASCII));
            assertEquals("HTTP/1.1 503", new String(client.getInputStream().readNBytes(12), US_ASCII));
        }
    }

    /** Its refusal must say how far the keys reach once the client can read it. */
    @Test
    void butTakesTheWholeBodyFirstFromAClientThatDoesNotWait() throws Exception {
        try (var train = TestServer.train(dir, "train-1", NO_DEPOT);
                var client = new Socket(
                        train.httpAddress().host(), train.httpAddress().port())) {
            String head = "PUT " + PATH + "/files/photo HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: k\r\n"
                    + "Content-Length: 2\r\n\r\n";
            client.getOutputStream().write((head + "a").getBytes(US_ASCII));
            Path files = dir.resolve("train-1/files");
            TestServer.eventually(
                    "it is being stored", () -> !FileTrees.children(files).isEmpty());
            client.getOutputStream().write('b');
            assertEquals("HTTP/1.1 503", new String(client.getInputStream().readNBytes(12), US_ASCII));
        }
    }

    @Test
    void anEmptyDiskSavesAnUnknownKeyOnlyIfTheRequestNamesIt(@TempDir Path other) throws Exception {
        String oldDisk;
        try (var train = TestServer.train(dir, "train-1", NO_DEPOT)) {
            oldDisk = put(train, "{}").expect(503).header(DISK_ID);
            putNaming(train, PATH, oldDisk).expect(200);
        }
        long startNanos = System.nanoTime();
        try (var train = TestServer.train(other, "train-1", NO_DEPOT)) {
            Answer refusal = put(train, "{}").expect(503);
            putNaming(train, PATH, oldDisk).expect(503);
            putNaming(train, PATH + "?allow_partial=true", oldDisk).expect(503);

            assertTrue(train.storage().store().applied().isEmpty());
            long keptMillis = Long.parseLong(refusal.header("Tideline-Keys-Kept-Millis"));
            assertTrue(keptMillis <= TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        }
    }

    @Test
    void orAllowsPartialAnswersOrHasNoKey() throws Exception {
        try (var train = TestServer.train(dir, "train-1", NO_DEPOT)) {
            train.call("PUT", PATH + "?allow_partial=true", "{}", "Idempotency-Key", "k")
                    .expect(200);
            train.put(PATH, "{}").expect(200);
        }
    }

    @Test
    void aNewFleetRefusesNoKey() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1");
                var train = TestServer.train(dir, "train-1", depot.listenAddress())) {
            train.get(PATH + "?timeout=60s&wait_for=current").expect(404);

            put(train, BODY).expect(200);
            put(depot, BODY).expect(200);
        }
    }

    @Test
    void afterARestoreWithNoPeerInReach(@TempDir Path other) throws Exception {
        String first;
        try (var depot = TestServer.depot(dir, "depot-1")) {
            first = put(depot, BODY).tag();
            try (var backup = depot.uri("/v1/backup").toURL().openStream()) {
                Restore.run(new BackupReader(backup, _ -> {}), other.resolve("depot-1"), "depot-1");
            }
        }
        try (var restored = TestServer.depot(other, "depot-1")) {
            assertEquals(first, put(restored, BODY).tag());
        }
    }

    @Test
    void onAnEmptyDisk(@TempDir Path other) throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            String first;
            try (var train = TestServer.train(dir, "train-1", depot.listenAddress())) {
                train.get(PATH + "?timeout=60s&wait_for=current").expect(404);
                first = put(train, BODY).tag();
                depot.get(PATH + "?timeout=60s&wait_for=" + first).expect(200);
                TestServer.eventually(
                        "the depot keeps the receipt",
                        () -> dir.resolve("depot-1/log/receipts-of-train-1.copies")
                                        .toFile()
                                        .length()
                                > 0);
            }
            String deleted = depot.call("DELETE", PATH, "").tag();
            try (var train = TestServer.train(other, "train-1", depot.listenAddress())) {
                train.get(PATH + "?timeout=60s&wait_for=current").expect(404);
                TestServer.eventually("the key is back", () -> put(train, BODY).status() != 503);
                assertEquals(first, put(train, BODY).tag());
                train.get(PATH + "?wait_for=" + deleted).expect(404);
            }
        }
    }

    @Test
    void aRetryWaitsWhileItsWriteIsParkedUnderAnUnknownClock() throws Exception {
        try (var train = trainWithAStrandedPut()) {
            assertFalse(namesADisk(put(train, "{}").expect(503)));
        }
    }

    @Test
    void aRefusalVouchesForNothingIfAPeerHasGivenItsKeyBack() throws Exception {
        TestServer.train(dir, "train-1", NO_DEPOT).close();
        IdempotencyRecord idempotencyRecord = idempotencyRecordFor(new Tag(77, 1));
        byte[] copy = new ByteWriter()
                .sized(idempotencyRecord.toBytes())
                .signedLong(0)
                .toBytes();
        new FileDisk(dir.resolve("train-1/log"))
                .replace(
                        IdempotencyRecordFile.RETURNED,
                        IdempotencyRecordFrames.framed(List.of(new IdempotencyRecordFrames.Frame(copy))));

        try (var train = TestServer.train(dir, "train-1", NO_DEPOT)) {
            assertEquals("0", put(train, "{}").expect(503).header("Tideline-Keys-Kept-Millis"));
        }
    }

    @Test
    void afterItsWriteHasBeenReissuedUnderAnotherTag() throws Exception {
        try (var train = trainWithAStrandedPut()) {
            train.call("POST", "/v1/accept-loss?force=true", "").expect(200);
            TestServer.eventually("the copy is shown", () -> train.get(PATH).status() == 200);
            String copy = train.get(PATH).tag();
            train.call("DELETE", PATH, "").expect(200);

            assertEquals(copy, put(train, "{}").tag());
            train.get(PATH).expect(404);
        }
    }

    private TestServer trainWithAStrandedPut() throws Exception {
        var tag = new Tag(OLD_CLOCK.id(), 2);
        var write = new Write(tag, 1, Op.PUT, Merge.KEEP, new Key("c", "1"), List.of(), List.of());
        var oldDisk = new Lineage();
        oldDisk.add(OLD_CLOCK);
        try (var train = TestServer.train(dir, "train-1", NO_DEPOT)) {
            train.storage().outbox().keep(List.of(Parcel.of(ClockMap.EMPTY, Blocks.encode(List.of(write), oldDisk))));
        }
        IdempotencyRecordFile.restore(new FileDisk(dir.resolve("train-1/log")), List.of(idempotencyRecordFor(tag)));
        return TestServer.train(dir, "train-1");
    }

    /** For a put of an empty record. */
    private static IdempotencyRecord idempotencyRecordFor(Tag tag) {
        var edit = new Edit(Op.PUT, Merge.KEEP, new Key("c", "1"), List.of(), List.of());
        return IdempotencyRecord.of(
                RequestIdentity.byMeaning(RequestIdentity.hashOfKey("k"), List.of(edit)), List.of(tag));
    }

    private void leaveTrainWithAnIdempotencyRecordForAnUnloggedWrite() throws Exception {
        Tag last;
        try (var train = TestServer.train(dir, "train-1", NO_DEPOT)) {
            train.put("/v1/records/c/other", "{}").expect(200);
            last = train.storage().store().applied().heads().getFirst();
        }
        leave("train-1", idempotencyRecordFor(new Tag(last.clock(), last.tick() + 1)));
    }

    private void leave(String replica, IdempotencyRecord idempotencyRecord) {
        new FileDisk(dir.resolve(replica).resolve("log"))
                .replace(
                        "receipts",
                        IdempotencyRecordFrames.framed(
                                List.of(IdempotencyRecordFrames.Frame.of(List.of(idempotencyRecord)))));
    }

    private static boolean namesADisk(Answer answer) {
        return answer.raw().headers().firstValue(DISK_ID).isPresent();
    }

    private static Answer putAsNew(TestServer replica) throws Exception {
        return putNaming(replica, PATH, put(replica, "{}").expect(503).header(DISK_ID));
    }

    private static Answer putNaming(TestServer replica, String path, String disk) throws Exception {
        return replica.call("PUT", path, "{}", "Idempotency-Key", "k", DISK_ID, disk);
    }

    private static Answer put(TestServer replica, String body) throws Exception {
        return replica.call("PUT", PATH, body, "Idempotency-Key", "k");
    }
}
