package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.record.Merge.LATEST;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;

/** A tag names one write for ever, and a replica belongs to one fleet, whatever is done to disks and clocks. */
class IdentityTest extends Script {
    private Machine depot;
    private Machine train;

    @BeforeEach
    void addFleet() {
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(train, 5);
        fleet.converge();
    }

    /** Active Directory's USN rollback, and Riak 679: a restored disk used its counters again. */
    @RepeatedTest(SEEDS)
    void aRestoredDiskThatWritesPastItsOldTickKeepsBothHistories() {
        DiskImage backup = train.backUp();
        save(train, 10);
        fleet.converge();

        fleet.network().isolate(train);
        train.restore(backup);
        train.start();
        save(train, 20);

        finish();
        assertEquals(35, train.shown().size());
        assertEquals(2, depot.status().clockMapEntries(), "the clock has forked");
        train.kill();
        train.start();
        save(train, 1);
        finish();
        assertEquals(1, depot.status().clockMapEntries(), "the next clock joins the fork");
    }

    /** Redis 4316: copies of one dump shared an identity. */
    @RepeatedTest(SEEDS)
    void aCloneAndItsOriginalCanBothWriteAndBothBeLinked() {
        keepWriting(train, fleet.addClone(train));

        fleet.runFor(ofSeconds(20));

        finish();
        fleet.convergence().requireRest();
    }

    /** Kafka's KIP-101 and KIP-279: after two quick failures, equal offsets named different records. */
    @RepeatedTest(20)
    void quickPowerCutsInTheMiddleOfCommitsNeverGiveATagTwoWrites() {
        keepWriting(train, depot);

        for (Machine victim : List.of(train, depot, train, depot)) {
            victim.cutPowerAfter(fleet.random().nextInt(6));
            fleet.runUntil(() -> !victim.isUp());
            victim.start();
        }

        finish();
    }

    /** Qdrant 9759: after a restart the map was behind the log. */
    @RepeatedTest(SEEDS)
    void writesThatWereLoggedButNotAppliedAreShownAtTheNextStart() {
        train.slowDown(Lane.APPLY, 1_000_000);
        save(depot, 10);
        fleet.runUntil(() -> train.held().size() == 15);
        assertEquals(5, train.shown().size());

        train.cutPower();
        train.start();

        assertEquals(15, train.shown().size());
        save(train, 1);
        finish();
    }

    /** Tarantool 1219: retiring a writer broke recovery. */
    @RepeatedTest(SEEDS)
    void aRetiredWritersLastWritesOutliveItAndEveryLogThatHeldThem() {
        fleet.scrap(train);
        fleet.runFor(BEYOND_RETENTION);
        depot.cutPower();
        depot.start();

        Machine newcomer = fleet.addTrain("train-2", "depot-1");

        finish();
        assertEquals(5, newcomer.shown().size());
    }

    @RepeatedTest(SEEDS)
    void aWallClockYearsAheadIsReportedAndLaterWritesStillWin() {
        train.jumpWallClock(ofDays(3650).toMillis());
        save(train, Op.PATCH, LATEST, "gauge", Field.of("mm", "1"));
        runUntilCaughtUp(depot);

        save(depot, Op.PATCH, LATEST, "gauge", Field.of("mm", "2"));

        finish();
        assertEquals(List.of(Field.of("mm", "2")), read(train, "gauge").body());
        assertTrue(wasReported(ReplicaEvent.StampsAhead.class));
        assertTrue(depot.status().stampsAheadMillis() > ofDays(3649).toMillis());
    }

    @RepeatedTest(SEEDS)
    void anotherFleetsTrainIsRefusedAndItsRetriesCostLittle() {
        Machine foreignDepot = fleet.addDepot("foreign-depot");
        Machine stranger = fleet.addTrain("stranger", "foreign-depot", "depot-1");
        fleet.network().separate(stranger, depot);
        fleet.runFor(ofSeconds(5));
        save(stranger, 7);
        fleet.runUntil(() -> foreignDepot.held().size() == 7);
        fleet.scrap(foreignDepot);
        fleet.scrap(train);
        long bytesBefore = depot.status().received().bytes();

        fleet.network().heal();
        fleet.runFor(ofSeconds(100));

        assertTrue(wasReported(ReplicaEvent.Refused.class));
        assertEquals(List.of(5, 7), List.of(depot.held().size(), stranger.held().size()));
        assertTrue(depot.status().received().bytes() - bytesBefore < 5_000);
    }

    @RepeatedTest(SEEDS)
    void aWipedLoneDepotThatHasTakenWritesIsStillLetBackIntoItsFleet() {
        fleet.network().isolate(train);
        depot.restore(DiskImage.blank());
        depot.start();
        save(depot, 3);

        finish();
        assertFalse(wasReported(ReplicaEvent.Refused.class));
        assertEquals(8, depot.shown().size());
    }

    @RepeatedTest(SEEDS)
    void soIsOneThatANewTrainHasJoinedAndThenThatTrainAtAnyDepot() {
        Machine branch = fleet.addDepot("depot-2", "depot-1");
        fleet.converge();
        Runnable trainReturns = fleet.network().isolate(train);
        Runnable branchReturns = fleet.network().isolate(branch);
        depot.restore(DiskImage.blank());
        depot.start();
        Machine newcomer = fleet.addTrain("train-2", "depot-1", "depot-2");
        fleet.runUntil(newcomer::isUp);
        save(newcomer, 3);
        runUntilShown(depot, 3);
        fleet.network().separate(newcomer, depot);
        Runnable newcomerReturns = fleet.network().separate(newcomer, branch);

        trainReturns.run();
        branchReturns.run();
        runUntilShown(branch, 8);
        save(newcomer, 1);
        newcomerReturns.run();

        runUntilShown(branch, 9);
        finish();
    }

    @RepeatedTest(SEEDS)
    void soIsOneThatIsRestoredFromABackupMadeWhileItWasAFleetOfItsOwn() {
        DiskImage original = depot.backUp();
        Runnable trainReturns = fleet.network().isolate(train);
        depot.restore(DiskImage.blank());
        depot.start();
        save(depot, 3);
        fleet.runFor(ofSeconds(2));
        DiskImage refounded = depot.backUp();
        depot.restore(original);
        depot.start();
        trainReturns.run();
        fleet.runFor(ofSeconds(15));

        depot.restore(refounded);

        finish();
        assertEquals(8, train.shown().size());
    }

    @RepeatedTest(SEEDS)
    void soIsOneThatHasNewSettingsTooButAnswersWhereItAlwaysDid() {
        train.cutPower();
        fleet.scrap(depot);
        Machine replacement =
                fleet.add(new ReplicaSettings("depot-1", Role.DEPOT, "new-port", List.of(), null).withNewFleet(true));
        fleet.forward("depot-1", replacement);
        fleet.runUntil(replacement::isUp);
        save(replacement, 3);

        train.start();

        finish();
        assertEquals(8, train.shown().size());
    }

    @RepeatedTest(SEEDS)
    void aNamesakeOfTheTrainsDepotAtAnotherAddressIsRefused() {
        DiskImage trainsDisk = train.backUp();
        fleet.scrap(train);
        fleet.scrap(depot);
        Machine namesake =
                fleet.add(new ReplicaSettings("depot-1", Role.DEPOT, "elsewhere", List.of(), null).withNewFleet(true));
        fleet.runUntil(namesake::isUp);
        save(namesake, 3);

        Machine misdirected = fleet.addTrain("train-1", "elsewhere");
        misdirected.restore(trainsDisk);
        fleet.runFor(ofSeconds(30));

        assertTrue(wasReported(ReplicaEvent.Refused.class));
        assertEquals(
                List.of(3, 5),
                List.of(namesake.held().size(), misdirected.held().size()));
    }

    @RepeatedTest(SEEDS)
    void anEmptyTrainThatStraysInDoesNotOpenTheFleetToItsFormerOne() {
        Machine foreignDepot = fleet.addDepot("foreign-depot");
        Machine stray = fleet.addTrain("stray", "foreign-depot", "depot-1");
        Machine stranger = fleet.addTrain("stranger", "foreign-depot", "depot-1");
        Runnable straysIn = fleet.network().separate(stray, depot);
        fleet.network().separate(stranger, depot);
        fleet.runFor(ofSeconds(5));
        fleet.scrap(foreignDepot);
        save(stranger, 7);
        straysIn.run();
        runUntilShown(stray, 5);

        fleet.network().heal();
        fleet.runFor(ofSeconds(30));

        assertEquals(List.of(5, 7), List.of(depot.held().size(), stranger.held().size()));
    }

    @RepeatedTest(20)
    void anEmptyDepotThatDialsTwoFleetsAtOnceJoinsOnlyOne() {
        Machine foreignDepot = fleet.addDepot("foreign-depot");
        fleet.runUntil(foreignDepot::isUp);
        save(foreignDepot, 7);

        Machine between = fleet.addDepot("between", "depot-1", "foreign-depot");
        fleet.runFor(ofSeconds(30));

        assertEquals(
                List.of(5, 7), List.of(depot.held().size(), foreignDepot.held().size()));
        assertTrue(List.of(5, 7).contains(between.held().size()));
    }

    private void runUntilShown(Machine machine, int writes) {
        fleet.runUntil(() -> machine.isUp() && machine.shown().size() == writes);
    }
}
