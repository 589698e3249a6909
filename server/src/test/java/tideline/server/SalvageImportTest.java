package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileTrees;
import tideline.log.SalvagedLog;
import tideline.server.offline.UnplacedWrites;

/** A train's only copy of a write is in a store that was set aside, and an operator has printed it. */
class SalvageImportTest {
    private static final String NOBODY = "127.0.0.1:1";
    private static final String RECORD = "/v1/records/c/1";
    private static final String WHEN_CURRENT = "?wait_for=current&timeout=60s";

    @TempDir
    Path dir;

    private TestServer depot;
    private String lines;

    @BeforeEach
    void printTheWrite() throws Exception {
        depot = TestServer.depot(dir, "depot");
        try (var train = train(NOBODY)) {
            train.put(RECORD, "{}").expect(200);
        }
        FileTrees.delete(dir.resolve("train/log"));
        FileTrees.delete(dir.resolve("train/outbox"));
        Files.delete(dir.resolve("train/store/CURRENT"));
        train(NOBODY).close();
        var printed = new StringWriter();
        try (DataFolder folder = DataFolder.open(dir.resolve("train"), "train")) {
            UnplacedWrites.print(folder, printed);
            folder.quarantine().logs().forEach(SalvagedLog::markPrinted);
        }
        lines = printed.toString();
    }

    @AfterEach
    void stop() {
        depot.close();
    }

    @Test
    void noOtherReplicaImportsIt() throws Exception {
        depot.call("POST", "/v1/batch", lines).expect(409);

        depot.get(RECORD + WHEN_CURRENT).expect(404);
    }

    @Test
    void norDoesTheTrainWhileADepotIsUnheard() throws Exception {
        try (var train = train(NOBODY)) {
            String command = "/v1/accept-loss?force=true&without=" + NOBODY;
            eventually(
                    "it names the depot",
                    () -> train.call("POST", command, "")
                            .json()
                            .at("/unheard/0")
                            .asText()
                            .equals(NOBODY));

            train.call("POST", "/v1/batch", lines).expect(409);
            train.get(RECORD).expect(503);
        }
    }

    @Test
    void aMisspeltMemberGivesNothingUp() throws Exception {
        try (var train = train(depot.listenAddress())) {
            train.call("POST", "/v1/accept-loss?without=deopt", "").expect(400);
            train.call("POST", "/v1/accept-loss?without=", "").expect(400);

            train.call("POST", "/v1/batch", lines).expect(409);
        }
    }

    @Test
    void theTrainRefusesReadsAcrossARestartUntilItIsImported() throws Exception {
        try (var train = train(depot.listenAddress())) {
            acceptLoss(train);
            train.get(RECORD).expect(503);
        }
        try (var train = train(depot.listenAddress())) {
            assertTrue(train.get(RECORD).expect(503).text().contains("tideline import"));

            train.call("POST", "/v1/batch", lines).expect(200);
            train.call("POST", "/v1/accept-loss?salvage=imported", "").expect(200);

            train.get(RECORD + WHEN_CURRENT).expect(200);
        }
    }

    @Test
    void orUntilItIsDiscarded() throws Exception {
        try (var train = train(depot.listenAddress())) {
            acceptLoss(train);

            var answer = train.call("POST", "/v1/accept-loss?salvage=discard", "");

            assertEquals(1, answer.expect(200).json().get("given_up").size());
        }
        try (var train = train(depot.listenAddress())) {
            train.get(RECORD + WHEN_CURRENT).expect(404);
        }
    }

    private static void acceptLoss(TestServer train) throws Exception {
        eventually(
                "the loss is accepted",
                () -> train.call("POST", "/v1/accept-loss", "")
                        .json()
                        .get("saved")
                        .asBoolean());
    }

    private TestServer train(String depotAddress) throws StartupException {
        return TestServer.train(dir, "train", depotAddress);
    }
}
