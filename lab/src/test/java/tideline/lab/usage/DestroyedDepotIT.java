package tideline.lab.usage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.sync.model.Role;
import tideline.testkit.link.LinkProxy;

/** A depot that is cut off from the others serves a train, and is then destroyed. */
class DestroyedDepotIT extends BusyFleet {
    private static final String[] SHORT_LOG = {"--log-retention", "10s"};

    private final ReplicaSpec first = fleet.spec("depot-1", Role.DEPOT).withFlags(SHORT_LOG);
    private final ReplicaSpec second = fleet.spec("depot-2", Role.DEPOT).withFlags(SHORT_LOG);
    private final ReplicaSpec third = fleet.spec("depot-3", Role.DEPOT).withFlags(SHORT_LOG);
    private final ReplicaProcess near = fleet.add(dialling(first, second));
    private final ReplicaProcess far = fleet.add(dialling(second, first));
    private final ReplicaProcess doomed = fleet.add(dialling(third, first, second));
    private final ReplicaProcess carrier =
            fleet.add(dialling(fleet.spec("train-1", Role.TRAIN).withFlags(SHORT_LOG), third, first));
    private final ReplicaProcess bystander =
            fleet.add(dialling(fleet.spec("train-2", Role.TRAIN).withFlags(SHORT_LOG), second));

    DestroyedDepotIT() throws IOException {}

    @Test
    void itsWritesReachEveryoneWithNoSnapshotThoughTheTrainStaysAwayBeyondTheRetention() throws Exception {
        LinkProxy toDoomed = linksOf(carrier).get(0);
        LinkProxy toNear = linksOf(carrier).get(1);
        toNear.cut();
        // Unsent writes of its own would keep the carrier's log from being cut.
        startUnderLoad(near, far, bystander);
        untilSynced(carrier);
        linksOf(doomed).forEach(LinkProxy::cut);
        String lastTag = "";
        for (int count = 0; count < 200; count++) {
            String id = "last-words-" + count;
            lastTag = doomed.api()
                    .call("PUT", "/v1/records/defects/" + id, "{}")
                    .path("tag")
                    .asText();
            saved.add(id);
        }
        assertEquals(
                200,
                carrier.api()
                        .get("/v1/records/defects/last-words-199?timeout=30s&wait_for=" + lastTag)
                        .status());

        toDoomed.cut();
        fleet.remove(doomed);
        while (!carrier.api().get("/v1/clocks").json().path("oldest").toString().contains(lastTag)) {
            Thread.sleep(500);
        }
        carrier.kill();
        carrier.start();
        assertTrue(carrier.api().status().path("unsettled_writes").asLong() >= 200);
        toNear.heal();

        assertNothingLostAt(bystander);
        for (ReplicaProcess replica : List.of(near, far, bystander)) {
            assertEquals(
                    0,
                    replica.api().status().at("/received/snapshots").asLong(),
                    replica.spec().name());
        }
        while (carrier.api().status().path("outbox_bytes").asLong() > 0) {
            Thread.sleep(500);
        }
    }
}
