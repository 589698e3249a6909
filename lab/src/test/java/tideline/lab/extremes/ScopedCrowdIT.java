package tideline.lab.extremes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.lab.fleet.LocalFleet;
import tideline.lab.fleet.ReplicaProcess;
import tideline.sync.model.Role;
import tideline.testkit.link.LinkProxy;

/** Scoped trains return together to a backlog whose rows take a thousand times more room on the heap than in the log. */
class ScopedCrowdIT {
    private static final int TRAINS = 6;
    private static final int BATCHES = 25;
    private static final int RECORDS_A_BATCH = 9;

    @Test
    @Timeout(300)
    void theirDepotServesThemWithinASmallHeap(@TempDir Path dir) throws Exception {
        try (var fleet = new LocalFleet(dir, "crowd")) {
            ReplicaProcess depot = fleet.add(fleet.spec("depot", Role.DEPOT).withJavaOptions("-Xmx384m"));
            LinkProxy link = fleet.linkTo(depot.spec());
            List<ReplicaProcess> trains = new ArrayList<>();
            for (int i = 1; i <= TRAINS; i++) {
                trains.add(fleet.add(fleet.spec("train-" + i, Role.TRAIN)
                        .withPeers(List.of(link.address()))
                        .withFlags("--scope=traces")));
            }
            fleet.startAll();
            for (ReplicaProcess train : trains) {
                train.api().get("/v1/status?wait_for=current&timeout=60s").json();
            }
            link.cut();
            link.reset();
            for (int batch = 0; batch < BATCHES; batch++) {
                depot.api().batch(traces(batch), "").json();
            }

            link.heal();

            for (ReplicaProcess train : trains) {
                while (train.api()
                                .get("/v1/records/traces/" + (BATCHES * RECORDS_A_BATCH - 1))
                                .status()
                        != 200) {
                    assertTrue(depot.isRunning(), "the depot has exited");
                    Thread.sleep(100);
                }
            }
            assertEquals(200, depot.api().get("/v1/status").status());
        }
    }

    private static byte[] traces(int batch) {
        String samples = "0,".repeat(345_000);
        return IntStream.range(batch * RECORDS_A_BATCH, (batch + 1) * RECORDS_A_BATCH)
                .mapToObj(id ->
                        "{\"op\":\"put\",\"collection\":\"traces\",\"id\":\"%d\",\"body\":{\"samples\":\"%s%d\"}}\n"
                                .formatted(id, samples, id))
                .collect(joining())
                .getBytes(UTF_8);
    }
}
