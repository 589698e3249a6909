package tideline.lab.usage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.lab.measure.Parallel;
import tideline.sync.model.Role;
import tideline.testkit.link.LinkProxy;

/** The runbook's ways to replace a depot and a train, under load, with a train parked and logs too short for a delta. */
class ReplacementIT extends BusyFleet {
    private static final String[] SHORT_LOG = {"--log-retention", "10s"};

    private final ReplicaSpec first = fleet.spec("depot-1", Role.DEPOT).withFlags(SHORT_LOG);
    private final ReplicaSpec second = fleet.spec("depot-2", Role.DEPOT).withFlags(SHORT_LOG);
    private final ReplicaSpec third = fleet.spec("depot-3", Role.DEPOT).withFlags(SHORT_LOG);
    private final ReplicaProcess depot = fleet.add(dialling(first, second, third));
    private final ReplicaProcess near = fleet.add(dialling(second, first, third));
    private final ReplicaProcess far = fleet.add(dialling(third, first, second));
    private final ReplicaProcess train = addTrain("train-1", second, first);
    private final ReplicaProcess bystander = addTrain("train-2", third, second);
    private final ReplicaProcess parked = addTrain("train-3", first);

    ReplacementIT() throws IOException {}

    @Test
    void retiringTheNameFirstWaitsForNobodyAndDisturbsNobody() throws Exception {
        startAndPark();

        retire(depot, near);
        undisturbed(List.of(near, far, train, bystander), () -> {
            depot.start();
            untilSynced(depot);
        });
        retire(train, far);
        undisturbed(List.of(depot, near, far, bystander), () -> {
            train.start();
            untilSynced(train);
        });

        linksOf(parked).forEach(LinkProxy::heal);
        assertNothingLostAt(depot);
    }

    @Test
    void aRollCallHoldsUpOnlyTheNewMachineAndNamesTheParkedTrain() throws Exception {
        startAndPark();
        untilSynced(depot);
        stopAndWipe(depot);

        undisturbed(List.of(near, far, train, bystander), () -> {
            depot.start();
            while (!depot.api()
                    .status()
                    .path("waiting_for")
                    .findValuesAsText("peer")
                    .equals(List.of("train-3"))) {
                Thread.sleep(100);
            }
            assertEquals(
                    "roll-call",
                    depot.api().status().at("/waiting_for/0/reason").asText());
            assertEquals(503, depot.api().get("/v1/records/defects/none").status());
        });

        linksOf(parked).forEach(LinkProxy::heal);
        assertNothingLostAt(depot);
    }

    private interface Step {
        void run() throws Exception;
    }

    private ReplicaProcess addTrain(String name, ReplicaSpec... depots) throws IOException {
        return fleet.add(dialling(fleet.spec(name, Role.TRAIN).withFlags(SHORT_LOG), depots));
    }

    private void startAndPark() throws Exception {
        // A train that met its second choice first would move back minutes later, and so seem disturbed.
        List<ReplicaProcess> depots = List.of(depot, near, far);
        Parallel.forEach(depots, ReplicaProcess::start);
        for (ReplicaProcess each : depots) {
            untilSynced(each);
        }
        startUnderLoad(depot, near, far, train, bystander);
        untilServedBy(near, train);
        untilServedBy(far, bystander);
        untilSynced(parked);
        linksOf(parked).forEach(LinkProxy::cut);
        for (ReplicaProcess each : List.of(near, far)) {
            while (each.api().get("/v1/clocks").json().path("oldest").isEmpty()) {
                Thread.sleep(500);
            }
        }
    }

    private static void untilServedBy(ReplicaProcess depot, ReplicaProcess train) throws Exception {
        while (!train.api().status().path("source").asText().equals(depot.spec().name())) {
            Thread.sleep(100);
        }
    }

    /** Their logs have a line for each change of state, however short. */
    private static void undisturbed(List<ReplicaProcess> others, Step step) throws Exception {
        List<Integer> logged = new ArrayList<>();
        List<Long> snapshots = new ArrayList<>();
        for (ReplicaProcess other : others) {
            untilSynced(other);
            String log = Files.readString(other.spec().logFile());
            assertTrue(log.contains("state is current"), log);
            logged.add(log.length());
            snapshots.add(snapshotsOf(other));
        }
        step.run();
        Thread.sleep(8_000);
        for (ReplicaProcess other : others) {
            String since = Files.readString(other.spec().logFile()).substring(logged.removeFirst());
            assertTrue(!since.contains("state is"), other.spec().name() + " logged: " + since);
            assertEquals(
                    snapshots.removeFirst(), snapshotsOf(other), other.spec().name());
        }
    }

    private static long snapshotsOf(ReplicaProcess replica) throws Exception {
        return replica.api().status().at("/received/snapshots").asLong();
    }
}
