package tideline.simulator.scripted.scope;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.model.Milestone;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.Machine;
import tideline.store.api.StoreDamagedException;
import tideline.sync.host.Lane;
import tideline.sync.model.CatchUpMode;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message;

class RangeSnapshotTest extends RangeScript {
    @RepeatedTest(SEEDS)
    void aNewTrainBelowTheCutoffIsSentOnlyItsOwnRecords() {
        startDepots();
        fleet.runFor(BEYOND_RETENTION);
        int[] chunks = {0};
        fleet.network().eavesdrop((_, _, message) -> chunks[0] += message instanceof Message.KeyReached ? 1 : 0);
        addTrain(NARROW);
        assertEquals(
                depot.process().store().shown().records().keySet().stream()
                        .filter(NARROW::contains)
                        .count(),
                chunks[0]);
        finishWith(NARROW);
    }

    @RepeatedTest(SEEDS)
    void trainsShareAScanOnlyIfTheirScopesAreTheSame() {
        startDepots();
        fleet.runFor(BEYOND_RETENTION);
        fleet.addScopedTrain("train-2", WIDE, "depot-1");
        fleet.addScopedTrain("train-3", WIDE, "depot-1");
        fleet.addTrain("train-4", "depot-1");
        train = fleet.addScopedTrain("train-1", NARROW, "depot-1");
        finishWith(NARROW);
        assertEquals(3, scans());
    }

    @RepeatedTest(SEEDS)
    void aSnapshotOfRangesGoesOnAtAnotherDepotAfterACrash() {
        startWith(WIDE);
        keepWriting(depot, otherDepot, train);
        keepInTunnel(BEYOND_RETENTION, train);
        depot.slowDown(Lane.BULK, 100, 200);
        otherDepot.slowDown(Lane.BULK, 100, 200);
        runUntilMidSnapshot();
        Machine source = fleet.at(train.status().source());
        train.kill();
        fleet.network().separate(train, source);
        train.start();
        runUntilCurrentWith(WIDE);
        assertTrue(wasReported(ReplicaEvent.TransferResumed.class));
        assertFalse(wasReported(ReplicaEvent.TransferDiscarded.class));
        finishWith(WIDE);
    }

    @RepeatedTest(SEEDS)
    void aRecordThatWasDeletedAndReclaimedDuringATunnelGoesFromTheScope() {
        fleet.reclaimAfter(10_000);
        startWith(WIDE);
        save(train, Op.PUT, Merge.KEEP, "gone", Field.of("a", "1"));
        runUntilCaughtUp(depot);
        Runnable exit = fleet.network().isolate(train);
        save(depot, Op.DELETE, Merge.KEEP, "gone");
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        exit.run();
        finishWith(WIDE);
        assertTrue(wasReported(ReplicaEvent.SnapshotJoined.class));
        assertNull(read(train, "gone"));
    }

    @RepeatedTest(SEEDS)
    void aLongGapComesCompactedFromAPreparedSnapshotEvenOnAFastLink() {
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        fleet.tune(new SyncTuning(3, 100, 500, 0, 8, 2, 45_000, 0));
        fleet.catchUp(CatchUpMode.AUTO);
        fleet.prepareSnapshots(true);
        startWith(WIDE);
        Runnable exit = fleet.network().isolate(train);
        IntStream.range(0, 50).forEach(_ -> save(depot, 20));
        runUntilCaughtUp(otherDepot);
        fleet.runFor(ofSeconds(15));
        exit.run();
        finishWith(WIDE);
        assertEquals(1, fleet.milestones().of(Milestone.COMPACTED_INSTALLED));
        assertEquals(0, scans());
    }

    @RepeatedTest(SEEDS)
    void aDamagedStoreIsReplacedByASpareWithTheSameScope() {
        startWith(WIDE);
        keepWriting(depot, train);
        fleet.runFor(BEYOND_RETENTION);
        train.replica().noteDamage(new StoreDamagedException("a bad block"));
        fleet.runUntil(() -> wasReported(ReplicaEvent.StoreGivenUp.class));
        fleet.network().isolate(train);
        WriteSet shown = train.shown();
        train.replaceStore();
        assertTrue(train.shown().containsAll(shown));
        assertEquals(WIDE, held());
        finishWith(WIDE);
    }

    @RepeatedTest(SEEDS)
    void aTrainThatLosesItsStoreAndOutboxDoesNotTakeItsOldLogForAWiderScope() {
        fleet.loseOutboxesWithLogs();
        startWith(NARROW);
        train.loseStore();
        train.restartWith(train.settings().withScope(WIDE));
        finishWith(WIDE);
    }
}
