package tideline.record.update;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tideline.record.update.UpdatingReplica.KEY;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.merge.RecordState;
import tideline.record.origin.BlindEdit;
import tideline.record.origin.BlindRemovals;
import tideline.record.origin.BlindTotals;
import tideline.record.origin.FormerWrites;
import tideline.record.origin.UpdateExpander;

/** A writer that cannot read its record, and a depot that admits its writes. */
class BlindUpdatesTest {
    private final UpdatingReplica.World world = new UpdatingReplica.World();
    private final UpdatingReplica depot = new UpdatingReplica(world, "depot");
    private final BlindTotals totals = new BlindTotals("b");
    private final List<Tag> seen = new ArrayList<>();
    private Tag next = new Tag(world.openClock("train"), 1);
    private Tag nextRemoval = new Tag(world.openClock("depot"), 1);

    @Test
    void blindIncrementsAddUpAndTakeOneCell() {
        for (int i = 0; i < 100; i++) {
            writeBlind(Op.PATCH, Merge.KEEP, Operators.increment("n", 2));
        }
        assertEquals("200", depot.get("n"));
        assertEquals(1, depot.state.survivors().size());
    }

    @Test
    void everyKindOfBlindResetCancelsWhatItsWriterHadSeenForGood() {
        int sequence = 0;
        for (Merge merge : Merge.values()) {
            for (Op op : Op.values()) {
                see(depot.patch(tabletTotal(++sequence), Operators.add("s", SetElement.of("1"))));
                writeBlind(
                        op,
                        merge,
                        op == Op.DELETE ? new Field[0] : new Field[] {Field.of("n", "0"), Field.of("s", "[]")});
                // Its removal must not take the marks with it.
                writeBlind(Op.PATCH, Merge.KEEP, Field.of("n", "100"));
                depot.patch(tabletTotal(++sequence), Operators.add("s", SetElement.of("2")));
                assertEquals("101 [2]", depot.get("n") + " " + depot.get("s"), op + " " + merge);
            }
        }
    }

    @Test
    void aLateTotalThatIsWrittenBlindReplacesNoHigherOne() {
        see(depot.patch(tabletTotal(5)));
        writeBlind(Op.PATCH, Merge.KEEP, tabletTotal(3));
        assertEquals("5", depot.get("n"));
    }

    @Test
    void aBlindPullRemovesOnlyTheAdditionsThatItsWriterHadSeen() {
        see(depot.patch(Field.of("s", "[0]")));
        see(depot.patch(Operators.add("s", SetElement.of("1"))));
        depot.patch(Operators.add("s", SetElement.of("2")));
        Stream.of("0", "1", "2")
                .forEach(json -> writeBlind(Op.PATCH, Merge.KEEP, Operators.pull("s", SetElement.of(json))));
        assertEquals("[2]", depot.get("s"));
    }

    private void writeBlind(Op op, Merge merge, Field... fields) {
        List<Edit> request = List.of(new Edit(op, merge, KEY, List.of(fields), List.of()));
        var writer = new UpdateExpander.Writer(next, ++world.nowMillis, UpdatedFields.all(), totals);
        var expander = new UpdateExpander(List.of(request), writer, _ -> false, _ -> RecordState.EMPTY);
        var needs = new CausalContext(world.lineage, ClockMap.of(seen));
        Write blind = BlindEdit.writesOf(expander.expand(request), next, needs, 0, world.nowMillis)
                .getFirst();
        expander.noteSaved();
        next = new Tag(next.clock(), next.tick() + 1);

        var removals = new BlindRemovals(_ -> depot.state, nextRemoval, 0, world.nowMillis);
        removals.add(blind, new FormerWrites(world.lineage, "train", ClockMap.of(seen)), true, null);
        nextRemoval = new Tag(
                nextRemoval.clock(), nextRemoval.tick() + removals.writes().size());
        removals.writes().forEach(depot::apply);
        depot.apply(blind);
        see(List.of(blind));
    }

    private void see(List<Write> writes) {
        writes.forEach(write -> seen.add(write.tag()));
    }

    private static Field tabletTotal(int count) {
        return Operators.clientTotal("n", "t", count, count);
    }
}
