package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.RangeSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Revert;

/** A reverted train writes outside its scope, and a depot admits the rest of its second set on top of its first. */
class BlindForkTest extends Script {
    @RepeatedTest(SEEDS)
    void theRemovalsForABlindWriteLeaveTheOtherSetsValueInItsField() {
        admitOnTopOfFirstSet((revert, _) -> revert.writeSharedField("second"));
    }

    @RepeatedTest(SEEDS)
    void theRemovalsForABlindPutLeaveTheOtherSetsValuesInOtherFields() {
        admitOnTopOfFirstSet((revert, writer) -> revert.request(
                writer,
                List.of(new Edit(Op.PUT, Merge.KEEP, revert.sharedKey(), List.of(Field.of("other", "1")), List.of()))));
    }

    private void admitOnTopOfFirstSet(BiConsumer<Revert, Machine> writeSecond) {
        Machine depot = addDepots(2).getFirst();
        Machine writer = fleet.addScopedTrain("train-1", RangeSet.parse(List.of("photos")), "depot-1");
        fleet.converge();
        var revert = new Revert(fleet, writer, 1);
        revert.writeSharedField("first");
        fleet.runUntil(() -> revert.areAllAnswered() && revert.isAllShownBy(depot));
        fleet.network().isolate(writer);
        revert.revert();
        revert.write("second", 2);
        writeSecond.accept(revert, writer);
        fleet.runUntil(revert::areAllAnswered);

        // As if it had parked them before the first set came.
        writer.process().outbox().forEach(entry -> depot.process().outbox().keep(List.of(entry.parcel())));
        fleet.runFor(ofSeconds(3));
        assertTrue(depot.held().containsAll(writer.held()));

        finish();
    }
}
