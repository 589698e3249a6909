package tideline.simulator.scripted.catchup;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.record.Merge.KEEP;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.ClockMap;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Op;
import tideline.simulator.model.Milestone;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Socket;
import tideline.sync.model.CatchUpMode;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.TransferPlan;
import tideline.sync.wire.Message;

/** Who may drop tombstones and when, and what becomes of a replica that has missed some. */
class ReclaimingTest extends Script {
    private static final Duration AFTER = ofSeconds(10);

    private static final int RECORDS = 200;

    private Machine depot;
    private Machine train;

    @BeforeEach
    void reclaimSoon() {
        fleet.reclaimAfter(AFTER.toMillis());
    }

    @RepeatedTest(SEEDS)
    void aTombstoneIsKeptForItsTimeAndIsGoneWithinAsLongAgain() {
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        putThenDelete();

        fleet.runFor(AFTER.minusSeconds(1));
        assertTrue(keepsTombstone(depot) && keepsTombstone(train));
        fleet.runFor(AFTER);
        assertFalse(keepsTombstone(depot) || keepsTombstone(train));
    }

    @RepeatedTest(SEEDS)
    void aTrainThatWasAwayForLongerKeepsItsWritesAndLearnsOfTheDelete() {
        leaveBeforeADelete();
        fleet.network().heal();
        finish();

        assertTrue(wasReported(ReplicaEvent.SnapshotJoined.class));
        assertNull(read(train, "deleted"));
        assertNotNull(read(depot, "unsent"));
    }

    @RepeatedTest(SEEDS)
    void aJoinIsThrownAwayIfAnotherDepotBringsAValueThatItsSourceHadRemoved() {
        fleet.name("railway");
        depot = addDepotWithWitness();
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        Machine stale = fleet.addDepot("depot-2");
        Machine courier = fleet.addTrain("courier", "depot-2", "depot-1");
        fleet.runFor(ofSeconds(3));
        save(courier, Op.PUT, KEEP, "deleted", Field.of("v", "1"));
        runUntilCaughtUp(stale);
        fleet.network().separate(courier, stale);
        runUntilCaughtUp(depot);
        save(depot, Op.DELETE, KEEP, "deleted");
        for (int record = 0; record < 50; record++) {
            save(depot, Op.PUT, KEEP, "r" + record, Field.of("v", "1"));
        }
        fleet.runFor(BEYOND_RETENTION);

        fleet.catchUp(CatchUpMode.EXACT);
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        runUntilReceived(train, 10, Message.Chunk.class::isInstance);
        Runnable back = fleet.network().separate(train, depot);
        fleet.runUntil(() -> read(train, "deleted") != null);
        fleet.network().separate(train, stale);
        back.run();
        fleet.runUntil(() -> snapshotsInstalled() > 0);

        assertEquals(1, fleet.milestones().of(Milestone.TRANSFER_STALE));
        assertNull(read(train, "deleted"));
    }

    @RepeatedTest(SEEDS)
    void anAbsentDepotHoldsReclaimingBackAcrossRestartsForThirtyDays() {
        List<Machine> depots = addDepots(2);
        depot = depots.getFirst();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(1));
        fleet.network().isolate(depots.getLast());
        putThenDelete();
        restartDepotAfter(ofDays(29));

        assertTrue(keepsTombstone(depot) && keepsTombstone(train));
        assertTrue(depot.status().reclaiming().heldBackBy().contains("depot-2"));
        restartDepotAfter(ofDays(2));
        assertFalse(keepsTombstone(depot) || keepsTombstone(train));
        finish();
    }

    /** It may have been a stolen train, which called itself a depot for a moment. */
    @RepeatedTest(SEEDS)
    void butNotOnceItIsRevoked() {
        depot = addDepots(2).getFirst();
        Machine thief = fleet.addDepot("stolen", "depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(1));
        fleet.network().isolate(thief);
        putThenDelete();
        fleet.runFor(AFTER.multipliedBy(3));
        assertTrue(keepsTombstone(depot));

        fleet.revoke(thief.certificate());

        fleet.runFor(AFTER);
        assertFalse(keepsTombstone(depot) || keepsTombstone(train));
    }

    @RepeatedTest(SEEDS)
    void aWallClockThatIsPutRightBetweenTwoRunsAgesNothing() {
        List<Machine> depots = addDepots(2);
        depot = depots.getFirst();
        train = fleet.addTrain("train-1", "depot-1");
        depot.jumpWallClock(-ofDays(365).toMillis());
        fleet.converge();
        fleet.runFor(ofSeconds(1));
        fleet.network().isolate(depots.getLast());
        putThenDelete();
        fleet.runFor(AFTER);
        depot.kill();
        depot.jumpWallClock(ofDays(365).toMillis());
        depot.start();
        fleet.runFor(AFTER.multipliedBy(3));

        assertTrue(keepsTombstone(depot));
        assertTrue(depot.status().reclaiming().heldBackBy().contains("depot-2"));
    }

    @RepeatedTest(SEEDS)
    void runningTimeAddsUpOverRunsThatAreEachShorterThanATombstoneIsKept() {
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        putThenDelete();
        for (int run = 0; run < 5; run++) {
            fleet.runFor(AFTER.minusSeconds(2));
            depot.kill();
            depot.start();
        }
        assertFalse(keepsTombstone(depot));
    }

    @RepeatedTest(SEEDS)
    void aDepotWithNoPeerAndATrainWithNoDepotReclaimNothing() {
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().isolate(train);
        for (Machine each : List.of(depot, train)) {
            save(each, Op.PUT, KEEP, "deleted", Field.of("v", "1"));
            save(each, Op.DELETE, KEEP, "deleted");
        }
        fleet.runFor(AFTER.multipliedBy(5));
        assertTrue(keepsTombstone(depot) && keepsTombstone(train));
    }

    @RepeatedTest(SEEDS)
    void aTransferThatBeganBeforeTheReclaimedMapIsGivenUpAtOnce() {
        beginSlowSnapshot();
        train.kill();
        save(depot, Op.DELETE, KEEP, "r0");
        fleet.runFor(BEYOND_RETENTION.multipliedBy(2));
        int[] chunks = {0};
        fleet.network()
                .eavesdrop((_, to, message) -> chunks[0] += to == train && message instanceof Message.Chunk ? 1 : 0);
        train.start();
        fleet.runUntil(() -> snapshotsInstalled() > 0);

        assertTrue(chunks[0] < 1.4 * RECORDS, chunks[0] + " chunks");
        finish();
    }

    /** A join compares the snapshot with the store, and this value is only among what is staged. */
    @RepeatedTest(SEEDS)
    void soIsOneWhoseFirstPassStagedAValueThatIsReclaimedBeforeItsSecond() {
        beginSlowSnapshot();
        runUntilReceived(train, RECORDS - 20, Message.Chunk.class::isInstance);
        depot.kill();
        depot.start();
        for (int record = 0; record < 40; record++) {
            save(depot, Op.PUT, KEEP, "tail" + record, Field.of("v", "1"));
        }
        runUntilReceived(
                train,
                1,
                message -> message instanceof Message.PlanChosen(var _, var plan) && plan == TransferPlan.TAIL);
        Runnable exit = fleet.network().isolate(train);
        save(depot, Op.DELETE, KEEP, "r0");
        fleet.runFor(BEYOND_RETENTION.multipliedBy(2));
        assertEquals(0, snapshotsInstalled());

        exit.run();
        fleet.runUntil(() -> snapshotsInstalled() > 0);

        assertNull(read(train, "r0"));
        assertEquals(1, fleet.milestones().of(Milestone.TRANSFER_STALE));
        finish();
    }

    @RepeatedTest(SEEDS)
    void reclaimingWaitsForASnapshotThatIsBeingSentButNotForLong() {
        fleet.reclaimAfter(4_000);
        Machine source = addDepotWithWitness();
        Machine slow = fleet.addTrain("slow", "depot-1");
        fleet.converge();
        fleet.clients().use(2_000, 1000);
        keepWriting(source);
        keepInTunnel(BEYOND_RETENTION.multipliedBy(3), slow);
        fleet.network().setRoute(source, slow, NetworkRoute.slow(1));
        runUntilReceived(slow, 2, Message.Chunk.class::isInstance);

        ClockMap before = source.process().store().reclaimed();
        fleet.runFor(ofSeconds(20));
        assertEquals(before, source.process().store().reclaimed());
        fleet.runFor(ofSeconds(15));
        assertNotEquals(before, source.process().store().reclaimed());
        assertEquals(0, snapshotsInstalled());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainReclaimsNothingWhileASnapshotIsStaged() {
        beginSlowSnapshot(this::putThenDelete);
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        runUntilReceived(train, 1, Message.ReclaimedMap.class::isInstance);
        fleet.runFor(ofSeconds(2));

        assertEquals(0, snapshotsInstalled());
        assertTrue(keepsTombstone(train) && !keepsTombstone(depot));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aSpoolThatComesBackAfterItsValuesWereDeletedAndReclaimedIsRefused() {
        // Long enough that the snapshot is trimmed, and so is not watched as a join would be.
        fleet.reclaimAfter(BEYOND_RETENTION.multipliedBy(2).toMillis());
        beginSlowSnapshot();
        byte[] spool = train.disk().readAll("incoming-snapshot");
        fleet.converge();
        save(depot, Op.DELETE, KEEP, "r0");
        fleet.runFor(BEYOND_RETENTION.multipliedBy(4));

        train.kill();
        train.disk().replace("incoming-snapshot", spool);
        train.start();
        fleet.runFor(ofSeconds(1));
        assertEquals(1, fleet.milestones().of(Milestone.TRANSFER_STALE));
    }

    @RepeatedTest(SEEDS)
    void aTrainsOwnWritesAreNotReclaimedWhileItsWholeSnapshotAdvances() {
        List<Machine> depots = addDepots(2);
        depot = depots.getFirst();
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        for (int record = 0; record < 3 * RECORDS; record++) {
            save(depot, Op.PUT, KEEP, "r" + record, Field.of("v", "1"));
        }
        fleet.runFor(BEYOND_RETENTION);
        depots.forEach(each -> fleet.network().setRoute(each, train, NetworkRoute.slow(2)));
        exit.run();
        writeEvery(ofSeconds(1));
        keepWriting(train);

        int stays = 0;
        for (; stays < 11 && snapshotsInstalled() == 0; stays++) {
            Runnable back = fleet.network().separate(train, depots.get(stays % 2));
            List.copyOf(train.sockets()).forEach(Socket::reset);
            fleet.runFor(ofSeconds(8));
            back.run();
        }

        assertTrue(stays > 3, "the snapshot must outlast the time for which tombstones are kept");
        assertEquals(0, fleet.milestones().of(Milestone.TRANSFER_STALE));
        assertEquals(1, snapshotsInstalled());
        finish();
    }

    private void beginSlowSnapshot() {
        beginSlowSnapshot(() -> {});
    }

    private void beginSlowSnapshot(Runnable beforeTheTunnel) {
        depot = addDepotWithWitness();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        beforeTheTunnel.run();
        Runnable exit = fleet.network().isolate(train);
        for (int record = 0; record < RECORDS; record++) {
            save(depot, Op.PUT, KEEP, "r" + record, Field.of("v", "1"));
        }
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().setRoute(depot, train, NetworkRoute.slow(2));
        exit.run();
        runUntilReceived(train, 10, Message.Chunk.class::isInstance);
    }

    private void restartDepotAfter(Duration time) {
        fleet.runFor(AFTER);
        // Time runs on for a paused process, and costs the simulator nothing.
        writeEvery(ofDays(1));
        fleet.machines().forEach(machine -> machine.loop().pause());
        fleet.runFor(time);
        fleet.machines().forEach(machine -> machine.loop().resume());
        fleet.runFor(AFTER);
        depot.kill();
        depot.start();
        fleet.runFor(AFTER.multipliedBy(3));
    }

    private void leaveBeforeADelete() {
        depot = addDepotWithWitness();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(depot, Op.PUT, KEEP, "deleted", Field.of("v", "1"));
        runUntilCaughtUp(train);
        fleet.network().isolate(train);
        save(train, Op.PUT, KEEP, "unsent", Field.of("v", "1"));
        save(depot, Op.DELETE, KEEP, "deleted");
        fleet.runFor(BEYOND_RETENTION);
        assertFalse(keepsTombstone(depot));
    }

    private void putThenDelete() {
        fleet.runUntil(
                () -> train.isUp() && !train.status().links().isEmpty() && train.state() != ReplicaState.RESTORING);
        save(depot, Op.PUT, KEEP, "deleted", Field.of("v", "1"));
        save(depot, Op.DELETE, KEEP, "deleted");
        runUntilCaughtUp(train);
    }

    /** The simulated sweep finishes at a flush. */
    private static boolean keepsTombstone(Machine machine) {
        machine.process().store().flush();
        return !machine.process()
                .store()
                .shown()
                .stateOf(new Key("notes", "deleted"))
                .isEmpty();
    }
}
