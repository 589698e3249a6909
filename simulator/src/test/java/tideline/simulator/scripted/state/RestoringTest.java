package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.Wait;

/** Whose word ends restoring, and whose does not. */
class RestoringTest extends StateScript {

    @RepeatedTest(SEEDS)
    void aWipedDepotBesideAStaleOneWaitsForTheDepotThatHasItsWrites() {
        replaceTheFirstWhileOnlyTheSecondHasItsWrites(addDepots(3));
    }

    @RepeatedTest(SEEDS)
    void aWipedHubBesideAStaleSpokeWaitsForTheSpokeThatHasItsWrites() {
        replaceTheFirstWhileOnlyTheSecondHasItsWrites(addStar());
    }

    @RepeatedTest(SEEDS)
    void untilTheOneThatIsAwayIsRetired() {
        List<Machine> depots = addStar();
        Machine hub = depots.getFirst();
        fleet.converge();
        save(hub, 5);
        fleet.runFor(ofSeconds(5));
        fleet.scrap(depots.get(1));
        wipe(hub);
        stay(RESTORING, ofSeconds(20), hub);

        fleet.retire("depot-2", hub);

        become(CURRENT, hub, depots.getLast());
    }

    @RepeatedTest(SEEDS)
    void aLoneDepotOnANewDiskWaitsForATrainAndForAllThatItHas() {
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        saveBacklog(train);
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);

        wipe(depot);
        Machine newcomer = fleet.addTrain("train-2", "depot-1");
        stay(RESTORING, ofSeconds(20), depot);
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        exit.run();
        runUntilMidDelta(depot);
        fleet.network().isolate(train);

        stay(RESTORING, ofSeconds(30), depot, newcomer);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aHubOnANewDiskAlsoWaitsForTheDepotsThatItsTrainNames() {
        Machine hub = fleet.addDepot("depot-1");
        Machine spoke = fleet.addDepot("depot-2", "depot-1");
        fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(2));
        fleet.network().isolate(spoke);
        save(spoke, 5);

        wipe(hub);

        stay(RESTORING, BEYOND_RETENTION, hub);
        finish();
    }

    /** That is the runbook's first step in replacing a depot. */
    @RepeatedTest(SEEDS)
    void evenIfTheCertificateOfItsOldDiskHasBeenRevoked() {
        Machine hub = fleet.addDepot("depot-1");
        Machine spoke = fleet.addDepot("depot-2", "depot-1");
        fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(2));
        fleet.network().isolate(spoke);
        hub.kill();
        fleet.revoke(hub.certificate());
        fleet.runFor(ofSeconds(2));

        wipe(hub);

        stay(RESTORING, ofSeconds(30), hub);
        finish();
    }

    @RepeatedTest(SEEDS)
    void spokesOnNewDisksTakeATrainsWordThoughTheirHubSpeaksTheOldestVersion() {
        fleet.speak(ProtocolVersions.OLDEST);
        Machine hub = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-2");
        fleet.speak(ProtocolVersions.NEWEST);
        List<Machine> depots = List.of(hub, fleet.addDepot("depot-2", "depot-1"), fleet.addDepot("depot-3", "depot-1"));
        fleet.converge();
        save(train, 5);
        fleet.converge();

        depots.forEach(this::wipe);

        become(CURRENT, depots.toArray(Machine[]::new));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotGivesNoWordWhileItsTrainIsBringingTheAskersOwnWrites() {
        List<Machine> depots = addDepots(3);
        Machine lost = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        Runnable arrive = fleet.network().separate(train, depots.get(1));
        save(lost, 1);
        become(CURRENT, train);
        fleet.runFor(ofSeconds(2));
        List<Runnable> repair = depots.subList(1, 3).stream()
                .map(other -> fleet.network().separate(lost, other))
                .toList();
        saveBacklog(lost);
        runUntilCaughtUp(train);
        WriteSet all = fleet.clients().saved();
        fleet.network().separate(train, lost);
        fleet.network().setRoute(train, depots.get(1), NetworkRoute.slow(1));
        arrive.run();
        runUntilMidDelta(depots.get(1));
        wipe(lost);

        repair.getFirst().run();

        fleet.runUntil(() -> lost.state() != RESTORING);
        assertTrue(lost.shown().containsAll(all), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotIsRestoringAgainOnceAPeerDepotsLaterMapShowsItsOwnWrites() {
        List<Machine> depots = addDepots(3);
        Machine lost = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        Runnable arrive = fleet.network().separate(train, depots.get(1));
        save(lost, 1);
        become(CURRENT, train);
        fleet.runFor(ofSeconds(2));
        List<Runnable> repair = depots.subList(1, 3).stream()
                .map(other -> fleet.network().separate(lost, other))
                .toList();
        saveBacklog(lost);
        runUntilCaughtUp(train);
        fleet.network().separate(train, lost);
        wipe(lost);
        repair.forEach(Runnable::run);
        stay(RESTORING, ofSeconds(10), lost);
        lost.acceptLossWithout("train-1");
        become(CURRENT, lost);
        lost.leaveRoomFor(0);
        arrive.run();

        become(RESTORING, lost);
        finish();
    }

    @RepeatedTest(10)
    void aStalledDepotDoesNotKeepAnotherRestoring() {
        List<Machine> depots = addDepots(4);
        fleet.converge();
        depots.get(0).leaveRoomFor(0);
        keepWriting(depots.get(1), depots.get(2));
        fleet.runFor(ofSeconds(20));

        wipe(depots.get(3));

        become(CURRENT, depots.get(3));
    }

    @RepeatedTest(SEEDS)
    void emptyDepotsFoundNoFleetBesideATrainThatHasTheData() {
        List<Machine> depots = addChain(3);
        Machine train = fleet.addTrain("train-1", "depot-2");
        fleet.converge();
        saveBacklog(train);
        fleet.converge();
        WriteSet all = fleet.clients().saved();
        fleet.network().setRoute(depots.get(1), train, NetworkRoute.slow(1));

        depots.forEach(this::wipe);

        fleet.runUntil(() -> {
            depots.forEach(depot ->
                    assertTrue(depot.state() == RESTORING || depot.shown().containsAll(all), fleet::toString));
            return depots.stream().noneMatch(depot -> depot.state() == RESTORING);
        });
        finish();
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainWaitsAcrossARestartForTheWritesThatItsNeighbourHolds() {
        Machine depot = fleet.addDepot("depot-1");
        List<Machine> trains = addYard(2, "depot-1");
        Machine train = trains.getFirst();
        Machine neighbour = trains.getLast();
        fleet.network().separate(depot, neighbour);
        Runnable arrive = fleet.network().separate(depot, train);
        saveBacklog(train);
        runUntilCaughtUp(neighbour);
        fleet.network().setRoute(train, neighbour, NetworkRoute.slow(1));
        wipe(train);
        arrive.run();
        fleet.runUntil(() -> wasReported(ReplicaEvent.OldDisk.class));
        fleet.network().separate(train, neighbour);
        fleet.runFor(ofSeconds(2));
        train.cutPower();
        train.start();

        stay(RESTORING, BEYOND_RETENTION, train);
        finish();
    }

    private List<Machine> addStar() {
        return List.of(
                fleet.addDepot("depot-1"), fleet.addDepot("depot-2", "depot-1"), fleet.addDepot("depot-3", "depot-1"));
    }

    private void replaceTheFirstWhileOnlyTheSecondHasItsWrites(List<Machine> depots) {
        Machine replaced = depots.getFirst();
        fleet.converge();
        fleet.runFor(ofSeconds(5));
        Runnable exit = fleet.network().isolate(depots.getLast());
        fleet.runFor(ofSeconds(12));
        save(replaced, 5);
        runUntilCaughtUp(depots.get(1));
        fleet.network().isolate(depots.get(1));

        wipe(replaced);
        exit.run();

        stay(RESTORING, ofSeconds(40), replaced);
        assertTrue(replaced.status().waitingFor().contains(Wait.forAnswer("depot-2")), fleet::toString);
        finish();
    }
}
