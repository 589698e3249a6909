package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.RESTORING;

import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;

/** Writes of a depot's lost disk turn up after an operator has stopped waiting for them. */
class LateWritesTest extends StateScript {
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
        depot.acceptLoss();
        become(CURRENT, depot);
        depot.restartWith(depot.settings());

        lateBack.run();
        runUntilCaughtUp(depot);

        become(CURRENT, depot);
        stay(CURRENT, ofSeconds(30), depot);
    }
}
