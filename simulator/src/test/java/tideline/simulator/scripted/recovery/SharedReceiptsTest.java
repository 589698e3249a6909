package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.commit.Receipt;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.WriteOutcome;

/** A replica on an empty disk gets its receipts back from its peers. */
class SharedReceiptsTest extends Script {
    private final Set<Receipt> made = new HashSet<>();

    @RepeatedTest(SEEDS)
    void aTrainThatWroteInATunnelAndReturnsToAnotherDepot() {
        addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        saveKeyed(train, 600);
        train.kill();
        exit.run();
        settle();

        moveToDepot2(train);
        requireAllBackAfterAWipe(train);
    }

    @RepeatedTest(SEEDS)
    void aDepotFromAnother() {
        Machine depot = addDepots(3).getFirst();
        fleet.converge();
        saveKeyed(depot, 3);
        settle();
        requireAllBackAfterAWipe(depot);
    }

    @RepeatedTest(SEEDS)
    void anOnlyDepotFromATrain() {
        Machine depot = addDepotWithWitness();
        fleet.converge();
        saveKeyed(depot, 3);
        settle();
        requireAllBackAfterAWipe(depot);
    }

    @RepeatedTest(SEEDS)
    void evenIfTheirKeepersDiskWasReplacedFirst() {
        Machine keeper = addDepots(2).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        saveKeyed(train, 600);
        settle();
        train.kill();
        keeper.restore(DiskImage.blank());
        settle();
        requireAllBackAfterAWipe(train);
    }

    @RepeatedTest(SEEDS)
    void evenIfTheirKeeperLinksOnlyAfterTheQuestion() {
        Machine keeper = addDepots(3).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        saveKeyed(train, 3);
        settle();
        Runnable heal = fleet.network().isolate(keeper);
        train.restore(DiskImage.blank());
        moveToDepot2(train);
        fleet.runFor(ofSeconds(20));
        heal.run();
        settle();
        assertEquals(made, Set.copyOf(train.replica().returnedReceipts().startingWith("k")));
    }

    @RepeatedTest(SEEDS)
    void aRestartSendsNoneThatTheKeeperHas() {
        Machine keeper = addDepots(2).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        saveKeyed(train, 600);
        settle();
        long sizeBytes = keeper.disk().sizeOf("receipts-of-train-1.copies");
        train.kill();
        settle();
        assertEquals(sizeBytes, keeper.disk().sizeOf("receipts-of-train-1.copies"));
    }

    @RepeatedTest(SEEDS)
    void keyedWritesDoNotWaitForEachNewPeer() {
        Machine depot = addDepotWithWitness();
        fleet.converge();
        saveKeyed(depot, 3);
        settle();
        depot.restore(DiskImage.blank());
        settle();

        fleet.addTrain("train-9", "depot-1").start();
        for (int step = 0; step < 5_000; step++) {
            fleet.runFor(ofMillis(1));
            assertFalse(depot.replica().returnedReceipts().areWorthWaitingFor());
        }
    }

    @RepeatedTest(SEEDS)
    void keyedWritesWaitWhileASlowAnswerKeepsComing() {
        Machine depot = addDepots(2).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        saveKeyed(train, 2_000);
        settle();
        fleet.network().setRoute(depot, train, NetworkRoute.slow(30));
        train.restore(DiskImage.blank());
        train.start();

        fleet.runUntil(() -> !train.replica().returnedReceipts().areWorthWaitingFor());
        assertEquals(made, Set.copyOf(train.replica().returnedReceipts().startingWith("k")));
    }

    /** The keys are long, so that a few hundred fill the window. */
    private void saveKeyed(Machine machine, int requests) {
        for (int i = 0; i < requests; i++) {
            String key = "k".repeat(100) + i;
            var edit = new Edit(Op.PUT, Merge.KEEP, new Key("resent", "" + i), List.of(), List.of());
            machine.loop()
                    .run(() -> machine.replica()
                            .write(
                                    List.of(edit),
                                    key,
                                    outcome -> made.add(Receipt.of(key, ((WriteOutcome.Saved) outcome).tags()))));
        }
        fleet.runUntil(() -> made.size() == requests);
    }

    private static void moveToDepot2(Machine train) {
        ReplicaSettings was = train.settings();
        train.restartWith(new ReplicaSettings(was.name(), was.role(), was.address(), List.of("depot-2"), was.fleet())
                .withTuning(was.tuning()));
    }

    private void settle() {
        finish();
        fleet.runFor(ofSeconds(10));
    }

    private void requireAllBackAfterAWipe(Machine machine) {
        machine.restore(DiskImage.blank());
        settle();
        assertEquals(made, Set.copyOf(machine.replica().returnedReceipts().startingWith("k")));

        machine.kill();
        settle();
        assertEquals(made, Set.copyOf(machine.replica().returnedReceipts().startingWith("k")));
    }
}
