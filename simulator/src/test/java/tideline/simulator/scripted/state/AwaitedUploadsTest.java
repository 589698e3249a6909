package tideline.simulator.scripted.state;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.Wait;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.UpstreamLag;

/** A replica that has lost its disk waits for the trains in reach, which may have the only copies of what it held. */
class AwaitedUploadsTest extends StateScript {
    private Machine lost;
    private Machine fellow;
    private Machine third;
    private Machine train;
    private Runnable arrive;
    private List<Runnable> mend;
    private WriteSet once;

    @RepeatedTest(SEEDS)
    void aDepotWaitsForAnUploadToTheFellowWhoseWordItTakes() {
        leaveATrainWithTheOnlyCopies();
        beginUpload();
        wipe(lost);

        mend.getFirst().run();

        isRestoredWhole(lost);
    }

    @RepeatedTest(SEEDS)
    void orToAnotherFellowWhileNoOtherDepotIsTold() {
        leaveATrainWithTheOnlyCopies();
        beginUpload();
        wipe(lost);

        mend.forEach(Runnable::run);

        fleet.network()
                .eavesdrop((_, to, message) -> assertFalse(to == third
                        && message instanceof Heartbeat beat
                        && beat.status().lags().contains(UpstreamLag.UPLOADS)));
        stay(RESTORING, ofSeconds(4), lost);
        assertTrue(lost.status().waitingFor().contains(Wait.behindUploads("depot-2")), fleet::toString);
        isRestoredWhole(lost);
    }

    @RepeatedTest(SEEDS)
    void soDoesATrain() {
        leaveATrainWithTheOnlyCopies();
        beginUpload();

        isRestoredWhole(fleet.addTrain("train-2", "depot-2"));
    }

    @RepeatedTest(SEEDS)
    void evenIfTheUploadsLinkIsResetAgainAndAgain() {
        leaveATrainWithTheOnlyCopies();
        beginUpload();
        fleet.network().flap(train, fellow, ofSeconds(3), ofMillis(100));

        isRestoredWhole(fleet.addTrain("train-2", "depot-2"));
    }

    @RepeatedTest(SEEDS)
    void aDepotGivesItsOwnTrainsTimeToDialAgain() {
        leaveATrainWithTheOnlyCopies();
        wipe(lost);

        fleet.network().heal();
        Runnable dial = fleet.network().isolate(train);
        fleet.timeline().after(1_000, dial);

        isRestoredWhole(lost);
    }

    @RepeatedTest(SEEDS)
    void andWaitsForThemThroughResets() {
        leaveATrainWithTheOnlyCopies();
        wipe(lost);

        fleet.network().heal();
        fleet.network().separate(train, fellow);
        fleet.network().setRoute(train, lost, NetworkRoute.slow(1));
        fleet.network().flap(train, lost, ofSeconds(3), ofMillis(100));

        isRestoredWhole(lost);
    }

    /** The snapshot leaves that neighbour below its cutoff, so the two cannot stream. */
    @RepeatedTest(SEEDS)
    void aTrainWaitsForANeighbourThatCanDeliverOnlyThroughADepot() {
        Machine depot = addDepotWithWitness();
        List<Machine> trains = addYard(2, "depot-1");
        Machine wiped = trains.getFirst();
        fleet.network().separate(trains.getLast(), depot);
        Runnable exit = fleet.network().separate(wiped, depot);
        fleet.runFor(ofSeconds(12));
        save(trains.getLast(), 5);
        runUntilCaughtUp(wiped);
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        Runnable couple = fleet.network().separate(wiped, trains.getLast());

        wipe(wiped);
        exit.run();
        fleet.timeline().after(1_500, couple);

        stay(RESTORING, ofSeconds(30), wiped);
        assertTrue(wiped.status().waitingFor().contains(Wait.forBacklog("train-2")), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainThatLeavesIsNotWaitedFor() {
        leaveATrainWithTheOnlyCopies();
        beginUpload();
        wipe(lost);
        mend.forEach(Runnable::run);
        stay(RESTORING, ofSeconds(4), lost);

        fleet.network().isolate(train);

        become(CURRENT, lost, fellow, third);
    }

    /** Some train is always uploading, but each is waited for only once. */
    @RepeatedTest(SEEDS)
    void norDoTrainsThatKeepArrivingProlongTheWait() {
        List<Machine> depots = addDepots(2);
        List<Machine> trains = IntStream.rangeClosed(1, 6)
                .mapToObj(i -> fleet.addTrain("train-" + i, "depot-2"))
                .toList();
        fleet.converge();
        trains.forEach(
                each -> fleet.network().setRoute(each, depots.getLast(), new NetworkRoute(300, 1_000, 64 * 1024)));
        keepWriting(trains.toArray(Machine[]::new));
        writeEvery(ofMillis(100));

        for (Machine each : trains) {
            fleet.network().flap(each, depots.getLast(), ofSeconds(4), ofMillis(100));
            fleet.runFor(ofMillis(700));
        }

        wipe(depots.getFirst());

        become(CURRENT, depots.getFirst());
        finish();
    }

    /** They have reached depot-1, which is cut off from everybody. */
    private void leaveATrainWithTheOnlyCopies() {
        List<Machine> depots = addDepots(3);
        lost = depots.get(0);
        fellow = depots.get(1);
        third = depots.get(2);
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        arrive = fleet.network().separate(train, fellow);
        save(fellow, 5);
        become(CURRENT, train);
        fleet.runFor(ofSeconds(2));
        mend = List.of(fleet.network().separate(lost, fellow), fleet.network().separate(lost, third));
        saveBacklog(train);
        runUntilCaughtUp(lost);
        once = fleet.clients().saved();
        fleet.network().separate(train, lost);
    }

    private void beginUpload() {
        fleet.network().setRoute(train, fellow, NetworkRoute.slow(1));
        arrive.run();
        runUntilMidDelta(fellow);
    }

    private void isRestoredWhole(Machine machine) {
        fleet.runUntil(() -> machine.isUp() && machine.state() != RESTORING);
        assertTrue(machine.shown().containsAll(once), fleet::toString);
        finish();
    }
}
