package tideline.simulator.scripted.state;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaEvent;

/** Replacing a depot or a train under load takes no other replica out of {@code current}, and costs none a snapshot. */
class ReplacementTest extends StateScript {
    private List<Machine> depots;
    private Machine train;
    private final List<Machine> others = new ArrayList<>();
    private final List<String> disturbances = new ArrayList<>();

    @RepeatedTest(10)
    void theFirstDepotIsRetiredAndStartedEmpty() {
        Machine replaced = startFleetAndStop(0);

        fleet.retire("depot-1", depots.getLast());
        fleet.runFor(ofSeconds(1));
        wipe(replaced);

        nobodyElseIsDisturbedBy(replaced);
    }

    @RepeatedTest(10)
    void theFirstDepotIsStartedEmptyUnderItsName() {
        Machine replaced = startFleetAndStop(0);

        wipe(replaced);

        nobodyElseIsDisturbedBy(replaced);
    }

    @RepeatedTest(SEEDS)
    void clientsWriteToAnEmptyDepotFromTheMomentThatItLetsThemIn() {
        Machine replaced = startFleetAndStop(0);
        depots.forEach(other -> fleet.network().setRoute(replaced, other, NetworkRoute.slow(50)));
        Runnable write = () -> fleet.clients().write(replaced, 3);

        wipe(replaced);
        replaced.loop()
                .run(() -> replaced.replica()
                        .whenReadyForClients(() -> fleet.timeline().after(0, write)));
        fleet.runUntil(() -> !replaced.held().isEmpty());

        nobodyElseIsDisturbedBy(replaced);
    }

    @RepeatedTest(SEEDS)
    void writesThatAnEmptyDepotTookWhileCutOffHoldOthersUpOnlyWhileTheyCross() {
        Machine replaced = startFleetAndStop(0);
        Runnable link = fleet.network().isolate(replaced);
        wipe(replaced);
        save(replaced, 3);
        WriteSet early = replaced.held();

        link.run();
        fleet.runUntil(() -> !disturbances.isEmpty());
        fleet.runFor(ofSeconds(2));

        others.forEach(other -> assertTrue(other.shown().containsAll(early), fleet::toString));
        others.forEach(other -> assertEquals(CURRENT, other.state(), fleet::toString));
        assertTrue(disturbances.stream().allMatch(each -> each.matches(".*(current|catching-up)")));
        disturbances.clear();
        nobodyElseIsDisturbedBy(replaced);
    }

    @RepeatedTest(10)
    void theFirstDepotReturnsAfterTheRetention() {
        Machine returning = startFleetAndStop(0);
        fleet.runFor(BEYOND_RETENTION);

        returning.start();

        nobodyElseIsDisturbedBy(returning);
    }

    @RepeatedTest(SEEDS)
    void theLastDepotRefillsOverSlowLinks() {
        Machine replaced = startFleetAndStop(3);
        depots.forEach(other -> fleet.network().setRoute(replaced, other, NetworkRoute.slow(5)));

        wipe(replaced);

        nobodyElseIsDisturbedBy(replaced);
    }

    @RepeatedTest(SEEDS)
    void aDepotUnderANewNameTakesThePlaceOfOneThatIsRetired() {
        fleet.scrap(startFleetAndStop(0));

        fleet.retire("depot-1", depots.getLast());

        nobodyElseIsDisturbedBy(fleet.addDepot("depot-0", "depot-2", "depot-3", "depot-4"));
    }

    @RepeatedTest(SEEDS)
    void aTrainIsStartedEmptyUnderItsName() {
        startFleet();
        watchAllBut(train);

        wipe(train);

        nobodyElseIsDisturbedBy(train);
    }

    @RepeatedTest(SEEDS)
    void aTrainLeavesADepotThatIsRefillingForOneThatIsLevel() {
        depots = addDepots(3);
        train = fleet.addTrain("train-1", "depot-3", "depot-2");
        Machine refilling = depots.getLast();
        fleet.converge();
        train.kill();
        refilling.kill();
        for (int i = 0; i < 10; i++) {
            saveBacklog(depots.getFirst());
        }
        depots.forEach(other -> fleet.network().setRoute(refilling, other, NetworkRoute.slow(1)));
        wipe(refilling);
        fleet.runFor(ofSeconds(1));

        train.start();
        save(train, 1);

        WriteSet all = fleet.clients().saved();
        assertTrue(
                fleet.timeline()
                        .runUntil(
                                () -> train.state() == CURRENT
                                        && depots.get(1).shown().containsAll(all),
                                10_000),
                fleet::toString);
        assertEquals(RESTORING, refilling.state());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainUnderARetiredNameIsServedThoughItsDepotAndAnotherAreAway() {
        depots = addDepots(4);
        train = fleet.addTrain("train-1", "depot-3", "depot-2");
        fleet.converge();
        save(train, 5);
        fleet.converge();
        fleet.runFor(ofSeconds(5));
        depots.getLast().kill();
        wipe(depots.get(2));
        train.kill();
        fleet.runFor(ofSeconds(12));
        fleet.retire("train-1", depots.getFirst());
        fleet.runFor(ofSeconds(1));

        wipe(train);

        become(CURRENT, train);
        assertEquals(RESTORING, depots.get(2).state());
    }

    @RepeatedTest(SEEDS)
    void aTrainThatWasInATunnelGetsADeltaFromTheDepotThatWasNotReplaced() {
        startFleet();
        Machine replaced = depots.get(1);
        keepWriting(depots.getFirst(), depots.getLast(), train);
        Runnable exit = fleet.network().isolate(train);
        fleet.runFor(ofSeconds(11));
        replaced.kill();
        fleet.runFor(ofSeconds(7));
        fleet.retire("depot-2", depots.getLast());
        wipe(replaced);
        become(CURRENT, replaced);
        assertEquals(1, replaced.status().received().snapshots());

        exit.run();

        become(CURRENT, train);
        finish();
        assertEquals(0, train.status().received().snapshots());
    }

    private void startFleet() {
        depots = addDepots(4);
        train = fleet.addTrain("train-1", "depot-2", "depot-1");
        fleet.addTrain("train-2", "depot-3", "depot-4");
        fleet.addTrain("train-3", "depot-2", "depot-3");
        fleet.converge();
        writeEvery(ofMillis(200));
        keepWriting(fleet.machines().toArray(Machine[]::new));
        fleet.runFor(BEYOND_RETENTION);
    }

    /** The others are watched from when they have noticed that it is gone. */
    private Machine startFleetAndStop(int depot) {
        startFleet();
        Machine stopped = depots.get(depot);
        keepWriting(fleet.machines().stream().filter(each -> each != stopped).toArray(Machine[]::new));
        fleet.runFor(ofSeconds(2));
        stopped.kill();
        fleet.runFor(ofSeconds(8));
        watchAllBut(stopped);
        return stopped;
    }

    private void watchAllBut(Machine replaced) {
        fleet.machines().stream().filter(each -> each != replaced).forEach(others::add);
        keepWriting(others.toArray(Machine[]::new));
        fleet.runFor(ofSeconds(2));
        fleet.listen((machine, event) -> {
            if (others.contains(machine) && event instanceof ReplicaEvent.StateChanged) {
                disturbances.add(fleet.nowMillis() + " " + machine + ": " + event.describe());
            }
        });
    }

    private void nobodyElseIsDisturbedBy(Machine replaced) {
        become(CURRENT, replaced);
        stay(CURRENT, ofSeconds(15), others.toArray(Machine[]::new));
        assertEquals(List.of(), disturbances);
        finish();
        assertEquals(1, replaced.status().received().snapshots());
        others.forEach(other -> assertEquals(0, other.status().received().snapshots(), other::toString));
    }
}
