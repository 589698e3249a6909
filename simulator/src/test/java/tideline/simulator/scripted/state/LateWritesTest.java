package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.ExpectedToFail;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.wire.Message;
import tideline.sync.wire.ParcelMessage;

/** Writes of a depot's lost disk turn up after an operator has stopped waiting for them. */
class LateWritesTest extends StateScript {
    @RepeatedTest(SEEDS)
    void aPassingTrainWithWritesOfARetiredDiskDoesNotStopItsSuccessorsReads() {
        letATrainPassAReplacedDepotAfter(_ -> {});
    }

    @ExpectedToFail(bug = "N31", saying = "state is restoring")
    @RepeatedTest(SEEDS)
    void evenIfTheSuccessorHasRestartedAndNeverHeardOfTheirClock() {
        letATrainPassAReplacedDepotAfter(depot -> depot.restartWith(depot.settings()));
    }

    @RepeatedTest(SEEDS)
    void aRollCallThatAnOperatorEndedStaysClosedAfterARestart() {
        Machine depot = addDepotWithWitness();
        Machine late = fleet.addTrain("late", "depot-1");
        Machine away = fleet.addTrain("away", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(10));
        fleet.network().isolate(away);
        Runnable witnessBack = fleet.network().isolate(fleet.at("witness"));
        save(depot, 1);
        runUntilCaughtUp(late);
        Runnable lateBack = fleet.network().isolate(late);
        wipe(depot);
        witnessBack.run();
        stay(RESTORING, ofSeconds(30), depot);
        depot.acceptLossWithout("late", "away");
        become(CURRENT, depot);
        depot.restartWith(depot.settings());

        lateBack.run();
        runUntilCaughtUp(depot);

        become(CURRENT, depot);
        stay(CURRENT, ofSeconds(30), depot);
    }

    /** Such a disk holds no roll call, so only its target keeps it restoring. */
    @RepeatedTest(SEEDS)
    void aSuccessorThatIsRolledBackWaitsForTheWritesOfAClockThatItNeverHeardOf() {
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        train.kill();
        fleet.runFor(ofSeconds(12));
        fleet.retire("train-1", depot);
        wipe(train);
        become(CURRENT, train);
        save(train, 1);
        fleet.runFor(ofSeconds(6));
        DiskImage image = train.backUp();
        save(train, 1);
        runUntilCaughtUp(depot);
        Runnable exit = fleet.network().isolate(train);
        train.restore(image);
        train.start();
        saveBacklog(train);
        exit.run();
        runUntilCaughtUp(depot);

        train.restore(image);
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        train.start();

        become(RESTORING, train);
        fleet.runUntil(() -> train.state() != RESTORING);
        assertTrue(train.shown().containsAll(fleet.clients().saved()));
    }

    @RepeatedTest(SEEDS)
    void aWaitForOwnWritesOutlastsARestartOfTheDepotThatHoldsThem() {
        Machine train = moveARestoringTrainFromADepotThat((depot, _) -> depot.restartWith(depot.settings()));

        become(CURRENT, train);
        assertTrue(train.shown().containsAll(fleet.clients().saved()));
    }

    @RepeatedTest(SEEDS)
    void butEndsIfThatDepotComesBackWithoutThem() {
        Machine train = moveARestoringTrainFromADepotThat((depot, image) -> {
            depot.restore(image);
            depot.start();
        });

        fleet.runUntil(() -> train.state() != RESTORING);
    }

    /** The train holds no roll call. The audit fails if it stops restoring while the first depot has more of its writes. */
    private Machine moveARestoringTrainFromADepotThat(BiConsumer<Machine, DiskImage> restarts) {
        List<Machine> depots = addDepots(2);
        Machine holder = depots.getFirst();
        Machine other = depots.getLast();
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        train.kill();
        fleet.runFor(ofSeconds(12));
        fleet.retire("train-1", holder);
        fleet.runFor(ofSeconds(2));
        wipe(train);
        become(CURRENT, train);
        fleet.runFor(ofSeconds(6));
        DiskImage ofTrain = train.backUp();
        DiskImage ofHolder = holder.backUp();
        Runnable depotsMeet = fleet.network().separate(holder, other);
        Runnable trainMoves = fleet.network().separate(train, other);
        fleet.runFor(ofSeconds(12));
        saveBacklog(train);
        runUntilCaughtUp(holder);
        train.restore(ofTrain);
        fleet.network().setRoute(holder, train, NetworkRoute.slow(1));
        train.start();
        become(RESTORING, train);
        fleet.network().separate(holder, train);

        restarts.accept(holder, ofHolder);
        trainMoves.run();
        stay(RESTORING, ofSeconds(15), train);
        fleet.network().setRoute(holder, other, NetworkRoute.slow(1));
        depotsMeet.run();
        return train;
    }

    private static boolean bringsWrites(Message message) {
        return (message instanceof Message.Writes writes && writes.backlog())
                || (message instanceof ParcelMessage.Offer offer
                        && !offer.parcels().isEmpty());
    }

    private void letATrainPassAReplacedDepotAfter(Consumer<Machine> meanwhile) {
        List<Machine> depots = addDepots(2);
        Machine replaced = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        Runnable join = fleet.network().separate(replaced, depots.getLast());
        saveBacklog(replaced);
        runUntilCaughtUp(train);
        Runnable exit = fleet.network().isolate(train);
        replaced.kill();
        fleet.runFor(ofSeconds(12));
        fleet.retire("depot-1", depots.getLast());
        join.run();
        wipe(replaced);
        become(CURRENT, replaced);
        meanwhile.accept(replaced);
        become(CURRENT, replaced);
        fleet.network().setRoute(replaced, train, NetworkRoute.slow(1));
        fleet.listen((machine, event) ->
                assertFalse(machine == replaced && event instanceof ReplicaEvent.StateChanged, event::describe));

        for (int pass = 0; pass < 2; pass++) {
            exit.run();
            runUntilReceived(replaced, 1, LateWritesTest::bringsWrites);
            exit = fleet.network().isolate(train);
            stay(CURRENT, ofSeconds(30), replaced);
        }

        assertFalse(replaced.shown().containsAll(fleet.clients().saved()));
        finish();
    }
}
