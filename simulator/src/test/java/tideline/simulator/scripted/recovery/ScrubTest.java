package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.record.Merge.KEEP;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.merge.RecordState;
import tideline.simulator.scripted.Script;
import tideline.simulator.store.MemoryStore;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.store.api.FileCheck;
import tideline.sync.model.KeyInterval;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message;

/** Rot is planted where no reader goes. That a healthy fleet finds none is checked in every random run. */
class ScrubTest extends Script {
    private static final int STEP_BYTES = 1_000;
    private static final int BYTES_PER_SECOND = 16 * STEP_BYTES;
    private static final Key QUIET = new Key("notes", "m-quiet");

    private Machine depot;
    private Machine train;

    @BeforeEach
    void addFleet() {
        fleet.limitLogs(new LogLimits(Long.MAX_VALUE / 4, 1 << 30, 2_000));
        fleet.tune(new SyncTuning(10, STEP_BYTES, 500, 0, 8, 2, 45_000, BYTES_PER_SECOND));
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(train, Op.PUT, KEEP, QUIET.id(), Field.of("wear", "1"));
        for (int batch = 0; batch < 20; batch++) {
            save(train, 5);
        }
        fleet.converge();
    }

    @RepeatedTest(1)
    void aScrubThatFailsLeavesTheReplicaServing() {
        ((MemoryStore) train.process().store()).plant(QUIET, new RecordState(new byte[] {-1}));
        fleet.runUntil(() -> wasReported(ReplicaEvent.OptionalWorkFailed.class));
        save(train, Op.PUT, KEEP, "later", Field.of("wear", "2"));
        runUntilCaughtUp(depot);
    }

    @RepeatedTest(1)
    void aWrongBitAnywhereInASealedSegmentOrTheLineageIsRepairedBeforeAStartMeetsIt() {
        fleet.runFor(ofSeconds(2));
        String segment = train.disk().list().getFirst();
        train.disk().flipBit(segment, train.disk().sizeOf(segment) / 2);
        fleet.runUntil(() -> scrubOf(train).logFaults() == 1);
        spoil(train, segment, 3);
        fleet.runUntil(() -> scrubOf(train).logFaults() == 2);
        spoil(train, "lineage", 40);
        fleet.runUntil(() -> scrubOf(train).logFaults() == 3);

        train.cutPower();
        train.start();
        fleet.runFor(ofSeconds(10));

        assertEquals(0, scrubOf(train).logFaults());
        assertEquals(0, train.process().log().extent().start());
        finish();
    }

    @RepeatedTest(1)
    void aSegmentBeyondRepairIsKeptAndNotServed() {
        fleet.runFor(ofSeconds(2));
        String segment = depot.disk().list().getFirst();
        spoil(depot, segment, depot.disk().sizeOf(segment) / 2);

        fleet.runUntil(() -> scrubOf(depot).logFaults() == 1);

        fleet.addTrain("train-2", "depot-1");
        finish();
        assertEquals(1, snapshotsInstalled());
        assertTrue(depot.disk().list().contains(segment));
    }

    @RepeatedTest(SEEDS)
    void aRecordThatOneSideHasLostIsFoundUnderLoadAndBothAreTold() {
        keepWriting(depot, train);
        Machine wrong = fleet.random().nextBoolean() ? depot : train;

        ((MemoryStore) wrong.process().store()).plant(QUIET, RecordState.EMPTY);

        assertBothNameTheQuietRecord();
    }

    @RepeatedTest(1)
    void soIsOneThatHasGoneBackToAnOldValue() {
        RecordState old = train.process().store().shown().stateOf(QUIET);
        save(train, Op.PATCH, KEEP, QUIET.id(), Field.of("wear", "2"));
        fleet.converge();
        keepWriting(depot, train);

        ((MemoryStore) depot.process().store()).plant(QUIET, old);

        assertBothNameTheQuietRecord();
    }

    @RepeatedTest(1)
    void itKeepsToItsRateAndStandsStillDuringACatchUp() {
        long before = scrubOf(train).bytes();
        fleet.runFor(ofSeconds(20));
        long read = scrubOf(train).bytes() - before;
        assertTrue(read > 0 && read <= 20 * BYTES_PER_SECOND, read + " bytes");

        keepWriting(depot);
        keepInTunnel(ofSeconds(20), train);
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        fleet.runUntil(() -> train.state() == ReplicaState.CATCHING_UP);
        fleet.runFor(ofSeconds(1));
        long atStart = scrubOf(train).bytes();
        fleet.runFor(ofSeconds(3));

        assertEquals(ReplicaState.CATCHING_UP, train.state());
        assertEquals(atStart, scrubOf(train).bytes());
    }

    @RepeatedTest(1)
    void aRestartGoesOnFromWhereTheComparisonHadGot() {
        List<KeyInterval> asked = new ArrayList<>();
        fleet.network().eavesdrop((_, _, message) -> {
            if (message instanceof Message.CompareRange request) {
                asked.add(request.keys());
            }
        });
        fleet.runUntil(() -> train.disk().list().contains("scrub"));
        train.kill();
        asked.clear();

        train.start();
        fleet.runUntil(() -> !asked.isEmpty());

        assertNotNull(asked.getFirst().after());
    }

    @RepeatedTest(1)
    void aPassOverTheStoresFilesKeepsToItsRateAndEndsThoughMoreAreMade() {
        List<Integer> checked = new ArrayList<>();
        addFiles(1, 3, checked);
        fleet.runUntil(() -> !checked.isEmpty());
        addFiles(4, 5, checked);

        fleet.runFor(ofSeconds(1));
        assertEquals(List.of(1), checked);

        fleet.runUntil(() -> checked.size() == 8);
        assertEquals(List.of(1, 2, 3, 1, 2, 3, 4, 5), checked);
    }

    @RepeatedTest(1)
    void aRestartGoesOnFromTheFileThatWasReached() {
        List<Integer> checked = new ArrayList<>();
        addFiles(1, 100, checked);
        fleet.runUntil(() -> checked.size() == 20);
        train.kill();
        checked.clear();

        train.start();
        addFiles(1, 100, checked);
        fleet.runUntil(() -> !checked.isEmpty());

        assertTrue(checked.getFirst() > 10 && checked.getFirst() <= 21, checked::toString);
    }

    /** Each takes two seconds of the store's half of the rate. */
    private void addFiles(int first, int last, List<Integer> checked) {
        var store = (MemoryStore) train.process().store();
        IntStream.rangeClosed(first, last)
                .forEach(file -> store.addFile(new FileCheck(file, BYTES_PER_SECOND, () -> checked.add(file))));
    }

    private void assertBothNameTheQuietRecord() {
        fleet.runUntil(
                () -> Stream.of(depot, train).allMatch(each -> scrubOf(each).divergences() > 0));
        for (Machine machine : List.of(depot, train)) {
            ReplicaStatus.Divergence found = scrubOf(machine).lastDivergence();
            assertTrue(found.after() == null || Key.ORDER.compare(found.after(), QUIET) < 0, found::toString);
            assertTrue(found.through() == null || Key.ORDER.compare(found.through(), QUIET) >= 0, found::toString);
            assertFalse(found.after() == null && found.through() == null, "a range is only a part of the store");
        }
    }

    private static void spoil(Machine machine, String file, long offset) {
        for (int i = 0; i < 4; i++) {
            machine.disk().flipBit(file, offset + i);
        }
    }

    private static ReplicaStatus.Scrub scrubOf(Machine machine) {
        return machine.status().scrub();
    }
}
