package tideline.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.log.Log;
import tideline.log.LogInspection;
import tideline.log.LogLimits;
import tideline.log.LogRead;
import tideline.log.SalvagedLog;
import tideline.log.outbox.Outbox;
import tideline.record.block.Block;
import tideline.server.Config.Security;
import tideline.server.disk.Quarantine;
import tideline.server.offline.UnplacedWrites;
import tideline.server.offline.Verification;
import tideline.store.StoreRemains;
import tideline.store.rocks.TableEnds;
import tideline.store.rocks.TableRemains;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;

/** Real files are spoilt, and nobody does anything about it but start the replica. */
class RecoveryFromDamageTest {
    private static final String NOBODY = "127.0.0.1:1";
    private static final long SECTOR_COPIES_BYTES = 2 * 4 * 4096;
    private static final String FIRST_SEGMENT = "log/000000000001.log";

    @TempDir
    Path dir;

    private final Random random = new Random(1);
    private int written;

    @Test
    void aDepotWhoseViewOfTheFleetCannotBeReadOrWrittenCarriesOn(@TempDir Path home) throws Exception {
        TestServer.depot(home, "depot-1").close();
        Path file = home.resolve("depot-1/log/fleet");
        Files.delete(file);
        Files.createDirectories(file.resolve("in the way"));

        try (var depot = TestServer.depot(home, "depot-1")) {
            Thread.sleep(1_000);
            depot.put("/v1/records/c/1", "{}").expect(200);
        }
    }

    /** A link to itself gives an error to every call that names the file, as a sector that does not answer would. */
    @ParameterizedTest
    @ValueSource(strings = {"log/memo", "store/CURRENT"})
    void anErrorThatPassesDuringAStartCostsATrainNothing(String name) throws Exception {
        String before;
        try (var depot = TestServer.depot(dir, "depot")) {
            before = sendSomeAndKeepSome(depot, 2, 1L << 30);
        }
        Path mark = Files.createFile(file("store/mark"));
        Path refused = file(name);
        Path sound = Files.move(refused, dir.resolve("sound"));
        Files.createSymbolicLink(refused, refused);
        try (var later = Executors.newSingleThreadScheduledExecutor()) {
            var passing = later.schedule(() -> Files.move(sound, refused, ATOMIC_MOVE), 3, TimeUnit.SECONDS);
            try (var train = train(NOBODY)) {
                passing.get();
                assertEquals(before, export(train));
                train.get("/v1/export").expect(200);
                assertTrue(Files.exists(mark), "the store was set aside");
                assertFalse(Files.exists(file("salvage")));
            }
        }
    }

    @Test
    void oneWrongByteInTheOnlyCopyIsRepaired() throws Exception {
        String before;
        try (var train = train(NOBODY)) {
            write(train, 10, "");
            before = export(train);
        }
        loseFlushes();
        spoil(file(FIRST_SEGMENT), 1);

        try (var train = train(NOBODY)) {
            assertEquals(before, export(train));
        }
        assertEquals(List.of(), problems());
    }

    @Test
    void aGapInTheLogIsFilledFromAPeerAndTheUnsentWritesAfterItSurvive() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            String before = sendSomeAndKeepSome(depot, 10, 1L << 30);
            loseFlushes();
            spoil(file(FIRST_SEGMENT), 50);
            assertRepairsTo(before, depot);
        }
    }

    @Test
    void unsentWritesBehindAGapThatOnlyTheOutboxAccountsForAreSent() throws Exception {
        try (var depot = TestServer.depot(dir, "depot");
                var peerDepot = new TestServer(config("fellow", Role.DEPOT, 1L << 30, depot.listenAddress()))) {
            String[] both = {depot.listenAddress(), peerDepot.listenAddress()};
            peerDepot.get("/v1/status?wait_for=current&timeout=60s").expect(200);
            try (var train = train(peerDepot.listenAddress())) {
                train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
            }
            try (var train = TestServer.train(dir, "train", both[1], both[0])) {
                write(depot, 10, "");
                eventually("the train has them", () -> export(depot).equals(export(train)));
            }

            try (var train = train(NOBODY)) {
                write(train, 1, "");
            }
            FileTrees.delete(file("store"));
            Files.delete(file("log/open-spans"));
            spoil(file(FIRST_SEGMENT), 50);

            try (var _ = TestServer.train(dir, "train", both)) {
                eventually(
                        "the unsent writes are placed",
                        () -> export(depot).lines().count() == written);
            }
        }
    }

    @Test
    void aLostLineageIsRepairedFromAPeer() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            String before = sendSomeAndKeepSome(depot, 40, 20_000);
            spoil(file("log/lineage"), 10);
            assertRepairsTo(before, depot);
        }
    }

    @Test
    void theUnsentWritesInASoundStoreOutliveTheWholeLog() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            String before = sendSomeAndKeepSome(depot, 2, 1L << 30);
            FileTrees.delete(file("log"));
            FileTrees.delete(file("outbox"));
            try (var _ = train(depot.listenAddress())) {
                eventually("the depot has the unsent writes", () -> before.equals(export(depot)));
            }
        }
    }

    @Test
    void aLostEndOfTheLogIsReportedAndMadeUpFor() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            String before = sendSomeAndKeepSome(depot, 2, 1L << 30);
            try (FileChannel segment = FileChannel.open(file(FIRST_SEGMENT), WRITE)) {
                segment.truncate(segment.size() - 100);
            }
            assertRepairsTo(before, depot);
        }
    }

    @Test
    void aKeyOutlivesTheLogThatItsWriteWasIn() throws Exception {
        String path = "/v1/records/notes/resent";
        try (var depot = TestServer.depot(dir, "depot")) {
            String tag;
            try (var train = train(depot.listenAddress())) {
                train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
                tag = train.call("PUT", path + "?wait_for=peer&timeout=60s", "{}", "Idempotency-Key", "k")
                        .tag();
            }
            sendSomeAndKeepSome(depot, 10, 1L << 30);
            loseFlushes();
            spoil(file(FIRST_SEGMENT), 50);

            try (var train = train(depot.listenAddress())) {
                train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
                assertEquals(
                        tag,
                        train.call("PUT", path, "{}", "Idempotency-Key", "k").tag());
            }
        }
    }

    /** The outbox is put back as a kill leaves it, before it has the last commit. */
    @Test
    void aRetryIsNotSavedAgainWhileItsUnansweredWriteWaitsInTheDamagedLog() throws Exception {
        String path = "/v1/records/notes/resent";
        try (var depot = TestServer.depot(dir, "depot")) {
            try (var train = train(depot.listenAddress())) {
                train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
                write(depot, 10, "");
                train.get(path + "?timeout=60s&wait_for="
                                + depot.put(path + "-not", "{}").tag())
                        .expect(404);
            }
            FileTrees.copy(file("outbox"), dir.resolve("outbox-before"));
            String tag;
            try (var train = train(NOBODY)) {
                tag = train.call("PUT", path, "{}", "Idempotency-Key", "k").tag();
            }
            loseFlushes();
            FileTrees.copy(dir.resolve("outbox-before"), file("outbox"));
            spoil(file(FIRST_SEGMENT), 50);

            try (var train = train(depot.listenAddress())) {
                eventually(
                        "the retry is answered",
                        () -> train.call("PUT", path, "{}", "Idempotency-Key", "k")
                                        .status()
                                != 503);
                assertEquals(
                        tag,
                        train.call("PUT", path, "{}", "Idempotency-Key", "k").tag());
                train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
                assertEquals(tag, train.get(path + "?wait_for=" + tag).tag());
            }
        }
    }

    /** Every read of a folder is refused, as one of a bad sector is. */
    @Test
    void aFileThatTheDiskWillNotReadPreventsNoStartButSeveralDo() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            String before = sendSomeAndKeepSome(depot, 2, 1L << 30);
            for (String name : List.of("log/lineage", FIRST_SEGMENT)) {
                Files.move(file(name), file(name + ".hidden"));
                Files.createDirectory(file(name));
            }
            assertThrows(StartupException.class, () -> train(NOBODY));
            assertFalse(Files.exists(file("salvage")));

            Files.delete(file("log/lineage"));
            Files.move(file("log/lineage.hidden"), file("log/lineage"));
            assertFalse(problems().isEmpty());
            try (var _ = train(depot.listenAddress())) {
                eventually("the depot has the unsent writes", () -> before.equals(export(depot)));
            }
            assertTrue(Files.exists(file("salvage/0001-" + FIRST_SEGMENT)));
        }
    }

    @Test
    void aDamagedMemoCostsOnlyARestoring() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            String before = sendSomeAndKeepSome(depot, 2, 1L << 30);
            spoil(file("log/memo"), 1);
            assertRepairsTo(before, depot);
        }
    }

    @Test
    void aStoreThatAReadFindsDamagedIsRebuiltFromAPeerAndKeepsItsUnsentWrites() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            String before = sendSomeAndKeepSome(depot, 40, 20_000);
            spoil(largestTable(file("store")), 1);
            assertRepairsTo(before, depot);
        }
    }

    @Test
    void aDepotWhoseLogIsDamagedSendsASnapshotInstead() throws Exception {
        String before;
        try (var depot = new TestServer(config("depot", Role.DEPOT, 200_000))) {
            write(depot, 30, "");
            before = export(depot);
        }
        spoil(FileTrees.children(dir.resolve("depot/log")).getFirst(), 50);

        try (var depot = new TestServer(config("depot", Role.DEPOT, 200_000));
                var train = train(depot.listenAddress())) {
            assertEquals(
                    before, train.get("/v1/export?wait_for=current&timeout=60s").text());
            assertEquals(
                    1, train.get("/v1/status").json().at("/received/snapshots").asInt());
        }
    }

    @Test
    void whatWasGivenUpOfAStoreIsNotPrintedAgainButLaterLossesAreAwaited() throws Exception {
        try (var train = train(NOBODY)) {
            write(train, 1, "");
        }
        FileTrees.delete(file("log"));
        FileTrees.delete(file("outbox"));
        Files.writeString(file("store/CURRENT"), "MANIFEST-999999\n");
        train(NOBODY).close();
        try (DataFolder folder = DataFolder.open(file(""), "train")) {
            assertEquals(40, UnplacedWrites.print(folder, new StringWriter()));
            folder.quarantine().logs().forEach(SalvagedLog::markPrinted);
            folder.quarantine().logs().forEach(SalvagedLog::abandon);

            ClockMap later = ClockMap.of(List.of(new Tag(7, 1)));
            folder.quarantine().awaitWrites(later);
            assertEquals(
                    List.of(later),
                    folder.quarantine().logs().stream()
                            .filter(log -> !log.wasGivenUp())
                            .map(SalvagedLog::known)
                            .toList());
            assertEquals(0, UnplacedWrites.print(folder, new StringWriter()));
        }
    }

    @Test
    void butALaterStoreIsPrintedWholeThoughALogThatWasGivenUpNamesItsWrites() throws Exception {
        try (var train = train(NOBODY)) {
            write(train, 1, "");
        }
        FileTrees.delete(file("log"));
        FileTrees.delete(file("outbox"));
        try (DataFolder folder = DataFolder.open(file(""), "train")) {
            folder.quarantine()
                    .awaitWrites(StoreRemains.byLabels(TableRemains.tablesIn(file("store")))
                            .writes());
            folder.quarantine().logs().forEach(SalvagedLog::markPrinted);
            folder.quarantine().logs().forEach(SalvagedLog::abandon);
        }
        try (var train = train(NOBODY)) {
            write(train, 1, "");
        }
        Files.writeString(file("store/CURRENT"), "MANIFEST-999999\n");
        train(NOBODY).close();

        assertEquals(80, printed().lines().count());
    }

    /** Every read of a folder is refused, as one of a bad sector is. */
    @Test
    void aPrintThatTheDiskHasCutShortSaysSo() throws Exception {
        try (var train = train(NOBODY)) {
            write(train, 11, "");
        }
        loseFlushes();
        spoil(file(FIRST_SEGMENT), 50);
        train(NOBODY).close();
        Path segment = file("salvage/0001-" + FIRST_SEGMENT);
        Path hidden = Files.move(segment, file("hidden"));
        Files.createDirectory(segment);

        assertThrows(UnplacedWrites.IncompleteException.class, this::printed);

        Files.delete(segment);
        Files.move(hidden, segment);
        assertFalse(printed().isEmpty());
    }

    @Test
    void aReadingThatIsPrintedDoesNotHideOneThatWasMadeSince() throws Exception {
        String asset = "/v1/records/assets/A1";
        try (var train = train(NOBODY)) {
            write(train, 11, "");
            train.put(asset + "?merge=latest", "{\"wear\":100,\"tilt\":1}").expect(200);
        }
        loseFlushes();
        spoil(file(FIRST_SEGMENT), 50);
        try (var train = train(NOBODY)) {
            train.call("PATCH", asset + "?merge=latest", "{\"wear\":900,\"heat\":5}")
                    .expect(200);
        }

        String printed = printed();
        try (var train = trainThatListsNoDepot()) {
            acceptLoss(train);
            train.call("POST", "/v1/batch", printed).expect(200);
            assertEquals(
                    "{\"heat\":5,\"tilt\":1,\"wear\":900}",
                    train.get(asset + "?allow_partial=true").json().get("body").toString());
        }
    }

    @Test
    void norDoesAWriteOfALogUndoALaterOneThatOnlyItsStoreHas() throws Exception {
        Path earlier = dir.resolve("earlier-log");
        try (var train = train(NOBODY)) {
            write(train, 11, "");
            train.put("/v1/records/c/changed", "{\"a\":1,\"b\":1}").expect(200);
            train.put("/v1/records/c/deleted", "{\"a\":1}").expect(200);
            train.call("DELETE", "/v1/records/c/made", "").expect(200);
        }
        Files.move(file("log"), earlier);
        Files.createDirectory(file("log"));
        for (Path each : FileTrees.children(earlier)) {
            Files.copy(each, file("log").resolve(each.getFileName()));
        }
        try (var train = train(NOBODY)) {
            train.put("/v1/records/c/changed", "{\"a\":2}").expect(200);
            train.call("DELETE", "/v1/records/c/deleted", "").expect(200);
            train.put("/v1/records/c/made", "{\"a\":2}").expect(200);
        }
        FileTrees.delete(file("log"));
        FileTrees.delete(file("outbox"));
        Files.move(earlier, file("log"));
        spoil(file(FIRST_SEGMENT), 50);
        Files.writeString(file("store/CURRENT"), "MANIFEST-999999\n");
        train(NOBODY).close();

        try (var depot = TestServer.depot(dir, "depot")) {
            assertEquals(List.of("{\"a\":2} []", "{\"a\":2} []"), valuesAfterImportAt(depot, printed()));
        }
    }

    @Test
    void evenIfTheNewerReadingIsNotYetInTheStore() throws Exception {
        String asset = "/v1/records/assets/A1?merge=latest";
        try (var train = train(NOBODY)) {
            write(train, 11, "");
            train.put(asset, "{\"wear\":100}").expect(200);
        }
        loseFlushes();
        spoil(file(FIRST_SEGMENT), 50);
        try (var train = train(NOBODY)) {
            train.put(asset, "{\"wear\":900}").expect(200);
        }
        FileTrees.delete(file("store"));

        assertFalse(printed().contains("wear"));
    }

    @Test
    void orIsInATableThatCannotBeRead() throws Exception {
        String asset = "/v1/records/assets/A1";
        try (var depot = TestServer.depot(dir, "depot")) {
            try (var train = train(NOBODY)) {
                write(train, 11, "");
                train.put(asset + "?merge=latest", "{\"wear\":100}").expect(200);
            }
            loseFlushes();
            spoil(file(FIRST_SEGMENT), 50);
            try (var train = train(depot.listenAddress())) {
                train.put(asset + "?merge=latest&wait_for=peer&timeout=60s", "{\"wear\":900}")
                        .expect(200);
            }
            try (FileChannel table = FileChannel.open(largestTable(file("store")), WRITE)) {
                table.write(ByteBuffer.allocate(50), 100);
            }

            String printed = printed();
            FileTrees.delete(file("store"));
            try (var train = train(depot.listenAddress())) {
                acceptLoss(train);
                train.call("POST", "/v1/batch", printed).expect(200);
                eventually(
                        "the newer reading is shown",
                        () -> depot.get(asset + "?allow_partial=true").text().contains("900"));
            }
            assertEquals(900, depot.get(asset).json().at("/body/wear").asInt());
        }
    }

    /** The destroyed write may have hidden the old value, and a patch leaves a hidden value alone. */
    @Test
    void whatTheReplicaHasDeletedSinceTheDamageIsNotPrintedAndWhatItHasSetStaysAsAConflict() throws Exception {
        try (var train = train(NOBODY)) {
            write(train, 11, "");
            train.put("/v1/records/c/deleted", "{\"a\":1}").expect(200);
            train.put("/v1/records/c/patched", "{\"a\":1,\"b\":1}").expect(200);
        }
        loseFlushes();
        spoil(file(FIRST_SEGMENT), 50);
        try (var train = train(NOBODY)) {
            train.call("DELETE", "/v1/records/c/deleted", "").expect(200);
            train.call("PATCH", "/v1/records/c/patched", "{\"a\":2}").expect(200);
        }

        String printed = printed();
        try (var train = trainThatListsNoDepot()) {
            acceptLoss(train);
            train.call("POST", "/v1/batch", printed).expect(200);
            assertEquals(List.of("{\"a\":2,\"b\":1} [1]"), valuesIn(train));
        }
    }

    @Test
    void evenIfOnlyTheStoreThatWasSetAsideSaysWhoseValuesTheyWere() throws Exception {
        try (var train = train(NOBODY)) {
            train.put("/v1/records/c/patched", "{\"a\":1,\"b\":1}").expect(200);
        }
        FileTrees.delete(file("log"));
        FileTrees.delete(file("outbox"));
        Files.delete(file("store/CURRENT"));
        try (var train = train(NOBODY)) {
            train.call("PATCH", "/v1/records/c/patched", "{\"a\":2}").expect(200);
        }

        String printed = printed();
        try (var train = trainThatListsNoDepot()) {
            acceptLoss(train);
            train.call("POST", "/v1/batch", printed).expect(200);
            assertEquals(List.of("{\"a\":2,\"b\":1} [1]"), valuesIn(train));
        }
    }

    @Test
    void noLineIsTooLongForAReplicaThoughNullsAreLongerThanWhatTheyHide() throws Exception {
        String path = "/v1/records/c/wide";
        try (var train = train(NOBODY)) {
            String wide =
                    IntStream.range(0, 100_000).mapToObj("\"%d\":1"::formatted).collect(joining(",", "{", "}"));
            train.call("PATCH", path + "?merge=latest", wide).expect(200);
            train.put(path, "{\"a\":1}").expect(200);
        }
        FileTrees.delete(file("log"));
        FileTrees.delete(file("outbox"));
        Files.delete(file("store/CURRENT"));
        train(NOBODY).close();

        try (var depot = TestServer.depot(dir, "depot")) {
            assertEquals(List.of("{\"a\":1} []"), valuesAfterImportAt(depot, printed()));
        }
    }

    @Test
    void anImportAtADepotLeavesThatDepotsOwnValues() throws Exception {
        String path = "/v1/records/c/1";
        try (var depot = TestServer.depot(dir, "depot")) {
            depot.put(path, "{\"a\":1}").expect(200);
            try (var train = train(NOBODY)) {
                train.put(path, "{\"a\":2}").expect(200);
            }
            try (var train = train(depot.listenAddress())) {
                train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
                train.put("/v1/records/notes/sent?wait_for=peer&timeout=60s", "{}")
                        .expect(200);
            }
            try (var train = train(NOBODY)) {
                write(train, 11, "");
                train.call("PATCH", path, "{\"a\":3}").expect(200);
            }
            loseFlushes();
            spoil(file(FIRST_SEGMENT), 50);
            train(NOBODY).close();

            assertEquals(List.of("{\"a\":3} [1]"), valuesAfterImportAt(depot, printed()));
        }
    }

    @Test
    void acceptingTheLossBringsBackTheIntactWritesBehindItWithoutAnImport() throws Exception {
        try (var train = train(NOBODY)) {
            write(train, 11, "");
        }
        loseFlushes();
        spoil(file(FIRST_SEGMENT), 50);
        train(NOBODY).close();

        try (var depot = TestServer.depot(dir, "depot");
                var train = train(depot.listenAddress())) {
            eventually("the depot keeps them", () -> parkedAt(depot) == 5 * 40);
            ClockMap originals = depot.storage().outbox().lastTags();
            train.call("POST", "/v1/accept-loss", "").expect(200);

            eventually("the depot has dropped the originals", () -> parkedAt(depot) == 0);
            assertEquals(
                    IntStream.range(6 * 40, 11 * 40).boxed().toList(),
                    notesSavedUnderOtherClocks(depot, originals),
                    "the depot must have the copies before it drops the originals");
            eventually(
                    "it shows every intact write", () -> export(depot).lines().count() == 10 * 40);
            assertEquals(10 * 40, export(depot).lines().count());
            assertEquals(export(depot), export(train));
        }
    }

    @Test
    void aTableThatWasSetAsideIsReadWithTheCopyOfItsEnd() throws Exception {
        try (var train = train(NOBODY)) {
            write(train, 1, "");
        }
        new TableEnds(file("store")).review();
        FileTrees.delete(file("log"));
        FileTrees.delete(file("outbox"));
        Files.writeString(file("store/CURRENT"), "MANIFEST-999999\n");
        train(NOBODY).close();
        try (FileChannel table = FileChannel.open(largestTable(file("salvage/0001-store")), WRITE)) {
            table.write(ByteBuffer.allocate(20), table.size() - 20);
        }

        assertEquals(40, printed().lines().count());
    }

    @Test
    void aConflictThatAStrandedWriteSettledStaysSettled() throws Exception {
        String path = "/v1/records/c/1";
        try (var depot = TestServer.depot(dir, "depot")) {
            String rejected = depot.put(path, "{\"a\":1}").tag();
            try (var train = train(NOBODY)) {
                train.put(path, "{\"a\":2}").expect(200);
            }
            try (var train = train(depot.listenAddress())) {
                train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
            }
            try (var train = train(NOBODY)) {
                write(train, 11, "");
                train.call("PATCH", path + "?resolves=" + rejected, "{\"a\":3}").expect(200);
            }
            loseFlushes();
            spoil(file(FIRST_SEGMENT), 50);
            train(NOBODY).close();

            String printed = printed();
            try (var train = train(depot.listenAddress())) {
                acceptLoss(train);
                train.call("POST", "/v1/batch", printed).expect(200);
                var record = train.get(path + "?allow_partial=true").json();
                assertEquals("{\"a\":3} {}", record.get("body") + " " + record.get("conflicts"));
            }
        }
    }

    @Test
    void aStrandedWriteComesBackWithItsOneEntryOfHistory() throws Exception {
        String path = "/v1/records/c/1";
        try (var depot = TestServer.depot(dir, "depot")) {
            depot.put("/v1/collections/c", "{\"history\":true}").expect(200);
            try (var train = train(depot.listenAddress())) {
                train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
            }
            JsonNode before;
            try (var train = train(NOBODY)) {
                write(train, 11, "");
                train.put(path, "{\"a\":1}").expect(200);
                before = train.get(path + "/history").json().get("writes");
            }
            loseFlushes();
            spoil(file(FIRST_SEGMENT), 50);
            train(NOBODY).close();

            String printed = printed();
            try (var train = train(depot.listenAddress())) {
                acceptLoss(train);
                train.call("POST", "/v1/batch", printed).expect(200);
                assertEquals(1, before.size());
                assertEquals(
                        before,
                        train.get(path + "/history?allow_partial=true").json().get("writes"));
            }
        }
    }

    @Test
    void aStrandedWriteIsJudgedWithThoseBeforeItAndWithoutWhatArrivedAfterIt() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            depot.put("/v1/records/c/concurrent", "{\"action\":\"stop\"}").expect(200);
            String last = depot.put("/v1/records/c/deleted?merge=latest", "{\"wear\":100}")
                    .tag();
            try (var train = train(NOBODY)) {
                write(train, 11, "");
                train.put("/v1/records/c/concurrent", "{\"action\":\"watch\"}").expect(200);
                train.put("/v1/records/c/deleted?merge=latest", "{\"wear\":200}")
                        .expect(200);
                train.call("DELETE", "/v1/records/c/deleted", "").expect(200);
            }
            // As if they had come over a link that carried nothing the other way.
            var lineage = new Lineage();
            try (var log = Log.open(new FileDisk(file("log")), lineage, LogLimits.of(Long.MAX_VALUE / 4, 1L << 30))) {
                var nothing = new CausalContext(depot.storage().lineage(), ClockMap.EMPTY);
                var all = (LogRead.Found) depot.storage().log().read(0, Long.MAX_VALUE, nothing, 1 << 20);
                log.append(all.blocks(), log.resumeMillis(0));
            }
            loseFlushes();
            spoil(file(FIRST_SEGMENT), 50);
            try (var train = train(depot.listenAddress())) {
                train.get("/v1/records/c/concurrent?allow_partial=true&timeout=60s&wait_for=" + last)
                        .expect(200);
            }

            assertEquals(List.of("{\"action\":\"watch\"} [\"stop\"]"), valuesAfterImportAt(depot, printed()));
        }
    }

    /**
     * The first write replaced the depot's values, so a put that follows it does not name them.
     * Nor would it, had those been logged and not yet shown. A delete names them again.
     */
    @Test
    void butItLeavesAValueThatOnlyADestroyedWriteCouldHaveNamed() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            List<String> paths = List.of("/v1/records/c/changed", "/v1/records/c/deleted");
            for (String path : paths) {
                depot.put(path, "{\"a\":0}").expect(200);
            }
            try (var train = train(depot.listenAddress())) {
                train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
            }
            try (var train = train(NOBODY)) {
                String line = "{\"op\":\"put\",\"collection\":\"c\",\"id\":\"%s\",\"body\":{\"a\":\"%s\"}}\n";
                String noise = random.longs(2_000).mapToObj(Long::toHexString).collect(joining());
                train.call("POST", "/v1/batch", line.formatted("changed", noise) + line.formatted("deleted", 1))
                        .expect(200);
                train.put(paths.getFirst(), "{\"a\":2}").expect(200);
                train.call("DELETE", paths.getLast(), "").expect(200);
            }
            loseFlushes();
            spoil(file(FIRST_SEGMENT), 50);
            train(NOBODY).close();

            assertEquals(List.of("{\"a\":2} [0]"), valuesAfterImportAt(depot, printed()));
        }
    }

    @Test
    void andOneThatADepotLoggedBeforeATrainsDelete() throws Exception {
        String path = "/v1/records/c/1";
        try (var depot = TestServer.depot(dir, "depot")) {
            depot.put(path, "{\"b\":1}").expect(200);
            String last;
            try (var train = train(NOBODY)) {
                train.put(path, "{\"a\":1}").expect(200);
                last = train.call("DELETE", path, "").tag();
            }
            String noise = random.longs(20_000).mapToObj(Long::toHexString).collect(joining());
            depot.put("/v1/records/notes/1", "{\"a\":\"" + noise + "\"}").expect(200);
            depot.put("/v1/records/notes/2", "{}").expect(200);
            try (var _ = train(depot.listenAddress())) {
                depot.get(path + "?timeout=60s&wait_for=" + last).expect(200);
            }
        }
        FileTrees.delete(dir.resolve("depot/store"));
        FileTrees.delete(dir.resolve("depot/outbox"));
        spoil(dir.resolve("depot/" + FIRST_SEGMENT), 50);
        TestServer.depot(dir, "depot").close();
        discardStranded(dir.resolve("depot"));

        var lines = new StringWriter();
        try (DataFolder folder = DataFolder.open(dir.resolve("depot"), "depot")) {
            assertEquals(2, UnplacedWrites.print(folder, lines));
            folder.quarantine().logs().forEach(SalvagedLog::abandon);
        }
        try (var depot = TestServer.depot(dir, "depot")) {
            depot.call("POST", "/v1/batch", lines.toString()).expect(200);
            assertEquals(List.of("{\"b\":1} []"), valuesIn(depot));
        }
    }

    @Test
    void andItLeavesAConcurrentValueWhicheverIsNewer() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            depot.put("/v1/records/c/older", "{\"action\":\"stop\",\"km\":1}").expect(200);
            try (var train = train(NOBODY)) {
                write(train, 11, "");
                train.call("PATCH", "/v1/records/c/older", "{\"mistake\":1}").expect(200);
                train.put("/v1/records/c/older", "{\"action\":\"watch\",\"by\":4}")
                        .expect(200);
                train.call("PATCH", "/v1/records/c/newer", "{\"action\":\"watch\"}")
                        .expect(200);
            }
            String last =
                    depot.put("/v1/records/c/newer", "{\"action\":\"stop\"}").tag();
            loseFlushes();
            spoil(file(FIRST_SEGMENT), 50);
            try (var train = train(depot.listenAddress())) {
                train.get("/v1/records/c/newer?allow_partial=true&timeout=60s&wait_for=" + last)
                        .expect(200);
            }

            String printed = printed();
            assertEquals(
                    2, printed.lines().filter(line -> line.contains("watch")).count());
            assertEquals(
                    List.of("{\"action\":\"stop\"} [\"watch\"]", "{\"action\":\"watch\",\"by\":4,\"km\":1} [\"stop\"]"),
                    valuesAfterImportAt(depot, printed));
        }
    }

    @Test
    void aRecordWhoseWritesAreInAGapOrWaitBehindItIsNotDeletedInVain() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            sendSomeAndKeepSome(depot, 10, 1L << 30);
            loseFlushes();
            spoil(file(FIRST_SEGMENT), 50);

            try (var train = train(NOBODY)) {
                String deletes = IntStream.range(0, written)
                        .mapToObj("{\"op\":\"delete\",\"collection\":\"notes\",\"id\":\"%d\"}\n"::formatted)
                        .collect(joining());
                train.call("POST", "/v1/batch", deletes).expect(200);
                train.put("/v1/records/notes/new", "{}").expect(200);
            }
            try (var train = train(depot.listenAddress())) {
                train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
                assertEquals(1, export(train).lines().count());
                eventually("the depot agrees", () -> export(depot).equals(export(train)));
            }
        }
    }

    @Test
    void writesBehindOneThatNobodyHasAreNeverShownAndNeverThrownAway() throws Exception {
        try (var train = train(NOBODY)) {
            write(train, 11, "");
        }
        loseFlushes();
        spoil(file(FIRST_SEGMENT), 50);

        try (var depot = TestServer.depot(dir, "depot")) {
            try (var train = train(depot.listenAddress())) {
                eventually(
                        "the writes before the gap are sent",
                        () -> depot.get("/v1/export").text().lines().count() == 5 * 40);
                assertEquals(
                        5 * 40,
                        train.get("/v1/export?allow_partial=true")
                                .text()
                                .lines()
                                .count());
                var status = train.get("/v1/status").json();
                assertEquals("restoring", status.get("state").asText());
                assertEquals("lost-writes", status.at("/waiting_for/0/reason").asText());
                assertTrue(status.get("unsent_writes").asInt() >= 40, status.toString());
                eventually("the depot keeps the intact ones", () -> parkedAt(depot) == 5 * 40);
                assertTrue(status.get("salvage_waiting").asBoolean());
            }
            assertEquals(1, problems().size());
            try (DataFolder folder = DataFolder.open(file(""), "train")) {
                assertEquals(0, UnplacedWrites.print(folder, new StringWriter()), "they are left to accept-loss");
                folder.quarantine().logs().forEach(SalvagedLog::markPrinted);
            }

            try (var train = train(depot.listenAddress())) {
                var accepted =
                        train.call("POST", "/v1/accept-loss", "").expect(200).json();
                assertTrue(accepted.get("given_up").toString().contains("240"), accepted.toString());
                train.get("/v1/records/notes/439?wait_for=current&timeout=60s").expect(200);
                eventually("the depot has dropped the originals", () -> parkedAt(depot) == 0);
                eventually(
                        "it shows every intact write",
                        () -> export(depot).lines().count() == 10 * 40);
                assertEquals(
                        0,
                        depot.get("/v1/records/notes/439")
                                .json()
                                .get("conflicts")
                                .size());
            }
            assertEquals(1, problems().size(), "nothing was deleted");
        }
    }

    /** Returns all that the train holds. */
    private String sendSomeAndKeepSome(TestServer depot, int sentBatches, long logMaxBytes) throws Exception {
        try (var train = new TestServer(config("train", Role.TRAIN, logMaxBytes, depot.listenAddress()))) {
            write(train, sentBatches, "?wait_for=peer&timeout=60s");
            train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
            eventually(
                    "the log is in bounds",
                    () -> FileTrees.sizeBytes(file("log")) < logMaxBytes + 10_000 + SECTOR_COPIES_BYTES);
        }
        try (var train = train(NOBODY)) {
            write(train, 2, "");
            return export(train);
        }
    }

    /** Every export that is finished must be right, unless the train says that it is restoring. */
    private void assertRepairsTo(String expected, TestServer depot) throws Exception {
        assertFalse(problems().isEmpty());
        try (var train = train(depot.listenAddress())) {
            eventually("the train is mended", () -> {
                try {
                    var answer = train.get("/v1/export");
                    boolean vouched = answer.status() == 200
                            && !answer.header("Tideline-State").equals("restoring");
                    assertTrue(!vouched || expected.equals(answer.text()));
                    return vouched;
                } catch (IOException _) {
                    return false;
                }
            });
            eventually("the depot has the unsent writes", () -> expected.equals(export(depot)));
            eventually("nothing is left aside", () -> !Files.exists(file("salvage")));
        }
        assertEquals(List.of(), problems());
    }

    private void write(TestServer replica, int batches, String query) throws Exception {
        for (int batch = 0; batch < batches; batch++) {
            String lines = IntStream.range(0, 40)
                    .mapToObj(
                            _ -> "{\"op\":\"put\",\"collection\":\"notes\",\"id\":\"%d\",\"body\":{\"n\":\"%x%x%x\"}}\n"
                                    .formatted(written++, random.nextLong(), random.nextLong(), random.nextLong()))
                    .collect(joining());
            replica.call("POST", "/v1/batch" + query, lines).expect(200);
        }
    }

    /** As after {@code tideline salvage}. */
    private void acceptLoss(TestServer train) throws Exception {
        new Quarantine(file("salvage")).logs().forEach(SalvagedLog::markPrinted);
        assertTrue(train.call("POST", "/v1/accept-loss?force=true", "")
                .expect(200)
                .json()
                .get("saved")
                .asBoolean());
    }

    /** Their ids, whether or not they are readable yet. The outbox is read first, since writes move from there to the log. */
    private static List<Integer> notesSavedUnderOtherClocks(TestServer replica, ClockMap originals) {
        var storage = replica.storage();
        List<Block> blocks = new ArrayList<>();
        storage.outbox().forEach(entry -> blocks.addAll(entry.parcel().blocks()));
        var nothing = new CausalContext(storage.lineage(), ClockMap.EMPTY);
        blocks.addAll(((LogRead.Found) storage.log().read(0, Long.MAX_VALUE, nothing, 1 << 20)).blocks());
        return blocks.stream()
                .flatMap(block -> block.writes().stream())
                .filter(write -> originals.headTick(write.tag().clock()) == 0)
                .filter(write -> !write.fields().isEmpty())
                .map(write -> Integer.valueOf(write.key().id()))
                .distinct()
                .sorted()
                .toList();
    }

    private static int parkedAt(TestServer replica) throws Exception {
        return replica.get("/v1/status").json().findValue("parked_writes").asInt();
    }

    /** As if the replica had been killed before its first flush, and had lost its outbox, so that only the log has its writes. */
    private void loseFlushes() throws IOException {
        FileTrees.delete(file("outbox"));
        FileTrees.delete(file("store"));
    }

    static Path largestTable(Path store) throws IOException {
        return FileTrees.children(store).stream()
                .filter(path -> path.toString().endsWith(".sst"))
                .max(Comparator.comparingLong(path -> path.toFile().length()))
                .orElseThrow();
    }

    /** Inverts some bytes in the middle. */
    static void spoil(Path file, int byteCount) throws IOException {
        try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
            ByteBuffer bytes = ByteBuffer.allocate(byteCount);
            channel.read(bytes, channel.size() / 2);
            IntStream.range(0, byteCount).forEach(i -> bytes.array()[i] ^= -1);
            channel.write(bytes.flip(), channel.size() / 2);
        }
    }

    /** As if the outbox had lost the stranded writes too, since salvage otherwise leaves them to accept-loss. */
    private static void discardStranded(Path folder) {
        var lineage = new Lineage();
        ClockMap logged = LogInspection.extentOf(new FileDisk(folder.resolve("log")), lineage)
                .newest();
        try (var outbox = Outbox.open(new FileDisk(folder.resolve("outbox")), lineage, Integer.MAX_VALUE)) {
            var reachable = new CausalContext(lineage, outbox.reachableFrom(logged));
            outbox.discard(entry -> !reachable.covers(entry.parcel().lastTags()));
        }
    }

    private String printed() throws Exception {
        discardStranded(file(""));
        var lines = new StringWriter();
        try (DataFolder folder = DataFolder.open(file(""), "train")) {
            UnplacedWrites.print(folder, lines);
        }
        return lines.toString();
    }

    /** As if the depot had lost the same writes, parcels and all, and had given them up. It is left stopped. */
    private List<String> valuesAfterImportAt(TestServer depot, String printed) throws Exception {
        depot.close();
        discardStranded(dir.resolve("depot"));
        TestServer.giveUpUnknownWrites(dir, "depot");
        try (var restarted = TestServer.depot(dir, "depot")) {
            restarted.call("POST", "/v1/batch", printed).expect(200);
            return valuesIn(restarted);
        }
    }

    /** The body and the conflicting values of each record in one collection. */
    private static List<String> valuesIn(TestServer replica) throws Exception {
        return replica.get("/v1/records/c?allow_partial=true")
                .json()
                .get("records")
                .valueStream()
                .map(record ->
                        record.get("body") + " " + record.get("conflicts").findValues("value"))
                .toList();
    }

    private List<String> problems() throws Exception {
        try (DataFolder folder = DataFolder.open(file(""), "train")) {
            return Verification.of(folder, _ -> {}, _ -> {}).problems();
        }
    }

    private static String export(TestServer replica) throws Exception {
        return replica.get("/v1/export?allow_partial=true").expect(200).text();
    }

    /** Otherwise accept-loss would wait to hear from whoever has that address. */
    private TestServer trainThatListsNoDepot() throws StartupException {
        return TestServer.train(dir, "train");
    }

    private TestServer train(String depot) throws StartupException {
        return TestServer.train(dir, "train", depot);
    }

    private Config config(String name, Role role, long logMaxBytes, String... peers) {
        var settings = new ReplicaSettings(name, role, null, List.of(peers), null).withNewFleet(role == Role.DEPOT);
        var port = TestServer.ANY_PORT;
        return new Config(
                settings, dir.resolve(name), port, port, Duration.ofHours(6), logMaxBytes, Security.LOOPBACK_ONLY);
    }

    private Path file(String name) {
        return dir.resolve("train").resolve(name);
    }
}
