package tideline.server.upgrade;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.record.range.Scope;
import tideline.server.TestServer;
import tideline.server.backup.BackupReader;
import tideline.server.offline.Restore;

/** This build opens the users, rules, history, counters, sets, files and scopes of 0.5.0. */
class OldApplicationsTest {
    private static final Scope SCOPE = Scope.parse(List.of("defects", "inspections", "photos", "stock"));

    private Release release;

    @BeforeEach
    void unpack(@TempDir Path dir) throws IOException {
        release = Release.unpack("0.5.0", dir);
    }

    @Test
    void aDepotAnswersAsItDid() throws Exception {
        try (var depot = release.serve("applications/depot-1")) {
            assertAnswers(depot, "before");
        }
    }

    @Test
    void soDoesItsBackup() throws Exception {
        try (var in = Files.newInputStream(release.root().resolve("applications/backup"))) {
            Restore.run(new BackupReader(in, _ -> {}), release.root().resolve("restored/depot-1"), "depot-1");
        }
        try (var depot = release.serve("restored/depot-1")) {
            TestServer.eventually(
                    "the retirement",
                    () -> depot.call("DELETE", "/v1/fleet/train-1", "").status() == 200);
            depot.call("POST", "/v1/accept-loss", "").expect(200);
            TestServer.eventually(
                    "the end of the restore", () -> depot.get("/v1/export").status() == 200);
            assertAnswers(depot, "before");
        }
    }

    @Test
    void aScopedTrainKeepsItsRecordsItsRulesAndItsCountersInATunnel() throws Exception {
        try (var train = release.serve("applications/train-1", SCOPE, "127.0.0.1:1")) {
            assertEquals(
                    release.text("applications/train-1.export"),
                    train.get("/v1/export?within=scope").text());
            train.call("DELETE", "/v1/records/inspections/depot", "").expect(409);
            train.put("/v1/records/defects/D2", "{}").expect(422);
            train.call("PATCH", "/v1/records/stock/M12", "{\"bolts\":7}").expect(200);
            assertEquals(
                    7,
                    train.get("/v1/records/stock/M12").json().at("/body/bolts").asInt());
        }
    }

    @Test
    void aScopedTrainDeliversItsWritesAndItsFile() throws Exception {
        try (var depot = release.serve("applications/depot-1");
                var train = release.serve("applications/train-1", SCOPE, depot.listenAddress())) {
            TestServer.eventually(
                    "the delivery",
                    () -> train.get("/v1/status").json().get("unsent_files").asInt() == 0
                            && depot.get("/v1/records/outside/train-1").status() == 200);
            assertAnswers(depot, "after");
        }
    }

    private void assertAnswers(TestServer depot, String when) throws Exception {
        for (var recorded : TestServer.JSON
                .readTree(release.text("applications/" + when + ".json"))
                .properties()) {
            assertEquals(
                    recorded.getValue().asText(), depot.get(recorded.getKey()).text(), recorded.getKey());
        }
    }
}
