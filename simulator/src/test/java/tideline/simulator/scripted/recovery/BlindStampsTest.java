package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.Scope;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

/** One record has a stamp from ten hours ahead, and its write has left every log. */
class BlindStampsTest extends Script {
    private static final Field EARLIER = Field.of("aspect", "1");
    private static final Field LATER = Field.of("aspect", "2");

    private Machine depot;
    private Machine train;
    private Machine fast;

    @BeforeEach
    void writeFromFarAhead() {
        depot = addDepotWithWitness();
        train = fleet.addTrain("train-1", "depot-1");
        fast = fleet.addTrain("fast", "depot-1");
        fleet.converge();
        Runnable back = fleet.network().isolate(fast);
        fast.kill();
        fast.jumpWallClock(ofHours(10).toMillis());
        fast.start();
        save(fast, Op.PUT, Merge.LATEST, "elsewhere", Field.of("limit", "80"));
        back.run();
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        finish();
    }

    @RepeatedTest(SEEDS)
    void stampControl() {
        fleet.network().isolate(train);
        assertTheLaterWriteWinsInBothRecords();
    }

    @RepeatedTest(SEEDS)
    void stampDamaged() {
        loseStoreInTunnel();
        assertTheLaterWriteWinsInBothRecords();
    }

    @RepeatedTest(SEEDS)
    void theStampStaysInItsRecordThoughItCameBySnapshot() {
        train = fleet.addTrain("train-2", "depot-1");
        fleet.runFor(RETENTION);
        loseStoreInTunnel();
        assertTheLaterWriteWinsInBothRecords();
    }

    @RepeatedTest(SEEDS)
    void aBlindWriteOutranksAStampThatCameJustBeforeTheDamage() {
        save(fast, Op.PUT, Merge.LATEST, "elsewhere", EARLIER);
        runUntilCaughtUp(train);
        loseStoreInTunnel();
        assertTheLaterWriteWinsInBothRecords();
    }

    @RepeatedTest(SEEDS)
    void withoutTheListABlindWriteHidesNoLaterOne() {
        fleet.network().isolate(train);
        train.loseStore();
        train.disk().delete("outbox/far-stamps");
        train.start();
        save(train, Op.PUT, Merge.LATEST, "elsewhere", LATER);
        save(train, Op.PUT, Merge.LATEST, "signal", EARLIER);
        fleet.runFor(ofMinutes(5));
        save(depot, Op.PUT, Merge.LATEST, "signal", LATER);

        finish();

        assertEquals(List.of(LATER), read(depot, "elsewhere").body());
        assertEquals(List.of(EARLIER), read(depot, "signal").body());
        assertEquals(
                List.of(LATER),
                read(depot, "signal").conflicts().stream()
                        .map(each -> each.field())
                        .toList());
    }

    @RepeatedTest(1)
    void aBlindWriteThatIsSavedAsKeepStillNamesItsUser() {
        fleet.network().isolate(train);
        train.loseStore();
        train.disk().delete("outbox/far-stamps");
        train.start();
        var edit = new Edit(Op.PUT, Merge.LATEST, new Key("notes", "signal"), List.of(LATER), List.of());
        fleet.clients().write(train, List.of(edit.withAuthor("ann")));
        fleet.runUntil(fleet.clients()::allAnswered);

        finish();

        assertEquals("ann", read(depot, "signal").author());
    }

    /** As {@code keep}, a depot would take it to replace all that the train's cover names, which the train never saw. */
    @RepeatedTest(SEEDS)
    void withoutTheListAWriteOutsideAScopeStaysLatestAndHidesNoLaterOne() {
        train = fleet.addScopedTrain("scoped", Scope.parse(List.of("defects")), "depot-1");
        fleet.converge();
        fleet.network().isolate(train);
        train.loseStoreAndSlices();
        train.disk().delete("outbox/far-stamps");
        train.start();

        save(train, Op.PUT, Merge.LATEST, "signal", EARLIER);
        fleet.runFor(ofMinutes(5));
        save(depot, Op.PUT, Merge.LATEST, "signal", LATER);
        finish();

        assertEquals(List.of(LATER), read(depot, "signal").body());
        assertEquals(List.of(), read(depot, "signal").conflicts());
    }

    private void loseStoreInTunnel() {
        fleet.network().isolate(train);
        train.loseStore();
        train.start();
    }

    private void assertTheLaterWriteWinsInBothRecords() {
        save(train, Op.PUT, Merge.LATEST, "elsewhere", LATER);
        save(train, Op.PUT, Merge.LATEST, "signal", EARLIER);
        fleet.runFor(ofMinutes(5));
        save(depot, Op.PUT, Merge.LATEST, "signal", LATER);
        finish();

        assertEquals(List.of(LATER), read(depot, "signal").body());
        assertEquals(List.of(LATER), read(depot, "elsewhere").body());
    }
}
