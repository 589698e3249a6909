package tideline.simulator.world;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Wait;

/** A depot founds a fleet, and is cloned before any other replica has caught up with it. Both copies then save writes. */
class ClonedFounderTest extends Script {
    private Machine founder;
    private Machine second;

    @BeforeEach
    void foundAFleet() {
        founder = fleet.addDepot("depot-1", "depot-2");
        second = fleet.addDepot("depot-2");
        fleet.foundAt(founder);
        fleet.runUntil(() -> founder.isUp() && founder.state() != ReplicaState.RESTORING);
    }

    @RepeatedTest(SEEDS)
    void noSoundReplicaIsLeftAndOneCommandEndsThatWithNothingLost() {
        leaveNoSoundReplica();
        var operator = new Operator(fleet);

        fleet.convergence().require(operator::startAgainBesideACopy);

        fleet.convergence().requireNothingLost();
        assertFalse(operator.hasSteppedIn());
        assertTrue(fleet.ledger().givenUp().isEmpty());
    }

    @RepeatedTest(SEEDS)
    void theCommandAlsoHoldsIfTheDepotHasRestartedDuringItsRollCall() {
        leaveNoSoundReplica();
        for (Machine copy : List.of(founder, fleet.machines().getLast())) {
            copy.restartWith(copy.settings());
            fleet.runFor(ofSeconds(10));
        }

        founder.acceptLoss();

        fleet.runUntil(() -> founder.state() != ReplicaState.RESTORING);
        assertFalse(fleet.timeline().runUntil(() -> founder.state() == ReplicaState.RESTORING, 20_000));
        finish();
    }

    @RepeatedTest(SEEDS)
    void theOperatorDoesNothingWhileSomeReplicaIsSound() {
        finish();
        Machine train = fleet.addTrain("train", "depot-1");
        finish();
        fleet.network().isolate(train);
        fleet.addClone(founder);
        for (Machine depot :
                fleet.machines().stream().filter(each -> each != train).toList()) {
            depot.restore(DiskImage.blank());
            depot.start();
        }
        var operator = new Operator(fleet);
        fleet.runFor(ofSeconds(30));

        assertEquals(ReplicaState.RESTORING, founder.state());
        assertFalse(operator.startAgainBesideACopy());
    }

    @RepeatedTest(SEEDS)
    void norIfNoDepotIsCloned() {
        for (Machine depot : List.of(founder, second)) {
            depot.restore(DiskImage.blank());
            depot.start();
        }
        var operator = new Operator(fleet);
        fleet.runFor(ofSeconds(30));

        assertFalse(operator.startAgainBesideACopy());
        assertTrue(operator.stepInIfNeeded());
    }

    private void leaveNoSoundReplica() {
        second.cutPower();
        fleet.runFor(ofSeconds(5));
        Machine clone = fleet.addClone(founder);
        for (Machine copy : List.of(founder, clone)) {
            // The other depot takes a few of this copy's writes, which is not enough to make it sound.
            Runnable exit = fleet.network().isolate(copy.equals(founder) ? clone : founder);
            IntStream.range(0, 30).forEach(_ -> save(copy, 10));
            fleet.network().setRoute(copy, second, NetworkRoute.slow(1));
            second.start();
            fleet.runUntil(() -> second.held().overlaps(copy.held()));
            second.kill();
            exit.run();
        }
        fleet.endFaults();
        fleet.runFor(ofSeconds(60));
        for (Machine machine : fleet.machines()) {
            assertTrue(machine.status().waitingFor().contains(Wait.forBootstrappedReplica()), fleet::toString);
        }
    }
}
