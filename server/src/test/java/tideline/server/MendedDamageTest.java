package tideline.server;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileTrees;
import tideline.server.disk.Quarantine;

/** Damage that is mended before anybody looks must still give the alerts something to fire on. */
class MendedDamageTest {
    private static final String NOBODY = "127.0.0.1:1";

    @TempDir
    Path dir;

    @Test
    void theSeriesThatDatesAScrubIsThereBeforeItsFirstPass() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            assertTrue(depot.get("/metrics").text().contains("\ntideline_scrub_bytes_total "));
        }
    }

    @Test
    void aByteThatIsRepairedAtTheStartShowsInTheMetrics() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            for (int i = 0; i < 50; i++) {
                depot.put("/v1/records/defects/D" + i, "{}").expect(200);
            }
            assertFalse(depot.get("/metrics").text().contains("\ntideline_damage_found_seconds "));
        }
        FileTrees.delete(dir.resolve("depot-1/outbox"));
        FileTrees.delete(dir.resolve("depot-1/store"));
        RecoveryFromDamageTest.spoil(dir.resolve("depot-1/log/000000000001.log"), 1);

        try (var depot = TestServer.depot(dir, "depot-1")) {
            assertTrue(depot.get("/metrics").text().contains("\ntideline_damage_found_seconds "));
        }
    }

    @Test
    void aDepotHearsOfDamageThatATrainMendedInATunnelBeforeItsLastStart() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            try (var train = TestServer.train(dir, "train-1", depot.listenAddress())) {
                train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
            }
            Quarantine.condemn(dir.resolve("train-1/store"));
            try (var _ = TestServer.train(dir, "train-1", NOBODY)) {
                eventually("nothing is left aside", () -> !Files.exists(dir.resolve("train-1/salvage")));
            }

            try (var _ = TestServer.train(dir, "train-1", depot.listenAddress())) {
                eventually(
                        "the depot has heard",
                        () -> depot.get("/metrics")
                                .text()
                                .contains("tideline_fleet_damage_found_seconds{replica=\"train-1\"}"));
            }
        }
    }
}
