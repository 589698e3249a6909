package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.io.TempDir;
import tideline.log.LogLimits;
import tideline.log.SalvagedLog;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.StoreRunFocus;
import tideline.sync.host.Lane;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.ParcelMessage;

/** A replica loses its store while it is cut off. It has logged defects before that, and logs a work order afterwards. */
class UnsentAfterDamageTest extends Script {
    private Machine depot;
    private Machine train;
    private Machine other;
    private Runnable leaveTunnel;
    private WriteSet earlier;

    @BeforeEach
    void cutTheLogs() {

        fleet.limitLogs(new LogLimits(4_000, 1 << 30, 2_000));
        fleet.reclaimAfter(10_000);
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        other = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        keepWriting(depot, train, other);
        fleet.runFor(ofSeconds(20));
        finish();
    }

    @AfterEach
    void closeStores() {
        fleet.machines().forEach(Machine::kill);
    }

    @RepeatedTest(SEEDS)
    void itsDepotHasTheEarlierWritesFirst() {
        writeAroundTheDamage(train, 40);
        leaveTunnel.run();

        requireOrderAt(depot);
        finish();
    }

    @RepeatedTest(SEEDS)
    void thatDepotsOtherTrainsHaveTheEarlierWritesFirst() {
        writeAroundTheDamage(train, 40);
        leaveTunnel.run();

        requireOrderAt(other);
        finish();
    }

    /** The depot's map then has only clocks of which the train has never heard. */
    @RepeatedTest(SEEDS)
    void theEarlierWritesComeFirstThoughEveryOtherWriterHasRestartedMeanwhile() {
        writeAroundTheDamage(train, 5);
        for (Machine writer : List.of(depot, other)) {
            writer.kill();
            writer.start();
            save(writer, 1);
        }
        fleet.runFor(ofSeconds(10));
        leaveTunnel.run();

        requireOrderAt(depot);
        finish();
    }

    @RepeatedTest(SEEDS)
    void theEarlierWritesComeFirstThoughEitherEndLosesPowerAtAnyPoint() {
        for (int steps = 0; steps < 120; steps += 15) {
            startAfresh();
            cutTheLogs();
            writeAroundTheDamage(train, 20);
            leaveTunnel.run();
            runUntilReceived(depot, 1, ParcelMessage.Offer.class::isInstance);
            runSteps(steps);
            Machine victim = steps % 2 == 0 ? train : depot;
            victim.cutPower();
            victim.start();

            requireOrderAt(depot);
            finish();
        }
    }

    @RepeatedTest(SEEDS)
    void theEarlierWritesComeFirstThoughTheLogHadBeenSetAsideOnceBefore() {
        Runnable leaveFirst = fleet.network().isolate(train);
        fleet.runFor(ofSeconds(15));
        save(train, 3);
        train.process().store().flush();
        train.damageLog(_ -> {});
        train.start();
        writeAroundTheDamage(train, 2);
        leaveFirst.run();
        leaveTunnel.run();

        requireOrderAt(depot);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDamagedDepotsTrainsHaveItsEarlierWritesFirst() {
        writeAroundTheDamage(depot, 2);
        leaveTunnel.run();

        requireOrderAt(train);
        finish();
    }

    @RepeatedTest(SEEDS)
    void theyNeedNoRoomOnTheDisk() {
        writeAroundTheDamage(train, 40);
        train.leaveRoomFor(0);
        leaveTunnel.run();

        runUntilCaughtUp(depot);
        finish();
    }

    /** The train's old metadata says that they never left it, which after a revocation would make the depot's tags a forgery. */
    @RepeatedTest(SEEDS)
    void oneThatIsDeletedAndReclaimedBeforeTheTrainHasItBackStaysDeleted(
            @TempDir Path stores, RepetitionInfo repetition) {
        startAfresh();
        // The stand-in's records still show what it has reclaimed.
        fleet.keepStoresIn(stores, StoreRunFocus.NONE);
        cutTheLogs();
        writeAroundTheDamage(train, 2);
        train.slowDown(Lane.BULK, 2_000, 2_001);
        leaveTunnel.run();
        fleet.runUntil(() -> read(depot, "defect") != null);
        leaveTunnel = fleet.network().isolate(train);
        train.slowDown(Lane.BULK, 0);
        assertNull(read(train, "defect"));
        save(depot, Op.DELETE, Merge.KEEP, "defect");
        fleet.runFor(BEYOND_RETENTION);
        fleet.revokeWithNewDigest("stolen");
        if (repetition.getCurrentRepetition() % 2 == 0) {
            train.cutPower();
        }

        finish();
        assertNull(read(depot, "defect"));
        assertFalse(wasReported(ReplicaEvent.ForkFound.class));
    }

    @RepeatedTest(SEEDS)
    void theEarlierWritesComeFirstThoughTheLogWasPrinted() {
        writeAroundTheDamage(train, 5);
        train.salvage().forEach(log -> new SalvagedLog(log).markPrinted());
        train.cutPower();
        train.start();
        leaveTunnel.run();

        requireOrderAt(depot);
        finish();
    }

    @RepeatedTest(SEEDS)
    void theEarlierWritesComeFirstThoughTheOutboxWasLostToo() {
        fleet.loseOutboxesWithLogs();
        writeAroundTheDamage(train, 20);
        leaveTunnel.run();

        requireOrderAt(depot);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotOfAnOlderReleaseStillGetsThemAll() {
        writeAroundTheDamage(train, 5);
        depot.restartSpeaking(ProtocolVersions.OLDEST);

        finish();
        assertNotNull(read(depot, "defect"));
    }

    @RepeatedTest(SEEDS)
    void aRestoringDepotThatTheyAreSentToWaitsForThem() {
        Machine peerDepot = fleet.addDepot("depot-2", "depot-1");
        fleet.converge();
        writeAndLoseTheStore(train, 400);
        fleet.network().setRoute(train, depot, NetworkRoute.slow(1));
        depot.restore(DiskImage.blank());
        depot.start();
        fleet.runUntil(() -> depot.isUp() && depot.shown().containsAll(peerDepot.shown()));

        leaveTunnel.run();

        isRestoredWhole(depot);
    }

    private void isRestoredWhole(Machine wiped) {
        assertTrue(fleet.timeline().runUntil(() -> wiped.isUp() && wiped.state() != ReplicaState.RESTORING, 300_000));
        assertTrue(wiped.shown().containsAll(earlier), fleet::toString);
        finish();
    }

    private void writeAroundTheDamage(Machine writer, int requests) {
        writeAndLoseTheStore(writer, requests);
        save(writer, Op.PUT, Merge.KEEP, "order", Field.of("for", "1"));
        assertNull(read(writer, "defect"));
    }

    private void writeAndLoseTheStore(Machine writer, int requests) {
        leaveTunnel = fleet.network().isolate(writer);
        fleet.runFor(ofSeconds(15));
        save(writer, Op.PUT, Merge.KEEP, "defect", Field.of("kind", "1"));
        for (int request = 0; request < requests; request++) {
            save(writer, 3);
        }
        earlier = fleet.clients().saved();
        writer.loseStore();
        writer.start();
    }

    private void requireOrderAt(Machine reader) {
        fleet.runUntil(() -> reader.isUp() && read(reader, "order") != null);
        assertTrue(reader.shown().containsAll(earlier));
    }
}
