package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;

/**
 * A wiped replica cannot ask a member that nobody in reach has recorded, so it answers without what only that member holds.
 * It must not stall, and must have those writes, unaided, once the member is back.
 */
class UnrecordedMemberTest extends StateScript {
    @RepeatedTest(SEEDS)
    void aWipedHubGetsItsWritesBackFromADepotThatItsSpokesNeverHeardOf() {
        Machine hub = fleet.addDepot("depot-1");
        List<Machine> spokes = List.of(fleet.addDepot("depot-3", "depot-1"), fleet.addDepot("depot-4", "depot-1"));
        fleet.converge();
        List<Runnable> exits = spokes.stream().map(fleet.network()::isolate).toList();
        fleet.runFor(ofSeconds(12));
        handWritesToANewDepotThatThenLeaves(hub);

        wipe(hub);
        exits.forEach(Runnable::run);

        isServedAndLosesNothing(hub);
    }

    @RepeatedTest(SEEDS)
    void twoWipedDepotsGetTheirWritesBackFromOneThatTheirTrainNeverHeardOf() {
        Machine first = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(train, 5);
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        Machine second = fleet.addDepot("depot-3", "depot-1");
        become(CURRENT, first, second);
        handWritesToANewDepotThatThenLeaves(first);

        wipe(first);
        wipe(second);
        exit.run();

        isServedAndLosesNothing(first);
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainAtADepotThatNeverHeardOfItWaitsForTheDepotThatDid() {
        Machine train = wipeATrainThatOnlyAPartedDepotKnows();

        fleet.runFor(ofSeconds(60));

        assertEquals(RESTORING, train.state(), fleet::toString);
        save(train, 5);
        fleet.runFor(BEYOND_RETENTION);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainWhoseNameIsWronglySaidToBeNewStillGetsItsWritesBack() {
        isServedAndLosesNothing(sayNameIsNew(wipeATrainThatOnlyAPartedDepotKnows()));
    }

    private Machine wipeATrainThatOnlyAPartedDepotKnows() {
        List<Machine> depots = addDepots(2);
        fleet.converge();
        fleet.network().separate(depots.getFirst(), depots.getLast());
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        Runnable move = fleet.network().separate(train, depots.getLast());
        fleet.runFor(ofSeconds(15));
        save(train, 5);
        runUntilCaughtUp(depots.getFirst());
        fleet.network().separate(train, depots.getFirst());

        wipe(train);
        move.run();
        return train;
    }

    private void handWritesToANewDepotThatThenLeaves(Machine writer) {
        Machine keeper = fleet.addDepot("depot-2", writer.toString());
        save(writer, 5);
        runUntilCaughtUp(keeper);
        fleet.network().isolate(keeper);
    }

    /** Its new writes may not reuse the tags of those that it has forgotten. */
    private void isServedAndLosesNothing(Machine wiped) {
        assertTrue(
                fleet.timeline().runUntil(() -> wiped.isUp() && wiped.state() != RESTORING, 60_000), fleet::toString);
        assertFalse(wiped.shown().containsAll(fleet.clients().saved()), "the set-up has missed its case");
        save(wiped, 5);
        fleet.runFor(BEYOND_RETENTION);

        finish();
    }
}
