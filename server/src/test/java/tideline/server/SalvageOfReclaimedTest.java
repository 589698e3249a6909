package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.base.disk.FileTrees;
import tideline.clock.Lineage;
import tideline.record.range.Scope;
import tideline.server.offline.UnplacedWrites;
import tideline.store.RocksStore;
import tideline.store.StoreRemains;
import tideline.store.rocks.TableEnds;
import tideline.store.rocks.TableRemains;

/** A depot's store is set aside after it has reclaimed some removals, and all that refills it is from before those. */
class SalvageOfReclaimedTest {
    private static final String RECORDS = "/v1/records/defects";
    private static final String OPEN = "{\"note\":\"stop\",\"status\":\"open\"}";

    @TempDir
    Path dir;

    private Path store;
    private List<String> before;

    @BeforeEach
    void reclaimSomeRemovals() throws Exception {
        store = dir.resolve("later/depot/store");
        try (var depot = TestServer.depot(dir, "depot")) {
            for (String id : List.of("deleted", "mended", "trimmed", "untouched")) {
                depot.put(RECORDS + "/" + id, OPEN).expect(200);
            }
        }
        copy(dir.resolve("depot"), Files.createDirectory(dir.resolve("later")).resolve("depot"));
        try (var depot = TestServer.depot(dir.resolve("later"), "depot")) {
            depot.call("DELETE", RECORDS + "/deleted", "").expect(200);
            depot.call("PATCH", RECORDS + "/mended", "{\"status\":\"mended\"}").expect(200);
            depot.call("PATCH", RECORDS + "/trimmed", "{\"note\":null}").expect(200);
            var rocks = (RocksStore) depot.storage().store();
            rocks.reclaim(rocks.applied());
            rocks.sweep();
            before = recordsAt(depot);
        }
        new TableEnds(store).review();
    }

    @Test
    void whatItHadRemovedStaysRemoved() throws Exception {
        assertEquals(before, afterTheRunbook());
    }

    @Test
    void evenIfItHasLostItsManifest() throws Exception {
        loseManifest();

        assertEquals(before, afterTheRunbook());
    }

    @Test
    void aValueInAnOldTableIsNotPrintedThoughTheManifestIsLost() throws Exception {
        FileTrees.delete(dir.resolve("depot"));
        TestServer.depot(dir, "depot").close();
        loseManifest();

        assertEquals(before, afterTheRunbook());
    }

    @Test
    void butARecordOutsideItsScopeIsNotTakenForRemoved() throws Exception {
        try (var narrowed = RocksStore.open(store, new Lineage())) {
            narrowed.restrictTo(Scope.parse(List.of("defects/a..t")));
            narrowed.sweep();
        }
        new TableEnds(store).review();

        assertEquals(before, afterTheRunbook());
    }

    /** As after a kill that came before its first flush. */
    @Test
    void evenFromRecordsThatOnlyTheDepotsLogHas() throws Exception {
        FileTrees.delete(dir.resolve("depot/store"));

        assertEquals(before, afterTheRunbook());
    }

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void butWhatMayLieInAMissingTableIsNotTakenForRemoved(boolean hasItsList, boolean hasRunSince) throws Exception {
        Files.delete(RecoveryFromDamageTest.largestTable(store));
        if (hasRunSince) {
            // As a running replica does, which leaves no trace of that table.
            new TableEnds(store).review();
        }
        if (!hasItsList) {
            Files.delete(store.resolve("CURRENT"));
        }

        assertEquals("untouched " + OPEN + " {}", afterTheRunbook().getLast());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norIsWhatMayLieInABadBlock(boolean hasItsList) throws Exception {
        Path table = RecoveryFromDamageTest.largestTable(store);
        byte[] bytes = Files.readAllBytes(table);
        bytes[10] ^= 1;
        Files.write(table, bytes);
        if (!hasItsList) {
            Files.delete(store.resolve("CURRENT"));
        }

        assertEquals("untouched " + OPEN + " {}", afterTheRunbook().getLast());
    }

    @Test
    void norWhatMayLieInAMissingTableWhenBothListsAreLost() throws Exception {
        Files.delete(store.resolve("list-copy"));

        butWhatMayLieInAMissingTableIsNotTakenForRemoved(false, true);
    }

    @Test
    void norWhatMayLieInABadBlockThen() throws Exception {
        Files.delete(store.resolve("list-copy"));

        norIsWhatMayLieInABadBlock(false);
    }

    @Test
    void withNoListItsGuessesWaitForReviewAndTheDepotRefusesReads() throws Exception {
        loseBothLists();
        afterTheRunbook();

        try (var depot = TestServer.depot(dir, "depot")) {
            assertTrue(depot.get(RECORDS + "/deleted").expect(503).text().contains("review"));
            String doubtful = Files.readString(dir.resolve("depot/salvage/review.ndjson"));
            depot.call("POST", "/v1/batch", doubtful).expect(400);

            depot.call("POST", "/v1/batch", doubtful.replace("doubtful-", "salvaged-"))
                    .expect(200);
            depot.call("POST", "/v1/accept-loss?salvage=discard", "").expect(200);

            depot.get(RECORDS + "/deleted?wait_for=current&timeout=60s").expect(404);
            assertEquals(before, recordsAt(depot));
        }
    }

    @Test
    void andNoValueThatItMayHaveRemovedIsImported() throws Exception {
        FileTrees.delete(dir.resolve("depot"));
        TestServer.depot(dir, "depot").close();
        loseBothLists();

        assertEquals(List.of(), afterTheRunbook());
    }

    private void loseBothLists() throws Exception {
        loseManifest();
        Files.delete(store.resolve("list-copy"));
    }

    private void loseManifest() throws Exception {
        Files.write(store.resolve(Files.readString(store.resolve("CURRENT")).strip()), new byte[64]);
    }

    private List<String> afterTheRunbook() throws Exception {
        var lines = new StringWriter();
        try (DataFolder folder = DataFolder.open(dir.resolve("depot"), "depot")) {
            folder.quarantine()
                    .awaitWrites(
                            StoreRemains.byLabels(TableRemains.tablesIn(store)).writes());
            folder.quarantine().takeStore(store);
            UnplacedWrites.print(folder, lines);
        }
        try (var depot = TestServer.depot(dir, "depot")) {
            depot.call("POST", "/v1/accept-loss?force=true", "").expect(200);
            if (!lines.toString().isEmpty()) {
                depot.call("POST", "/v1/batch", lines.toString()).expect(200);
            }
            depot.call("POST", "/v1/accept-loss?salvage=imported", "").expect(200);
            return recordsAt(depot);
        }
    }

    private static List<String> recordsAt(TestServer depot) throws Exception {
        return depot.get(RECORDS + "?allow_partial=true")
                .json()
                .get("records")
                .valueStream()
                .map(record -> record.get("id").asText() + " " + record.get("body") + " " + record.get("conflicts"))
                .toList();
    }

    private static void copy(Path from, Path to) throws Exception {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }
}
