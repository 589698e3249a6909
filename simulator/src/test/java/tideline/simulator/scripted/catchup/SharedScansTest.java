package tideline.simulator.scripted.catchup;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static tideline.record.Merge.KEEP;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Op;
import tideline.simulator.model.Milestone;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.wire.Message;

/** A scan of its store is the dearest thing that a depot does for a train, so it does as few as it can. */
class SharedScansTest extends Script {
    private static final int RECORDS = 60;

    private Machine depot;

    @RepeatedTest(SEEDS)
    void trainsThatNeedAWholeSnapshotShareOneWhateverTheirGaps() {
        fleet.reclaimAfter(10_000);
        depot = addDepotWithWitness();
        List<Machine> trains = IntStream.range(0, 4)
                .mapToObj(number -> fleet.addTrain("train-" + number, "depot-1"))
                .toList();
        fleet.converge();
        putRecords();
        List<Runnable> exits = new ArrayList<>();
        for (Machine train : trains) {
            runUntilCaughtUp(train);
            exits.add(fleet.network().isolate(train));
            save(depot, Op.DELETE, KEEP, "r" + exits.size());
        }
        fleet.runFor(BEYOND_RETENTION);

        for (int number = 0; number < trains.size(); number++) {
            exits.get(number).run();
            runUntilCaughtUp(trains.get(number));
            save(depot, 1);
        }

        finish();
        assertEquals(4, snapshotsInstalled());
        assertEquals(1, scans());
        trains.forEach(train -> assertNull(read(train, "r4")));
    }

    @RepeatedTest(SEEDS)
    void aTrainThatCanDoWithATrimmedSnapshotIsNotGivenAWholeOne() {
        fleet.reclaimAfter(BEYOND_RETENTION.multipliedBy(2).toMillis());
        depot = addDepotWithWitness();
        Machine early = fleet.addTrain("early", "depot-1");
        Machine late = fleet.addTrain("late", "depot-1");
        fleet.converge();
        Runnable earlyExit = fleet.network().isolate(early);
        save(depot, 1);
        fleet.runFor(BEYOND_RETENTION.multipliedBy(4));
        Runnable lateExit = fleet.network().isolate(late);
        putRecords();
        fleet.runFor(BEYOND_RETENTION);
        earlyExit.run();
        fleet.runUntil(() -> wasReported(ReplicaEvent.SnapshotJoined.class));

        lateExit.run();

        finish();
        assertEquals(2, snapshotsInstalled());
        assertEquals(1, fleet.milestones().of(Milestone.SNAPSHOT_JOINED));
    }

    @RepeatedTest(SEEDS)
    void aTrainThatIsCutEarlyAgainAndAgainStillGetsAPreparedSnapshot() {
        fleet.prepareSnapshots(true);
        depot = addDepotWithWitness();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        putRecords();
        fleet.runFor(BEYOND_RETENTION);
        depot.process().store().flush();
        fleet.network().setRoute(depot, train, NetworkRoute.slow(2));
        exit.run();

        for (int cut = 0; cut < 3; cut++) {
            runUntilReceived(train, 3, Message.Chunk.class::isInstance);
            // Long enough for the depot to close the snapshot, so that the train cannot go on from its chunk.
            keepInTunnel(ofSeconds(60), train);
        }

        finish();
        assertEquals(1, snapshotsInstalled());
        assertEquals(0, scans());
    }

    @RepeatedTest(SEEDS)
    void trainsThatEachBringTheirOwnWritesShareOneScan() {
        depot = addDepotWithWitness();
        List<Machine> trains = IntStream.range(0, 3)
                .mapToObj(number -> fleet.addTrain("train-" + number, "depot-1"))
                .toList();
        trains.forEach(train -> save(train, 1));
        fleet.converge();
        List<Runnable> exits = trains.stream().map(fleet.network()::isolate).toList();
        trains.forEach(train -> save(train, 3));
        putRecords();
        fleet.runFor(BEYOND_RETENTION);

        for (int number = 0; number < trains.size(); number++) {
            long installed = snapshotsInstalled();
            exits.get(number).run();
            fleet.runUntil(() -> snapshotsInstalled() > installed);
        }

        finish();
        assertEquals(3, snapshotsInstalled());
        assertEquals(1, scans());
    }

    @RepeatedTest(SEEDS)
    void aTrainThatLostItsSignalALittleSoonerSharesTheScan() {
        depot = addDepotWithWitness();
        Machine early = fleet.addTrain("early", "depot-1");
        Machine late = fleet.addTrain("late", "depot-1");
        fleet.converge();
        save(depot, 5);
        runUntilCaughtUp(early);
        Runnable earlyExit = fleet.network().isolate(early);
        save(depot, 4);
        runUntilCaughtUp(late);
        Runnable lateExit = fleet.network().isolate(late);
        putRecords();
        fleet.runFor(BEYOND_RETENTION);
        lateExit.run();
        runUntilCaughtUp(late);

        earlyExit.run();

        finish();
        assertEquals(2, snapshotsInstalled());
        assertEquals(1, scans());
    }

    private void putRecords() {
        for (int record = 0; record < RECORDS; record++) {
            save(depot, Op.PUT, KEEP, "r" + record, Field.of("v", "1"));
        }
    }
}
