package tideline.simulator.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.log.Log;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Blocks;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.MilestoneCounts;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaState;
import tideline.testkit.MemoryDisk;

/** The test changes an outbox itself, so that it can make the mistakes that the audit must catch. */
class OutboxAuditTest {
    private final Machine train = new Fleet(1).addTrain("train", "depot");
    private final Ledger ledger = new Ledger();
    private final Lineage lineage = new Lineage();
    private final Outbox outbox = Outbox.open(new MemoryDisk(), lineage, 4_000);
    private final OutboxAudit audit = startAudit();

    @BeforeEach
    void parkAnOriginal() {
        park(1);
        audit.check(WriteSet.EMPTY);
    }

    @Test
    void itSeesACopyThatTakesThePlaceOfAParcelOfTheSameSize() {
        long sizeBytes = outbox.sizeBytes();
        audit.excuse(ledger.all());

        Write copy = park(2);
        outbox.discard(1, 0);

        assertEquals(sizeBytes, outbox.sizeBytes());
        audit.check(WriteSet.EMPTY.plus(ledger.numberOf(copy)));
    }

    @Test
    void itCatchesAWriteThatIsLoggedWithoutItsParcel() {
        assertCatches("an unsettled write is logged without its parcel", WriteSet.EMPTY.plus(ledger.numberOf(make(2))));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void itCatchesADroppedParcelHoweverManyArriveInTheSameStep(int arrivals) {
        for (int clock = 2; clock < 2 + arrivals; clock++) {
            park(clock);
        }
        outbox.discard(1, 0);

        assertCatches("the outbox dropped an only copy", WriteSet.EMPTY);
    }

    @Test
    void aWriteThatWasGivenUpAndIsLoggedAgainNeedNotBeReadableAtOnce() {
        ClockMap shown = ClockMap.of(List.of(new Tag(1, 1)));
        OutboxAudit restarted = restartAndAcceptLossWith(shown);
        outbox.lowerShown(ClockMap.EMPTY);
        restarted.check(WriteSet.EMPTY);

        outbox.show(shown, 1);

        restarted.check(WriteSet.EMPTY);
        restarted.checkState(ReplicaState.CURRENT, WriteSet.EMPTY);
    }

    @Test
    void itCatchesAReplicaThatStopsRestoringWithoutAWriteThatStayedInItsShownMap() {
        OutboxAudit restarted = restartAndAcceptLossWith(ClockMap.of(List.of(new Tag(1, 1))));

        assertThrows(Violation.class, () -> restarted.checkState(ReplicaState.CURRENT, WriteSet.EMPTY));
    }

    @Test
    void itCatchesAShownMapThatFallsWithoutAnOperator() {
        outbox.show(ClockMap.of(List.of(new Tag(1, 1))), 1);
        audit.check(WriteSet.EMPTY);

        outbox.lowerShown(ClockMap.EMPTY);

        assertCatches("the shown map has fallen", WriteSet.EMPTY);
    }

    @Test
    void anAcceptedLossLetsNoOtherWriteLeaveTheShownMap() {
        audit.excuse(ledger.all());
        outbox.show(ClockMap.of(List.of(park(2).tag())), 1);
        audit.check(WriteSet.EMPTY);

        outbox.lowerShown(ClockMap.EMPTY);

        assertCatches("the shown map has fallen", WriteSet.EMPTY);
    }

    @Test
    void anAcceptedLossLetsNoParcelGoWithoutACopy() {
        audit.excuse(ledger.all());

        outbox.discard(1, 0);

        assertCatches("the outbox dropped an only copy", WriteSet.EMPTY);
    }

    @Test
    void aMemberWithoutAnOutboxExcusesOnlyTheWritesThatItHeld() {
        WriteSet handedOn = WriteSet.EMPTY.plus(ledger.numberOf(make(2)));
        ledger.noteHeldWithoutOutbox(handedOn);
        audit.check(handedOn);

        assertCatches("an unsettled write is logged without its parcel", handedOn.plus(ledger.numberOf(make(3))));
    }

    private OutboxAudit restartAndAcceptLossWith(ClockMap shown) {
        outbox.show(shown, 1);
        OutboxAudit restarted = startAudit();
        restarted.check(WriteSet.EMPTY);
        restarted.excuse(ledger.all());
        return restarted;
    }

    private OutboxAudit startAudit() {
        return new OutboxAudit(
                ledger,
                new MilestoneCounts(),
                train.settings(),
                false,
                outbox,
                Log.open(new MemoryDisk(), lineage, train.limits()));
    }

    private void assertCatches(String problem, WriteSet logged) {
        String message = String.valueOf(
                assertThrows(Violation.class, () -> audit.check(logged)).getMessage());
        assertTrue(message.startsWith(problem), message);
    }

    private Write park(long clock) {
        Write write = make(clock);
        outbox.keep(List.of(Parcel.of(ClockMap.EMPTY, Blocks.encode(List.of(write), lineage))));
        return write;
    }

    private Write make(long clock) {
        lineage.add(new Clock(clock, "train", List.of()));
        var write = new Write(new Tag(clock, 1), 1, Op.PUT, Merge.KEEP, new Key("notes", "a"), List.of(), List.of());
        ledger.propose(List.of(write), "train", WriteSet.EMPTY);
        return write;
    }
}
