package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileTrees;
import tideline.server.disk.Quarantine;

/** Damage that is repaired before anybody looks must still give the alerts something to fire on. */
class RepairedDamageTest {
    private static final String NOBODY = "127.0.0.1:1";
    private static final String OWN_DATE = "tideline_damage_found_seconds";
    private static final String TRAINS_DATE = "tideline_fleet_damage_found_seconds{replica=\"train-1\"}";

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
            writeDefects(depot);
            assertTrue(valueOf(OWN_DATE, depot).isEmpty());
        }
        FileTrees.delete(dir.resolve("depot-1/outbox"));
        FileTrees.delete(dir.resolve("depot-1/store"));
        RecoveryFromDamageTest.spoil(dir.resolve("depot-1/log/000000000001.log"), 1);

        try (var depot = TestServer.depot(dir, "depot-1")) {
            assertRecent(OWN_DATE, depot);
        }
    }

    @Test
    void aDepotHearsOfDamageThatATrainRepairedInATunnelBeforeItsLastStart() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            try (var train = TestServer.train(dir, "train-1", depot.listenAddress())) {
                train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
            }
            Quarantine.condemn(dir.resolve("train-1/store"));
            try (var _ = TestServer.train(dir, "train-1", NOBODY)) {
                eventually("nothing is left aside", () -> !Files.exists(dir.resolve("train-1/salvage")));
            }

            assertHearsOfDamage(depot);
        }
    }

    @Test
    void andOfALogThatTheTrainSetAsideAndRefilledThere() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            try (var train = TestServer.train(dir, "train-1", depot.listenAddress())) {
                train.get("/v1/status?wait_for=current&timeout=60s").expect(200);
            }
            try (var train = TestServer.train(dir, "train-1", NOBODY)) {
                writeDefects(train);
            }
            Path mark = Files.createFile(dir.resolve("train-1/log/mark"));
            RecoveryFromDamageTest.spoil(dir.resolve("train-1/log/000000000001.log"), 64);
            try (var _ = TestServer.train(dir, "train-1", NOBODY)) {
                assertFalse(Files.exists(mark), "the log was not set aside");
                eventually("nothing is left aside", () -> !Files.exists(dir.resolve("train-1/salvage")));
            }

            assertHearsOfDamage(depot);
        }
    }

    private void assertHearsOfDamage(TestServer depot) throws Exception {
        assertTrue(valueOf(TRAINS_DATE, depot).isEmpty());
        try (var _ = TestServer.train(dir, "train-1", depot.listenAddress())) {
            eventually("the depot has heard", () -> valueOf(TRAINS_DATE, depot).isPresent());
            assertRecent(TRAINS_DATE, depot);
        }
    }

    /** The alerts subtract the date from the present, so one of 0, or in another unit, would be of no use. */
    private static void assertRecent(String series, TestServer depot) throws Exception {
        assertEquals(
                (double) Instant.now().getEpochSecond(), valueOf(series, depot).orElseThrow(), 3600, series);
    }

    private static OptionalDouble valueOf(String series, TestServer depot) throws Exception {
        return depot.get("/metrics")
                .expect(200)
                .text()
                .lines()
                .filter(line -> line.startsWith(series + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .findFirst();
    }

    private static void writeDefects(TestServer replica) throws Exception {
        for (int i = 0; i < 50; i++) {
            replica.put("/v1/records/defects/D" + i, "{}").expect(200);
        }
    }
}
