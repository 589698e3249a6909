package tideline.server.api.records;

import static tideline.server.TestServer.eventually;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.TestServer;
import tideline.server.Tunnel;

/** One train deletes a record and never links again. Another then saves a tablet's edit of it, in a tunnel. */
class ReceiptFromAheadTest {
    private static final String RECORD = "/v1/records/defects/D1";

    @TempDir
    Path dir;

    @Test
    void theEditSurvivesAReceiptThatNamesItsTabletsUnusedNumbers() throws Exception {
        editAfterADeleteOf("tablet:1000000");
    }

    @Test
    void theEditSurvivesAnotherTabletsReceipt() throws Exception {
        editAfterADeleteOf("other:1000000");
    }

    private void editAfterADeleteOf(String receipt) throws Exception {
        try (var depot = TestServer.depot(dir, "depot");
                var tunnel = new Tunnel(depot.listenAddress())) {
            tunnel.enter();
            try (var honest = TestServer.train(dir, "honest", depot.listenAddress())) {
                eventually("it takes receipts", () -> create(honest, "D0", "tablet:1") == 200);
            }
            try (var stolen = TestServer.train(dir, "stolen", depot.listenAddress())) {
                eventually("it takes receipts", () -> create(stolen, "D1", receipt) == 200);
                await(depot, stolen.call("DELETE", RECORD, "").tag());
            }
            try (var honest = TestServer.train(dir, "honest", tunnel.address())) {
                create(honest, "D1", "tablet:2");
                honest.get(RECORD).expect(200);
            }
            try (var honest = TestServer.train(dir, "honest", depot.listenAddress())) {
                await(depot, honest.put("/v1/records/other/last", "{}").tag());
            }
            depot.get(RECORD).expect(200);
        }
    }

    private static void await(TestServer depot, String tag) throws Exception {
        depot.get("/v1/status?timeout=60s&wait_for=" + tag).expect(200);
    }

    private static int create(TestServer replica, String id, String receipt) throws Exception {
        String line = "{'op':'patch','collection':'defects','id':'%s','body':{'km':7},'if_none_match':'*'}";
        return replica.call("POST", "/v1/batch?receipt=" + receipt, line.formatted(id).replace('\'', '"'))
                .status();
    }
}
