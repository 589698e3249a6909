package tideline.simulator.scripted.scope;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.RangeSet;
import tideline.simulator.model.Milestone;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Revert;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.ScopeState;
import tideline.sync.model.Wait;

class ScopeChangeTest extends RangeScript {
    @RepeatedTest(SEEDS)
    void narrowingNeedsNoLinkAndOutlastsAPowerCut() {
        startWith(WIDE);
        fleet.network().isolate(train);
        changeScope(NARROW);
        assertEquals(NARROW, held());
        train.cutPower();
        train.start();
        assertEquals(NARROW, held());
        assertTrue(recordsOf(train).stream().allMatch(record -> NARROW.contains(record.key())));
        finishWith(NARROW);
    }

    @RepeatedTest(SEEDS)
    void otherFlagsOverruleAScopeThatWasChosenWhileRunning() {
        startWith(WIDE);
        changeScope(NARROW);
        RangeSet notes = RangeSet.parse(List.of("notes", "defects/D2"));
        train.restartWith(train.settings().withScope(notes));
        finishWith(notes);
    }

    @RepeatedTest(SEEDS)
    void wideningEndsThoughTheTrainNeverStopsWritingToTheAddedRanges() {
        startWith(NARROW);
        writeEvery(ofMillis(20));
        keepWriting(depot, train);
        changeScope(WIDE);
        assertEquals(NARROW, held());
        assertEquals(ReplicaState.CATCHING_UP, train.state());
        runUntilCurrentWith(WIDE);
        finishWith(WIDE);
    }

    @RepeatedTest(SEEDS)
    void aRecordThatTheTrainDeletedBeforeOrDuringTheWideningIsNeverShown() {
        startWith(NARROW);
        save(depot, Op.PUT, Merge.KEEP, "before", Field.of("a", "1"));
        save(depot, Op.PUT, Merge.KEEP, "during", Field.of("a", "1"));
        runUntilCaughtUp(train);
        Runnable exit = fleet.network().isolate(train);
        save(train, Op.DELETE, Merge.KEEP, "before");
        changeScope(WIDE);
        exit.run();
        runUntilMidSnapshot();
        save(train, Op.DELETE, Merge.KEEP, "during");
        fleet.runUntil(() -> held().equals(WIDE));
        assertNull(read(train, "before"));
        assertNull(read(train, "during"));
        finishWith(WIDE);
    }

    @RepeatedTest(SEEDS)
    void aFullTrainKeepsEverythingUntilItsWipedDepotHasBeenRefilled() {
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        runUntilCurrentWith(RangeSet.ALL);
        save(depot, 100);
        runUntilCaughtUp(train);
        fleet.runFor(BEYOND_RETENTION);
        depot.restore(DiskImage.blank());
        train.restartWith(train.settings().withScope(NARROW));
        fleet.runFor(ofSeconds(20));
        assertEquals(RangeSet.ALL, held());
        depot.start();
        runUntilCurrentWith(NARROW);
        fleet.addTrain("witness", "depot-1");
        finishWith(NARROW);
    }

    @RepeatedTest(SEEDS)
    void aTrainThatHasBecomeFullCanRefillItsWipedDepot() {
        depot = fleet.addDepot("depot-1");
        train = fleet.addScopedTrain("train-1", NARROW, "depot-1");
        runUntilCurrentWith(NARROW);
        keepWriting(depot, train);
        fleet.runFor(ofSeconds(10));
        train.restartWith(train.settings().withScope(RangeSet.ALL));
        runUntilCurrentWith(RangeSet.ALL);
        finishWith(RangeSet.ALL);
        depot.restore(DiskImage.blank());
        depot.start();
        finishWith(RangeSet.ALL);
    }

    @RepeatedTest(SEEDS)
    void aPowerCutAtAnyStepOfAChangeLeavesTheHeldRangesRight() {
        startWith(NARROW);
        keepWriting(depot, train);
        writeEvery(ofSeconds(1));
        for (int operations = 1;
                operations < 90;
                operations += 1 + fleet.random().nextInt(4)) {
            for (RangeSet wanted : List.of(WIDE, RangeSet.ALL, NARROW)) {
                changeScope(wanted);
                train.cutPowerAfter(operations);
                runUntilCurrentWith(wanted);
                train.repair();
            }
        }
        assertTrue(fleet.milestones().of(Milestone.POWER_CUT_MID_WRITE) > 10);
        finishWith(NARROW);
    }

    @RepeatedTest(SEEDS)
    void aStoreThatIsLostAfterAWideningIsNotRefilledFromTheNarrowerSlices() {
        startWith(NARROW);
        changeScope(WIDE);
        runUntilCurrentWith(WIDE);
        train.loseStore();
        train.start();
        finishWith(WIDE);
    }

    @RepeatedTest(SEEDS)
    void aTrainSaysThatItIsStrandedUntilItsDepotRegainsTheWritesThatItHasSeen() {
        depot = addDepotWithWitness();
        train = fleet.addScopedTrain("train-1", NARROW, "depot-1");
        runUntilCurrentWith(NARROW);
        save(depot, 30);
        finish();
        fleet.runFor(BEYOND_RETENTION);
        Runnable exit = fleet.network().isolate(fleet.at("witness"));
        depot.restore(DiskImage.blank());
        depot.start();
        fleet.runFor(ofSeconds(20));
        depot.acceptLoss();
        fleet.runUntil(() -> train.status().waitingFor().contains(Wait.forStrandedCover()));
        assertEquals(ReplicaState.CATCHING_UP, train.state());
        exit.run();
        finishWith(NARROW);
    }

    @RepeatedTest(1)
    void aDepotRefusesAScope() {
        startDepots();
        List<Optional<String>> answers = new ArrayList<>();
        depot.loop().run(() -> depot.replica().changeScope(NARROW, answers::add));
        finish();
        assertTrue(answers.getFirst().isPresent());
        assertEquals(ScopeState.FULL, depot.replica().scope());
    }

    @RepeatedTest(SEEDS)
    void aRepairAfterARevertCopiesNothingOfTheRangesThatAreStillBeingFetched() {
        startWith(NARROW);
        var revert = new Revert(fleet, train, 0);
        revert.write("first", 3);
        fleet.runFor(BEYOND_RETENTION);
        Runnable exit = fleet.network().isolate(train);
        revert.revert();
        revert.write("second", 3);
        changeScope(WIDE);
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        fleet.network().setRoute(otherDepot, train, NetworkRoute.slow(1));
        exit.run();
        runUntilCurrentWith(WIDE);

        finishWith(WIDE);

        assertFalse(wasReported(ReplicaEvent.RecordsRepaired.class));
    }
}
