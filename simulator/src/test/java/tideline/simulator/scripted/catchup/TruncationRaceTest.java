package tideline.simulator.scripted.catchup;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.CatchUpMode;
import tideline.sync.model.ReplicaEvent;

/** The log is being cut while a delta reads it. The end is an exact delta, or a refusal and a snapshot: never a hole. */
class TruncationRaceTest extends Script {
    Machine depot;
    Machine train;

    /** These are about deltas, and on such slow links a train would otherwise have some of them compacted. */
    @BeforeEach
    void chooseCatchUpMode() {
        fleet.catchUp(CatchUpMode.EXACT);
    }

    @RepeatedTest(SEEDS)
    void aSlowReaderGetsItsDeltaThoughItTakesLongerThanTheRetention() {
        returnJustInTime();
        long startedMillis = fleet.nowMillis();

        runUntilCaughtUp(train);

        assertTrue(fleet.nowMillis() - startedMillis > RETENTION.toMillis());
        finishByDelta();
        assertEquals(0, train.status().received().duplicates());
    }

    @RepeatedTest(SEEDS)
    void aCloneThatIsCurrentDoesNotReleaseItsTwinsLease() {
        depot = addDepotWithWitness();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        Machine clone = fleet.addClone(train);
        fleet.converge();
        buildBacklogFor(train);
        runUntilMidDelta(train);
        clone.kill();
        clone.start();
        runUntilCaughtUp(train);
        finishByDelta();
    }

    @RepeatedTest(SEEDS)
    void aReaderThatStallsForLessThanItsLeaseGetsItsDelta() {
        returnJustInTime();

        train.loop().pause();
        fleet.runFor(ofSeconds(50));
        train.loop().resume();

        finishByDelta();
    }

    @RepeatedTest(SEEDS)
    void aReaderThatStallsForLongerLosesItsLeaseAndTakesASnapshot() {
        returnJustInTime();

        train.loop().pause();
        fleet.runFor(ofSeconds(90));

        assertEquals(0, depot.status().log().leases());
        finish();
        assertEquals(1, snapshotsInstalled());
    }

    @RepeatedTest(SEEDS)
    void readersStillQueuedForAdmissionKeepTheirPlaceInTheLog() {
        fleet.tune(TUNING.withUplink(1_500));
        depot = addDepotWithWitness();
        List<Machine> trains = IntStream.rangeClosed(1, 6)
                .mapToObj(number -> fleet.addTrain("train-" + number, "depot-1"))
                .toList();
        fleet.converge();
        buildBacklogFor(trains.toArray(Machine[]::new));
        // Readers queue only where the depot's link is the bottleneck, and not their own.
        trains.forEach(each -> fleet.network().resetRoute(depot, each));

        fleet.runFor(RETENTION.multipliedBy(3));

        assertTrue(
                trains.stream().anyMatch(each -> each.held().size() == 0), "one waits for longer than a lease lasts");
        trains.forEach(this::runUntilCaughtUp);
        finishByDelta();
    }

    @RepeatedTest(SEEDS)
    void readersHeldBackByTheirOwnLinksDoNotKeepOthersQueued() {
        depot = addDepotWithWitness();
        Machine[] trains = new Machine[4];
        Arrays.setAll(trains, i -> fleet.addTrain("train-" + i, "depot-1"));
        fleet.converge();
        buildBacklogFor(trains);
        long startedMillis = fleet.nowMillis();

        fleet.runUntil(() -> Arrays.stream(trains).anyMatch(each -> each.shown().equals(depot.shown())));
        long firstMillis = fleet.nowMillis() - startedMillis;
        Arrays.stream(trains).forEach(this::runUntilCaughtUp);

        assertTrue(firstMillis < 120_000, "about 100 KB at 1 KB a second, as if it had the depot to itself");
        assertTrue(
                fleet.nowMillis() - startedMillis < firstMillis + 60_000, "taking turns would be four times as long");
        finishByDelta();
    }

    @RepeatedTest(SEEDS)
    void aLeaseOutlivesAPowerCutAtTheSource() {
        returnJustInTime();

        depot.cutPower();
        fleet.runFor(ofSeconds(20));
        depot.start();
        runUntilCaughtUp(train);

        finishByDelta();
    }

    @RepeatedTest(SEEDS)
    void aFullDiskBreaksTheLeaseAndTheReaderTakesASnapshot() {
        returnJustInTime();

        depot.leaveRoomFor(0);
        fleet.clients().use(60, 1000);
        keepWriting(depot);
        fleet.runUntil(() -> wasReported(ReplicaEvent.LeaseBroken.class));

        finish();
        assertEquals(1, snapshotsInstalled());
    }

    @RepeatedTest(SEEDS)
    void aPeerFarAheadOnOneWriterAndBehindOnAnotherGetsAndGivesADelta() {
        depot = addDepotWithWitness();
        train = fleet.addTrain("train-1", "depot-1");
        keepWriting(depot, train);
        fleet.runFor(BEYOND_RETENTION);

        finish();
        keepWriting(train);
        Runnable exit = fleet.network().isolate(train);
        fleet.runFor(BEYOND_RETENTION);
        save(depot, 20);
        fleet.runFor(RETENTION.minusSeconds(5));
        exit.run();

        finishByDelta();
    }

    @RepeatedTest(1)
    void fiveHoursAndFiftyEightMinutesIsStillADelta() {
        fleet.limitLogs(new LogLimits(ofHours(6).toMillis(), 1 << 30, 1_000));
        depot = addDepotWithWitness();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.clients().use(60, 1000);
        writeEvery(ofSeconds(10));
        keepWriting(depot, train);
        fleet.runFor(ofMinutes(10));

        Runnable exit = fleet.network().isolate(train);
        fleet.runFor(ofMinutes(58));
        keepWriting();
        // The hours pass sooner with only the depot running.
        List.of(train, fleet.at("witness")).forEach(Machine::kill);
        fleet.runFor(ofHours(5));
        train.start();
        exit.run();
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        runUntilCaughtUp(train);

        finishByDelta();
    }

    /** Leaves a train at the start of a long delta, whose first writes are about to expire. */
    void returnJustInTime() {
        depot = addDepotWithWitness();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        buildBacklogFor(train);
        runUntilMidDelta(train);
    }

    private void buildBacklogFor(Machine... trains) {
        fleet.clients().use(60, 1000);
        keepWriting(depot);
        keepInTunnel(RETENTION.minusSeconds(4), trains);
        keepWriting();
        for (Machine each : trains) {
            fleet.network().setRoute(depot, each, NetworkRoute.slow(1));
        }
    }

    private void finishByDelta() {
        finish();
        assertEquals(0, snapshotsInstalled());
        fleet.runFor(ofSeconds(2));
        assertTrue(depot.process().log().extent().start() > 0, "the log was due to be cut");
    }
}
