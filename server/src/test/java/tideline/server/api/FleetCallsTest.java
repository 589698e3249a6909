package tideline.server.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.ReleaseVersion;
import tideline.server.TestServer;

class FleetCallsTest {
    private static final String SILENT = "tideline_fleet_silent_seconds{replica=\"train-1\"}";

    @TempDir
    Path dir;

    @Test
    void aMissingTrainIsListedAcrossARestartUntilItIsRetired() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1");
                var train = TestServer.train(dir, "train-1", depot.listenAddress())) {
            eventually(
                    "the train is listed", () -> trainAt(depot).path("linked").asBoolean());
            assertEquals(ReleaseVersion.CURRENT, trainAt(depot).path("version").asText());
            assertFalse(depot.get("/metrics").text().contains(SILENT));
            depot.call("DELETE", "/v1/fleet/train-1", "").expect(409);
            train.get("/v1/fleet").expect(404);
        }
        try (var depot = TestServer.depot(dir, "depot-1")) {
            assertEquals("false", trainAt(depot).path("linked").asText());
            assertEquals(
                    "train-1",
                    depot.get("/v1/status").json().at("/absent/0/peer").asText());
            assertTrue(depot.get("/metrics").text().contains(SILENT));

            assertTrue(retire(depot));
            assertFalse(retire(depot));
        }
        try (var depot = TestServer.depot(dir, "depot-1")) {
            assertTrue(trainAt(depot).isMissingNode());
        }
    }

    private static JsonNode trainAt(TestServer depot) throws Exception {
        return depot.get("/v1/fleet").expect(200).json().at("/replicas/1");
    }

    private static boolean retire(TestServer depot) throws Exception {
        return depot.call("DELETE", "/v1/fleet/train-1", "")
                .expect(200)
                .json()
                .get("retired")
                .asBoolean();
    }
}
