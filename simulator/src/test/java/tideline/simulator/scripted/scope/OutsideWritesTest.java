package tideline.simulator.scripted.scope;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.range.Scope;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

class OutsideWritesTest extends Script {
    private static final Field EARLIER = Field.of("wear", "100");
    private static final Field LATER = Field.of("wear", "900");
    private static final long FAST_MILLIS = ofHours(1).toMillis();

    private Machine depot;
    private Machine train;

    @BeforeEach
    void startFleet() {
        depot = addDepotWithWitness();
        train = fleet.addScopedTrain("scoped", Scope.parse(List.of("defects")), "depot-1");
        fleet.converge();
    }

    @RepeatedTest(SEEDS)
    void aWriteOutranksTheTrainsOwnOnceItsClockIsPutRight() {
        fleet.network().isolate(train);
        writeUnderFastClock(train);
        assertTheLaterWriteWinsInBothRecords();
    }

    @RepeatedTest(SEEDS)
    void andSoItDoesOnATrainThatIsOlderThanItsLog() {
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();
        fleet.converge();
        fleet.network().isolate(train);
        writeUnderFastClock(train);
        assertTheLaterWriteWinsInBothRecords();
    }

    @RepeatedTest(SEEDS)
    void aWriteOutranksTheTrainsOwnFromBeforeARestart() {
        fleet.network().isolate(train);
        writeUnderFastClock(train);
        train.kill();
        train.start();
        assertTheLaterWriteWinsInBothRecords();
    }

    @RepeatedTest(SEEDS)
    void aWriteOutranksAnotherTrainsThatWasMadeUnderAFastClock() {
        Machine fast = fleet.addTrain("fast", "depot-1");
        fleet.converge();
        writeUnderFastClock(fast);
        fleet.runFor(ofSeconds(5));
        fleet.network().isolate(train);
        assertTheLaterWriteWinsInBothRecords();
    }

    @RepeatedTest(SEEDS)
    void aWriteReplacesTheTrainsOwnValuesUnderEarlierClocksAndNoOthers() {
        Field others = Field.of("wear", "1");
        save(depot, Op.PUT, Merge.KEEP, "axle", others);
        save(train, Op.PUT, Merge.KEEP, "axle", EARLIER, Field.of("a", "1"), Field.of("b", "1"));
        train.signalRevert();
        save(train, Op.PATCH, Merge.KEEP, "axle", Field.of("a", "2"));
        train.signalRevert();
        fleet.runFor(ofSeconds(1));
        save(train, Op.PATCH, Merge.KEEP, "axle", LATER, Field.of("a", "3"));
        finish();

        Merged axle = read(depot, "axle");
        assertEquals(List.of(Field.of("a", "3"), Field.of("b", "1"), LATER), axle.body());
        assertEquals(
                List.of(others),
                axle.conflicts().stream().map(Merged.Conflict::field).toList());
    }

    private void writeUnderFastClock(Machine writer) {
        writer.jumpWallClock(FAST_MILLIS);
        save(writer, Op.PUT, Merge.LATEST, "axle", EARLIER);
        writer.jumpWallClock(-FAST_MILLIS);
    }

    /** The stamp from far ahead must not spread to the second record, where it would hide the depot's write. */
    private void assertTheLaterWriteWinsInBothRecords() {
        save(train, Op.PUT, Merge.LATEST, "axle", LATER);
        save(train, Op.PUT, Merge.LATEST, "wheel", EARLIER);
        fleet.runFor(ofMinutes(1));
        save(depot, Op.PUT, Merge.LATEST, "wheel", LATER);
        finish();

        assertEquals(List.of(LATER), read(depot, "axle").body());
        assertEquals(List.of(LATER), read(depot, "wheel").body());
    }
}
