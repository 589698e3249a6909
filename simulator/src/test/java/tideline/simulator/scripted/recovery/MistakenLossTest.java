package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.ExpectedToFail;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.model.Wait;

/**
 * A depot is restored from an old backup while its peer depot is away. A train has all that the depot wrote since, but can give
 * it only as a snapshot, so the depot parks the last of those writes. An operator then accepts a loss that is none.
 */
class MistakenLossTest extends Script {
    private static final Field OPEN = Field.of("status", "1");
    private static final Field REPAIRED = Field.of("status", "2");

    private Machine depot;
    private Machine train;

    @BeforeEach
    void restoreTheDepot() {
        List<Machine> depots = addDepots(2);
        depot = depots.getFirst();
        train = fleet.addTrain("train-1", "depot-1");
        save(depot, 3);
        fleet.converge();
        var backup = depot.backUp();
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        finish();
        fleet.network().isolate(depots.getLast());
        for (String id : List.of("deleted", "repaired", "untouched")) {
            save(depot, Op.PUT, Merge.KEEP, id, OPEN);
        }
        runUntilCaughtUp(train);
        depot.restore(backup);
        depot.start();
        fleet.runUntil(() -> depot.status().outbox().parkedWrites() >= 3);
    }

    @RepeatedTest(SEEDS)
    void theDepotFetchesWhatALinkedTrainHoldsAndCopiesNothing() {
        changeRecordsAt(train);

        depot.acceptLossWithout("depot-2");
        fleet.runFor(ofSeconds(20));

        assertEquals(fleet.clients().saved().size(), depot.held().size());
        assertChangesStandAt(depot);
        finish();
    }

    @RepeatedTest(SEEDS)
    void itGoesOnWaitingForATrainThatLeavesJustAfterTheCommand() {
        changeRecordsAt(train);

        depot.acceptLoss();
        keepInTunnel(ofSeconds(60), train);
        finish();

        assertEquals(fleet.clients().saved().size(), depot.held().size());
        assertChangesStandAt(depot);
    }

    @RepeatedTest(SEEDS)
    void whatAnAbsentTrainDidToTheOriginalsReachesTheCopies() {
        reissueWithTheTrainAway();
        changeRecordsAt(train);
        depot.cutPower();

        bringTheTrainBack();

        assertChangesStandAt(train);
    }

    @RepeatedTest(SEEDS)
    void whatWasDoneToTheCopiesReachesOriginalsThatReturn() {
        reissueWithTheTrainAway();
        changeRecordsAt(depot);

        bringTheTrainBack();

        assertChangesStandAt(train);
    }

    @RepeatedTest(SEEDS)
    void parkedChangesOfATrainThatNeverReturnsReachTheCopies() {
        changeRecordsAt(train);

        reissueWithTheTrainAway();

        assertChangesStandAt(depot);
    }

    @RepeatedTest(SEEDS)
    void repeatingTheCommandDoesNotForgetATrainThatHasJustLeft() {
        repeatTheCommandAsTheTrainLeaves();

        finish();

        assertEquals(fleet.clients().saved().size(), depot.held().size());
        assertChangesStandAt(depot);
    }

    @RepeatedTest(SEEDS)
    void retiringThatTrainEndsTheWait() {
        repeatTheCommandAsTheTrainLeaves();
        assertNull(read(depot, "untouched"));

        fleet.retire("train-1", depot);
        fleet.retire("depot-2", depot);
        fleet.runFor(ofSeconds(10));

        assertChangesStandAt(depot);
    }

    @RepeatedTest(SEEDS)
    void nothingIsCopiedWhileATrainIsAwayThoughTheOperatorWouldDoWithoutIt() {
        fleet.network().isolate(train);
        retireAt(depot, "depot-2");
        depot.acceptLossWithout("train-1");
        fleet.runFor(ofSeconds(60));
        assertNull(read(depot, "untouched"));
        assertEquals(Wait.forUnheard("train-1", 1), depot.status().waitingFor().getFirst());

        changeRecordsAt(train);
        bringTheTrainBack();

        assertEquals(fleet.clients().saved().size(), depot.held().size());
        assertChangesStandAt(depot);
        assertEquals(List.of(), depot.status().waitingFor());
    }

    @RepeatedTest(SEEDS)
    void anAbsentTrainsDeleteStandsThoughTheDepotIsReplacedAfterTheCommand() {
        fleet.network().isolate(train);
        fleet.runFor(ofSeconds(30));
        depot.acceptLoss();
        fleet.runFor(ofSeconds(10));

        replaceTheDepotBeforeTheTrainReturns();

        assertChangesStandAt(train);
    }

    @RepeatedTest(SEEDS)
    @ExpectedToFail(bug = "N3", saying = "expected: <null>")
    void andThoughThatTrainWasRetired() {
        reissueWithTheTrainAway();

        replaceTheDepotBeforeTheTrainReturns();

        assertChangesStandAt(train);
    }

    private void replaceTheDepotBeforeTheTrainReturns() {
        changeRecordsAt(train);
        train.kill();
        fleet.network().heal();
        fleet.runUntil(() -> fleet.at("depot-2").held().containsAll(depot.held()));
        depot.restore(DiskImage.blank());
        bringTheTrainBack();
    }

    private void repeatTheCommandAsTheTrainLeaves() {
        changeRecordsAt(train);
        depot.acceptLoss();
        fleet.network().isolate(train);
        fleet.runFor(ofSeconds(30));
        depot.acceptLoss();
        fleet.runFor(ofSeconds(30));
    }

    private void reissueWithTheTrainAway() {
        fleet.network().isolate(train);
        retireAt(depot, "train-1", "depot-2");
        depot.acceptLoss();
        fleet.runFor(ofSeconds(10));
    }

    private void bringTheTrainBack() {
        fleet.endFaults();
        fleet.runFor(ofSeconds(40));
        finish();
    }

    private void changeRecordsAt(Machine machine) {
        save(machine, Op.DELETE, Merge.KEEP, "deleted");
        save(machine, Op.PUT, Merge.KEEP, "repaired", REPAIRED);
        fleet.runFor(ofSeconds(3));
    }

    private void assertChangesStandAt(Machine machine) {
        assertNull(read(machine, "deleted"));
        assertEquals(List.of(REPAIRED), read(machine, "repaired").body());
        assertEquals(List.of(), read(machine, "repaired").conflicts());
        assertEquals(List.of(OPEN), read(machine, "untouched").body());
    }
}
