package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.sync.model.Wait;

/** A meeting that no replica in reach has recorded does not let an empty disk deny its name's writes. */
class UnrecordedMembersTest extends StateScript {
    private List<Machine> depots;

    @RepeatedTest(SEEDS)
    void aTrainThatOnlyACutOffDepotHasMetDoesNotTakeItsNameForNew() {
        depots = addDepots(3);
        Machine train = joinBeyondAPartition(() -> fleet.addTrain("train-1", "proxy:7400"));

        waitsForTheCutOffDepot(train);
    }

    @RepeatedTest(SEEDS)
    void norDoesADepotThatOnlyACutOffDepotHasMet() {
        depots = addDepots(3);
        Machine depot = joinBeyondAPartition(() -> fleet.addDepot("depot-4", "proxy:7400"));

        waitsForTheCutOffDepot(depot);
    }

    @RepeatedTest(SEEDS)
    void anEmptyTrainAlsoWaitsIfTheCutOffDepotIsReachedOnlyThroughAnother() {
        depots = addChain(3);
        Machine train = joinBeyondAPartition(() -> fleet.addTrain("train-1", "proxy:7400"));

        waitsForTheCutOffDepot(train);
    }

    @RepeatedTest(SEEDS)
    void whileADepotIsDownANewTrainJoinsOnceAnOperatorSaysThatItsNameIsNew() {
        Machine train = addTrainWhileADepotIsDown();

        sayNameIsNew(train);

        become(CURRENT, train);
    }

    @RepeatedTest(SEEDS)
    void aNewTrainJoinsOnceTheDepotThatIsDownIsRetired() {
        Machine train = addTrainWhileADepotIsDown();

        fleet.retire("depot-3", depots.getFirst());

        become(CURRENT, train);
    }

    @RepeatedTest(SEEDS)
    void aNewTrainJoinsThoughTheDepotsAreNeverAllInReachAtOnce() {
        Machine train = addTrainWhileADepotIsDown();
        depots.get(1).kill();
        fleet.runFor(ofSeconds(20));

        depots.getLast().start();

        become(CURRENT, train);
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainWaitsForANeighbourThatItFirstMetInATunnel() {
        addDepots(2);
        fleet.neighbours(List.of("auto"));
        Machine lost = fleet.addTrain("train-1", "depot-1");
        Machine holder = fleet.addTrain("train-2", "depot-2");
        fleet.converge();
        fleet.runFor(ofSeconds(10));
        Runnable leaveTunnel = fleet.cutOffFromDepots(List.of(lost));
        Runnable followOut = fleet.cutOffFromDepots(List.of(holder));
        lost.loop().run(() -> lost.replica().neighboursFound(List.of("train-2")));
        save(lost, 5);
        runUntilCaughtUp(holder);
        wipe(lost);
        fleet.network().separate(lost, holder);

        leaveTunnel.run();

        stay(RESTORING, ofSeconds(40), lost);
        assertEquals(List.of(Wait.forAnswer("train-2")), lost.status().waitingFor());
        followOut.run();
        isRestoredWhole(lost);
    }

    /** The newcomer gives its writes to the last depot, and comes back on an empty disk to the first. */
    private Machine joinBeyondAPartition(Supplier<Machine> add) {
        fleet.converge();
        Machine keeper = depots.getLast();
        depots.subList(0, 2).forEach(other -> fleet.network().separate(keeper, other));
        fleet.runFor(ofSeconds(20));
        fleet.forward("proxy:7400", keeper);
        Machine newcomer = add.get();
        newcomer.restartWith(newcomer.settings().withNewFleet(false));
        fleet.runFor(ofSeconds(5));
        save(newcomer, 5);
        runUntilCaughtUp(keeper);
        fleet.forward("proxy:7400", depots.getFirst());
        wipe(newcomer);
        return newcomer;
    }

    private void waitsForTheCutOffDepot(Machine empty) {
        stay(RESTORING, ofSeconds(40), empty);
        assertTrue(empty.status().waitingFor().contains(Wait.forNameCheck("depot-3")), fleet::toString);
        fleet.network().heal();
        isRestoredWhole(empty);
    }

    private Machine addTrainWhileADepotIsDown() {
        depots = addDepots(3);
        fleet.converge();
        depots.getLast().kill();
        fleet.runFor(ofSeconds(20));
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.runFor(ofSeconds(1));
        stay(RESTORING, ofSeconds(20), train);
        assertEquals(List.of(Wait.forNameCheck("depot-3")), train.status().waitingFor());
        return train;
    }

    private void isRestoredWhole(Machine empty) {
        fleet.runUntil(() -> empty.state() != RESTORING);
        assertTrue(empty.shown().containsAll(fleet.clients().saved()), fleet::toString);
    }
}
