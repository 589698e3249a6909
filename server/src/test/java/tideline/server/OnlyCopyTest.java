package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.Config.Security.LOOPBACK_ONLY;
import static tideline.server.TestServer.eventually;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileTrees;
import tideline.sync.model.Role;

/** A depot with no peers loses writes that have left its log, while the one train that also has them is away. */
class OnlyCopyTest {
    private static final String RECORD = "/v1/records/notes/1";
    private static final String STORE_ASIDE = "salvage/0001-store";

    @TempDir
    Path dir;

    private String saved;

    @BeforeEach
    void saveARecordThatOnlyTheStoreAndTheTrainHave() throws Exception {
        try (var depot = new TestServer(withoutRetention(TestServer.config(dir, "depot", Role.DEPOT, LOOPBACK_ONLY)));
                var train = new TestServer(trainConfig(depot))) {
            train.put(RECORD + "?wait_for=peer&timeout=60s", "{\"n\":1}").expect(200);
            saved = train.get(RECORD).text();
            eventually("the depot has cut its log", () -> !Files.exists(file("log/000000000001.log")));
        }
    }

    @Test
    void itStaysRestoringAndVouchesForNobodyUntilTheTrainIsBack() throws Exception {
        damageStore();
        try (var depot = depot()) {
            assertRestoring(depot);
            depot.put("/v1/records/notes/2", "{}").expect(200);
        }

        try (var depot = depot();
                var newTrain = TestServer.train(dir, "new-train", depot.listenAddress());
                var newDepot = new TestServer(config("new-depot", Role.DEPOT, depot))) {
            eventually(
                    "the new depot keeps the blind write",
                    () -> newDepot.get("/v1/status")
                                    .json()
                                    .findValue("parked_writes")
                                    .asInt()
                            == 1);
            newDepot.get("/v1/status?wait_for=current&timeout=1s").expect(503);
            for (TestServer replica : List.of(newTrain, newDepot, depot)) {
                assertRestoring(replica);
            }

            try (var _ = new TestServer(trainConfig(depot))) {
                for (TestServer replica : List.of(depot, newTrain, newDepot)) {
                    assertEquals(
                            saved,
                            replica.get(RECORD + "?wait_for=current&timeout=60s")
                                    .text());
                    eventually(
                            "it shows the blind write",
                            () -> replica.get("/v1/records/notes/2").status() == 200);
                }
            }
        }
    }

    @Test
    void onceAStoreIsDeletedForRoomADeleteInALaterRunStillHolds() throws Exception {
        damageStore();
        try (var hollow = new RandomAccessFile(file("store/hollow").toFile(), "rw")) {
            hollow.setLength(Files.getFileStore(dir).getTotalSpace());
        }
        depot().close();
        try (DataFolder folder = DataFolder.open(file(""), "depot")) {
            folder.quarantine().makeRoom();
        }
        assertFalse(Files.exists(file(STORE_ASIDE)));

        try (var depot = depot()) {
            depot.call("DELETE", RECORD, "").expect(200);
            depot.put("/v1/records/notes/2?merge=latest", "{}").expect(200);
            try (var _ = new TestServer(trainConfig(depot))) {
                depot.get(RECORD + "?wait_for=current&timeout=60s").expect(404);
            }
        }
    }

    @Test
    void aStoreThatCrowdsTheDiskIsKeptUntilAPeerIsKnownToHoldItsWrites() throws Exception {
        damageStore();
        try (var hollow = new RandomAccessFile(file("store/hollow").toFile(), "rw")) {
            hollow.setLength(Files.getFileStore(dir).getTotalSpace());
        }
        try (var _ = depot()) {
            assertTrue(Files.exists(file(STORE_ASIDE)));
        }

        // A peer that never answers keeps it restoring, and salvage/ in place, as a disk without room would.
        try (var depot = new TestServer(TestServer.config(dir, "depot", Role.DEPOT, LOOPBACK_ONLY, "127.0.0.1:1"));
                var _ = new TestServer(trainConfig(depot))) {
            eventually("the damaged store is deleted", () -> !Files.exists(file(STORE_ASIDE)));
        }
    }

    @Test
    void aStoreWhoseLogAndLineageHaveGoneIsKeptUntilAnOperatorAcceptsTheLoss() throws Exception {
        FileTrees.delete(file("log"));
        Files.delete(file("store/lineage"));
        try (var depot = depot()) {
            assertRestoring(depot);
        }
        try (DataFolder folder = DataFolder.open(file(""), "depot")) {
            assertFalse(folder.quarantine().clearIfSpent());
        }

        try (var depot = depot()) {
            assertRestoring(depot);
            depot.call("POST", "/v1/accept-loss?force=true", "").expect(200);
        }
        try (var depot = depot()) {
            assertEquals(
                    "current",
                    depot.get(RECORD + "?wait_for=current&timeout=60s")
                            .expect(404)
                            .header("Tideline-State"));
            assertTrue(Files.exists(file("salvage")));
        }
    }

    private static void assertRestoring(TestServer replica) throws Exception {
        assertEquals(
                "restoring",
                replica.get(RECORD + "?allow_partial=true").expect(503).header("Tideline-State"));
    }

    private void damageStore() throws IOException {
        Files.writeString(file("store/CURRENT"), "MANIFEST-999999\n");
    }

    private TestServer depot() throws StartupException {
        return TestServer.depot(dir, "depot");
    }

    private Config trainConfig(TestServer depot) {
        return config("train", Role.TRAIN, depot);
    }

    private Config config(String name, Role role, TestServer depot) {
        return TestServer.config(dir, name, role, LOOPBACK_ONLY, depot.listenAddress());
    }

    private static Config withoutRetention(Config config) {
        return new Config(
                config.replica(),
                config.data(),
                config.http(),
                config.listen(),
                Duration.ofMillis(10),
                config.logMaxBytes(),
                config.security());
    }

    private Path file(String name) {
        return dir.resolve("depot").resolve(name);
    }
}
