package tideline.simulator.scripted.catchup;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.Verdict;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.model.Milestone;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Socket;
import tideline.sync.host.Lane;
import tideline.sync.model.CatchUpMethod;
import tideline.sync.model.CatchUpMode;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message;

/** When a gap that the log covers comes compacted, and when it must not. */
class CompactionTest extends Script {
    private static final int GAP_WRITES = 300;
    private static final int RECORDS = 20;
    private static final NetworkRoute RADIO = NetworkRoute.slow(2);

    private final List<Message> heardByTrain = new ArrayList<>();
    private Machine depot;
    private Machine train;

    @BeforeEach
    void keepLogsForLong() {
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        fleet.tune(new SyncTuning(10, 500, 500, 0, 8, 2, 10_000, 0));
    }

    @RepeatedTest(SEEDS)
    void aGapThatTheLinkIsTooSlowForComesCompacted() {
        leave();
        missRewrites();
        returnOver(RADIO);
        runUntilReceived(train, 1, Message.Chunk.class::isInstance);
        ReplicaStatus.Link link = train.status().links().getFirst();
        assertEquals(CatchUpMethod.COMPACTED, link.incoming().method());
        assertEquals(Verdict.Kind.DELTA, link.incoming().verdict());
        runUntilCaughtUp(train);
        finish();

        assertEquals(1, received().compacted());
        assertEquals(0, received().snapshots());
        assertTrue(received().writes() < GAP_WRITES / 4, received()::toString);
    }

    @RepeatedTest(SEEDS)
    void aLinkThatIsResetBeforeAnyEstimateCanCrossStillSwitches() {
        leave();
        missRewrites();
        returnOver(RADIO);
        boolean[] isStreaming = {false};
        fleet.network().eavesdrop((from, _, message) -> {
            if (from == train && (message instanceof Message.Ack || message instanceof Message.Request)) {
                isStreaming[0] = message instanceof Message.Ack;
            }
            if (message instanceof Message.EstimateWanted && isStreaming[0]) {
                fleet.timeline().after(0, () -> List.copyOf(train.sockets()).forEach(Socket::reset));
            }
        });
        runUntilCaughtUp(train);
        finish();
        assertEquals(1, received().compacted());
    }

    @RepeatedTest(SEEDS)
    void aReplicaThatAsksForExactGetsEveryWrite() {
        fleet.catchUp(CatchUpMode.EXACT);
        leave();
        missRewrites();
        returnOver(RADIO);
        assertEveryWriteArrives();
    }

    @RepeatedTest(SEEDS)
    void aBusySourceAndABusyTrainOnAFastLinkCauseNoSwitch() {
        leave();
        missRewrites();
        depot.slowDown(Lane.BULK, 4_000);
        train.slowDown(Lane.BULK, 4_000);
        long startedMillis = fleet.nowMillis();
        returnOver(NetworkRoute.FAST);
        assertEveryWriteArrives();
        assertTrue(fleet.nowMillis() - startedMillis > 60_000);
    }

    @RepeatedTest(SEEDS)
    void aGapThatTheTrainsOwnCoresAreTooSlowForComesCompacted() {
        fleet.limitBatches(200);
        leave();
        missRewrites();
        train.weakenCore(400);

        returnOver(NetworkRoute.FAST);

        runUntilCaughtUp(train);
        assertEquals(1, received().compacted());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aScanForOneTrainIsNotHeldUpByAScanForAnotherThatTheLogCanServe() {
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().isolate(train);
        missRewrites();
        Machine first = fleet.addTrain("train-2", "depot-1");
        runUntilCaughtUp(first);
        Runnable exit = fleet.network().isolate(first);
        fleet.runFor(ofSeconds(11));
        miss(write -> "r" + write % RECORDS, GAP_WRITES / 2);
        fleet.network().setRoute(depot, first, RADIO);
        exit.run();
        runUntilReceived(first, 1, Message.PlanChosen.class::isInstance);
        depot.slowDown(Lane.BULK, 2_000);
        runUntilReceived(first, 1, Message.Offer.class::isInstance);

        returnOver(RADIO);
        fleet.network().setRoute(depot, first, RADIO);

        runUntilReceived(train, 1, Message.Estimate.class::isInstance);
        assertEquals(1, fleet.milestones().of(Milestone.SWITCHED_TO_COMPACTED));
        depot.slowDown(Lane.BULK, 0);
        runUntilCaughtUp(train);
        assertEquals(1, received().compacted());
        finish();
    }

    @RepeatedTest(SEEDS)
    void whereNothingIsOverwrittenTheDeltaGoesOnAndTheSourceIsSeldomAsked() {
        leave();
        miss(write -> "r" + write);
        returnOver(RADIO);
        assertEveryWriteArrives();
        long estimates =
                heardByTrain.stream().filter(Message.Estimate.class::isInstance).count();
        assertTrue(estimates >= 1 && estimates <= 5, estimates + " estimates");
    }

    @RepeatedTest(SEEDS)
    void aSourceWithNoRoomForASnapshotOffersNone() {
        leave();
        missRewrites();
        runUntilOutboxIsEmpty(depot);
        depot.leaveRoomFor(2_000);
        returnOver(RADIO);
        assertEveryWriteArrives();
    }

    @RepeatedTest(SEEDS)
    void aSourceWhoseDiskFillsInMidTransferFinishesItOnceThereIsRoom() {
        leave();
        missRewrites();
        returnOver(RADIO);
        runUntilReceived(train, 3, Message.Chunk.class::isInstance);
        depot.leaveRoomFor(0);
        keepWriting(depot);
        runUntilReceived(train, 1, Message.End.class::isInstance);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainInstallsNoCompactedTransferUntilItsOwnWritesAreOnAPeer() {
        leave();
        missRewrites();
        save(train, 5);
        depot.slowDown(Lane.COMMIT, 1_000_000);
        returnOver(RADIO);
        runUntilReceived(train, 1, Message.SnapshotSent.class::isInstance);
        // Meanwhile it goes on write by write.
        runUntilMidDelta(train);

        assertTrue(train.status().unsentWrites() > 0);
        assertEquals(0, received().compacted());
        depot.kill();
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainThatMovesBetweenPartitionedDepotsCausesNoSnapshot() {
        Machine other = leaveTwoDepots();
        Machine bystander = fleet.addTrain("bystander", "depot-2");
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        fleet.network().separate(depot, other);
        Runnable arrive = fleet.network().separate(train, other);
        missRewrites();
        fleet.network().setRoute(depot, train, RADIO);
        exit.run();
        runUntilCaughtUp(train);

        fleet.network().separate(train, depot);
        arrive.run();
        keepWriting(train, other, bystander);
        fleet.runFor(ofSeconds(120));
        finish();
        assertEquals(0, received().compacted(), "no other depot held those writes");
        assertEquals(0, snapshotsInstalled());
    }

    @RepeatedTest(SEEDS)
    void aDepotThatRestartsInAPartitionStillWaitsAWhileForAPeerDepotThatItDoesNotList() {
        depot = fleet.addDepot("depot-1", "depot-2");
        fleet.addDepot("depot-3", "depot-1");
        Machine other = fleet.addDepot("depot-2");
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.addTrain("bystander", "depot-2");
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        fleet.network().separate(depot, other);
        Runnable arrive = fleet.network().separate(train, other);
        missRewrites();
        fleet.network().setRoute(depot, train, RADIO);
        exit.run();
        runUntilCaughtUp(train);

        other.restartWith(other.settings());
        fleet.network().separate(train, depot);
        arrive.run();
        fleet.runUntil(() -> "depot-2".equals(train.status().source()));
        fleet.runFor(ofSeconds(18));
        finish();

        assertEquals(1, received().compacted());
        assertEquals(0, snapshotsInstalled());
    }

    @RepeatedTest(SEEDS)
    void afterTwoAbandonedTransfersItGoesWriteByWrite() {
        Machine other = leaveTwoDepots();
        // Each side of the partition needs a second depot, or it offers nothing compacted.
        fleet.addDepot("depot-3", "depot-1");
        fleet.addDepot("depot-4", "depot-2");
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        fleet.network().separate(depot, other);
        missRewrites();
        for (int write = 0; write < GAP_WRITES; write++) {
            save(other, Op.PUT, Merge.LATEST, "other" + write % RECORDS, noise());
        }
        fleet.network().setRoute(depot, train, RADIO);
        fleet.network().setRoute(other, train, RADIO);
        exit.run();
        for (Machine away : List.of(other, depot)) {
            Runnable reachable = fleet.network().separate(train, away);
            runUntilReceived(train, 3, Message.KeyReached.class::isInstance);
            reachable.run();
        }

        fleet.network().separate(train, other);
        fleet.runUntil(() -> train.shown().containsAll(depot.shown()));
        assertEquals(2, fleet.milestones().of(Milestone.SWITCHED_TO_COMPACTED));
        assertEquals(0, received().compacted());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotThatCaughtUpAfterTheLastWriteOffersACompactedTransfer() {
        Machine other = leaveTwoDepots();
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        Runnable join = fleet.network().separate(depot, other);
        missRewrites();
        join.run();
        runUntilCaughtUp(other);
        fleet.runFor(ofSeconds(5));

        fleet.network().separate(train, depot);
        fleet.network().setRoute(other, train, RADIO);
        exit.run();

        runUntilCaughtUp(train);
        assertEquals(1, received().compacted());
        assertTrue(received().writes() < GAP_WRITES / 4, received()::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void whatWasWrittenWhileATransferWasCutComesCompactedToo() {
        Machine other = leaveTwoDepots();
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        Runnable arrive = fleet.network().separate(train, other);
        missRewrites();
        List.of(depot, other).forEach(each -> fleet.network().setRoute(each, train, RADIO));
        exit.run();
        runUntilReceived(train, 3, Message.KeyReached.class::isInstance);
        fleet.network().separate(train, depot);
        miss(write -> "r" + write % RECORDS, 3 * GAP_WRITES);
        fleet.runFor(ofSeconds(5));

        long arrivedMillis = fleet.nowMillis();
        arrive.run();

        runUntilCaughtUp(train);
        long tookMillis = fleet.nowMillis() - arrivedMillis;
        assertTrue(tookMillis < 30_000, tookMillis + " ms");
        assertEquals(1, received().compacted());
        finish();
    }

    private void assertEveryWriteArrives() {
        runUntilCaughtUp(train);
        assertEquals(GAP_WRITES, received().writes());
        assertFalse(wasReported(ReplicaEvent.SwitchedToCompacted.class));
    }

    private void leave() {
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().isolate(train);
        fleet.runFor(ofSeconds(11));
    }

    /** Returns the second. */
    private Machine leaveTwoDepots() {
        List<Machine> depots = addDepots(2);
        depot = depots.getFirst();
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        return depots.getLast();
    }

    private void missRewrites() {
        miss(write -> "r" + write % RECORDS);
    }

    private void miss(IntFunction<String> idOfWrite) {
        miss(idOfWrite, GAP_WRITES);
    }

    private void miss(IntFunction<String> idOfWrite, int writes) {
        for (int write = 0; write < writes; write++) {
            save(depot, Op.PUT, Merge.LATEST, idOfWrite.apply(write), noise());
            fleet.runFor(ofMillis(50));
        }
    }

    private void returnOver(NetworkRoute route) {
        fleet.network().heal();
        fleet.network().setRoute(depot, train, route);
        fleet.network().eavesdrop((_, to, message) -> {
            if (to == train) {
                heardByTrain.add(message);
            }
        });
    }

    private Field noise() {
        RandomGenerator random = fleet.random();
        return Field.of(
                "v",
                random.ints(300, 'a', 'z' + 1)
                        .mapToObj(Character::toString)
                        .collect(Collectors.joining("", "\"", "\"")));
    }

    private ReplicaStatus.Received received() {
        return train.status().received();
    }
}
