package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.base.disk.FramedFile;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.log.LogLimits;
import tideline.log.SalvagedLog;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Wait;

/**
 * A fleet's only depot loses its store, and with it settled writes that reached no train, and that are destroyed in its log. Its outbox
 * still has the writes that came after those, under the same clock.
 */
class AcceptLossTest extends Script {
    private static final Field KEPT = Field.of("limit", "40");

    private Machine depot;
    private Machine train;
    private ClockMap beforeMade;

    @BeforeEach
    void loseSettledWrites() {
        fleet.limitLogs(new LogLimits(Long.MAX_VALUE / 4, 1 << 30, 20_000));
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(depot, Op.PUT, Merge.KEEP, "changed", Field.of("limit", "20"), Field.of("closed", "true"));
        save(depot, Op.PUT, Merge.KEEP, "deleted", Field.of("limit", "20"));
        fleet.converge();
        fleet.network().isolate(train);
        long goneOffset = depot.process().log().extent().sizeBytes();
        save(depot, Op.PUT, Merge.KEEP, "gone", KEPT);
        depot.process().store().flush();
        fleet.runUntil(() -> depot.status().outbox().outboxBytes() == 0);
        depot.slowDown(Lane.UPKEEP, 1_000_000, 1_000_001);
        save(depot, Op.PUT, Merge.KEEP, "changed", KEPT);
        save(depot, Op.PUT, Merge.KEEP, "fleeting", KEPT);
        save(depot, Op.DELETE, Merge.KEEP, "fleeting");
        beforeMade = depot.process().log().extent().newest();
        save(depot, Op.PUT, Merge.KEEP, "made", KEPT);
        depot.damageLog(log -> log.open(log.list().getFirst()).write(goneOffset, new byte[32]));
        depot.loseStore();
        depot.slowDown(Lane.UPKEEP, 0);
    }

    @RepeatedTest(SEEDS)
    void itStaysRestoringAcrossRestartsUntilAnOperatorAcceptsTheLoss() {
        refillFromTheTrain();
        depot.cutPower();
        depot.start();
        fleet.runFor(ofSeconds(60));

        assertEquals(ReplicaState.RESTORING, depot.state());
        assertTrue(depot.status().waitingFor().contains(Wait.forLostWrites()));
        assertNull(read(depot, "made"));
    }

    @RepeatedTest(SEEDS)
    void theWritesBehindTheHoleAreReissuedAndDoWhatTheyDid() {
        refillFromTheTrain();

        acceptLossAndConverge();

        assertReissued();
    }

    @RepeatedTest(SEEDS)
    void aBlindWriteReplacesWhatCameFromATrainAndWhatWasReissued() {
        depot.start();
        save(depot, Op.DELETE, Merge.KEEP, "deleted");
        save(depot, Op.DELETE, Merge.KEEP, "made");
        refillFromTheTrain();

        acceptLossAndConverge();

        assertNull(read(train, "deleted"));
        assertNull(read(train, "made"));
    }

    @RepeatedTest(SEEDS)
    void aDeleteThatAnOldReleaseOutlinedRemovesTheCopiesOfEarlierWritesOnly() {
        outlineDeletes(beforeMade, "changed", "made");
        refillFromTheTrain();

        acceptLossAndConverge();

        assertNull(read(train, "changed"));
        assertEquals(List.of(KEPT), read(train, "made").body());
    }

    @RepeatedTest(1)
    void anOutlinedDeleteSurvivesAPowerCutAtAnyPoint() {
        boolean survived = false;
        for (int operations = 0; !survived; operations++) {
            startAfresh();
            loseSettledWrites();
            outlineDeletes(beforeMade, "changed");

            survived = acceptLossWithPowerCutAfter(operations);

            assertNull(read(train, "changed"), "after " + operations + " operations");
        }
    }

    /** A parcel that is made again from the log goes to the end of the outbox, after those that follow it. */
    @RepeatedTest(SEEDS)
    void theOrderOfTheOutboxMakesNoDifference() {
        refillFromTheTrain();
        reverseTheOutbox();

        acceptLossAndConverge();

        assertReissued();
    }

    @RepeatedTest(SEEDS)
    void aBlindWriteReplacesAReissuedWriteWhoseParcelComesAfterIt() {
        refillFromTheTrain();
        save(depot, Op.DELETE, Merge.KEEP, "made");
        reverseTheOutbox();

        acceptLossAndConverge();

        assertNull(read(train, "made"));
        assertEquals(List.of(KEPT), read(train, "changed").body());
    }

    /** A parcel that is made again from a log with several gaps can need writes that came after it. */
    @RepeatedTest(SEEDS)
    void parcelsThatWaitForEachOtherAreReissuedAfterWhatTheyReplace() {
        refillFromTheTrain();
        ClockMap all = depot.process().outbox().lastTags();
        reverseTheOutbox(parcel -> Parcel.of(parcel.needs().union(all), parcel.blocks()));

        acceptLossAndConverge();

        assertReissued();
    }

    @RepeatedTest(SEEDS)
    void aBlindWriteResolvesTheCopyOfTheValueThatItNames() {
        Tag before = beforeMade.heads().getFirst();
        var made = new Tag(before.clock(), before.tick() + 1);
        fleet.runFor(ofSeconds(5));
        save(train, Op.PUT, Merge.KEEP, "made", Field.of("limit", "60"));
        refillFromTheTrain();
        List<Field> agreed = List.of(Field.of("limit", "50"));
        var edit = new Edit(
                Op.PATCH,
                Merge.KEEP,
                new Key("notes", "made"),
                agreed,
                List.of(made, read(train, "made").tag()));
        fleet.clients().write(depot, List.of(edit));
        fleet.runUntil(fleet.clients()::allAnswered);

        acceptLossAndConverge();

        assertEquals(agreed, read(train, "made").body());
        assertEquals(List.of(), read(train, "made").conflicts());
    }

    /** Nothing says that the lost write had not hidden that value. */
    @RepeatedTest(SEEDS)
    void aValueThatABlindWriteMayHaveReplacedStaysAsAConflictOnceAnyWriteIsGivenUp() {
        save(train, Op.PUT, Merge.KEEP, "theirs", Field.of("limit", "60"));
        refillFromTheTrain();
        save(depot, Op.PATCH, Merge.KEEP, "theirs", KEPT);

        acceptLossAndConverge();

        assertEquals(List.of(KEPT), read(train, "theirs").body());
        assertEquals(
                List.of(Field.of("limit", "60")),
                read(train, "theirs").conflicts().stream()
                        .map(each -> each.field())
                        .toList());
    }

    @RepeatedTest(SEEDS)
    void theyAreReissuedThoughAnOperatorHasRunSalvage() {
        depot.salvage().forEach(log -> new SalvagedLog(log).markPrinted());
        refillFromTheTrain();

        acceptLossAndConverge();

        assertReissued();
    }

    @RepeatedTest(1)
    void aPowerCutAtAnyPointLosesNoneOfThem() {
        int operations = 0;
        for (boolean survived = false; !survived; operations++) {
            startAfresh();
            loseSettledWrites();

            survived = acceptLossWithPowerCutAfter(operations);

            assertEquals(List.of(KEPT), read(train, "changed").body());
            assertEquals(List.of(KEPT), read(train, "made").body());
            assertNull(read(train, "fleeting"));
        }
        assertTrue(operations > 10, operations + " operations");
    }

    @RepeatedTest(SEEDS)
    void aFullDiskOnlyDelaysIt() {
        refillFromTheTrain();
        depot.leaveRoomFor(0);
        depot.acceptLoss();
        fleet.runFor(ofSeconds(10));

        depot.freeDisk();
        fleet.runUntil(() -> read(train, "made") != null);

        assertReissued();
    }

    /** Returns whether the first attempt ended before the cut. */
    private boolean acceptLossWithPowerCutAfter(int operations) {
        refillFromTheTrain();
        depot.cutPowerAfter(operations);
        depot.acceptLoss();
        fleet.runUntil(() -> !depot.isUp() || depot.state() != ReplicaState.RESTORING);
        boolean survived = depot.isUp();
        fleet.endFaults();
        fleet.runFor(ofSeconds(10));

        acceptLossAndConverge();
        return survived;
    }

    /** Leaves the file that release 0.3.0 kept for the deletes that it took while it was restoring. */
    private void outlineDeletes(ClockMap former, String... ids) {
        var head = new ByteWriter();
        former.writeTo(head);
        var commit = new ByteWriter();
        // An outline counts if its tag was ever logged.
        new Tag(former.clock(0), 1).writeTo(commit);
        commit.fixedLong(Long.MAX_VALUE);
        for (String id : ids) {
            var delete = new ByteWriter()
                    .varLong(2)
                    .string("notes")
                    .string(id)
                    .varLong(0)
                    .varLong(0);
            commit.fixedInt(id.hashCode()).sized(delete.toBytes());
        }
        var frames = new ByteWriter();
        for (byte[] frame : List.of(head.toBytes(), commit.toBytes())) {
            frames.raw(FramedFile.headerOf(frame)).raw(frame);
        }
        try (Disk.File file = depot.disk().open("blind-0000000000000001-0")) {
            file.write(0, frames.toBytes());
            file.sync();
        }
        depot.disk().syncFolder();
    }

    private void reverseTheOutbox() {
        reverseTheOutbox(parcel -> parcel);
    }

    private void reverseTheOutbox(UnaryOperator<Parcel> change) {
        Outbox outbox = depot.process().outbox();
        List<Parcel> parcels = new ArrayList<>();
        outbox.forEach(entry -> parcels.add(change.apply(entry.parcel())));
        long end = outbox.end();
        outbox.keep(parcels.reversed());
        outbox.discard(entry -> entry.position() < end);
        depot.kill();
        refillFromTheTrain();
    }

    private void refillFromTheTrain() {
        fleet.endFaults();
        fleet.runUntil(() -> depot.isUp() && depot.shown().containsAll(train.shown()));
        fleet.runFor(ofSeconds(5));
    }

    private void acceptLossAndConverge() {
        depot.acceptLoss();
        fleet.runUntil(
                () -> depot.state() == ReplicaState.CURRENT && train.shown().containsAll(depot.shown()));
    }

    private void assertReissued() {
        assertEquals(List.of(KEPT), read(train, "changed").body());
        assertEquals(List.of(), read(train, "changed").conflicts());
        assertEquals(List.of(KEPT), read(train, "made").body());
        assertNull(read(train, "fleeting"));
        assertNull(read(train, "gone"));
        assertEquals(0, depot.status().outbox().parkedWrites());
    }
}
