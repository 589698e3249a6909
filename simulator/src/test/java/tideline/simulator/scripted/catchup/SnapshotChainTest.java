package tideline.simulator.scripted.catchup;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.wire.Message;

/**
 * A train that has lost its log and its outbox can pass its unsent writes on only as a snapshot. A depot that installs one puts all its
 * peers below its cutoff, so each such train sends a round of snapshots through the fleet.
 */
class SnapshotChainTest extends Script {
    private Machine depot;

    @RepeatedTest(SEEDS)
    void trainsGoOnSharingScansWhenTheirDepotInstallsASnapshotMeanwhile() {
        fleet.loseOutboxesWithLogs();
        depot = addDepotWithWitness();
        Machine damaged = fleet.addTrain("damaged", "depot-1");
        List<Machine> trains = IntStream.range(0, 4)
                .mapToObj(number -> fleet.addTrain("train-" + number, "depot-1"))
                .toList();
        fleet.converge();
        List<Runnable> exits = trains.stream().map(fleet.network()::isolate).toList();
        putRecords(depot, 200);
        fleet.runFor(BEYOND_RETENTION);
        Runnable arrive = loseLogOfUnsent(damaged, 50);
        depot.slowDown(Lane.BULK, 200);
        // A depot that is slower than its links serves one train at a time, and all four must be in mid-transfer.
        trains.forEach(train -> fleet.network().setRoute(depot, train, NetworkRoute.slow(1)));
        List<Machine> chunksTo = new ArrayList<>();
        fleet.network().eavesdrop((_, to, message) -> {
            if (message instanceof Message.Chunk) {
                chunksTo.add(to);
            }
        });
        exits.forEach(Runnable::run);
        fleet.runUntil(() -> trains.stream().allMatch(train -> Collections.frequency(chunksTo, train) >= 2));
        arrive.run();
        runUntilCaughtUp(depot);
        assertTrue(trains.stream().allMatch(train -> installs(train) == 0), "the first scan is under way");
        trains.forEach(this::runUntilCaughtUp);

        assertFalse(wasReported(ReplicaEvent.TransferResumed.class));
        assertTrue(scans() <= 4, scans() + " scans");
        finish();
    }

    @RepeatedTest(SEEDS)
    void theUnsentWritesOfDamagedLogsCostNoDepotASnapshotAndWaitForNoSlowerTrain() {
        List<Machine> depots = addDepots(2);
        depot = depots.getFirst();
        Machine first = fleet.addTrain("first", "depot-1");
        Machine slow = fleet.addTrain("slow", "depot-1");
        Machine other = fleet.addTrain("other", "depot-2");
        fleet.converge();
        List<Runnable> arrivals =
                List.of(loseLogOfUnsent(first, 50), loseLogOfUnsent(slow, 1_200), loseLogOfUnsent(other, 50));
        fleet.network().setRoute(depot, first, NetworkRoute.slow(2));
        fleet.network().setRoute(depot, slow, NetworkRoute.slow(2));

        arrivals.forEach(Runnable::run);

        assertTrue(
                fleet.timeline()
                        .runUntil(() -> depot.shown().containsAll(first.shown().plus(other.shown())), 15_000),
                fleet::toString);
        assertFalse(depot.shown().containsAll(slow.shown()));
        finish();
        assertEquals(0, installs(depot) + installs(depots.getLast()));
    }

    /** Returns what brings it back from its tunnel. */
    private Runnable loseLogOfUnsent(Machine train, int records) {
        Runnable arrive = fleet.network().isolate(train);
        putRecords(train, records);
        train.process().store().flush();
        train.damageLog(
                log -> log.list().stream().filter(name -> name.startsWith("0")).forEach(log::delete));
        train.start();
        fleet.runFor(ofSeconds(1));
        return arrive;
    }

    private void putRecords(Machine writer, int records) {
        for (int record = 0; record < records; record++) {
            save(writer, Op.PUT, Merge.LATEST, writer + "-" + record, Field.of("v", '"' + "x".repeat(100) + '"'));
        }
    }

    private static long installs(Machine machine) {
        return machine.status().received().snapshots();
    }
}
