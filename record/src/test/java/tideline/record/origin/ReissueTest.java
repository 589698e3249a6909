package tideline.record.origin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Rank;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Salvaged;
import tideline.record.Write;
import tideline.record.merge.RecordState;

class ReissueTest {
    private static final long OLD = 1;

    private final Reissue reissue = new Reissue(
            new Lineage(),
            new CausalContext(new Lineage(), ClockMap.EMPTY),
            first -> 100 + first.tag().tick());

    @Test
    void theTagsOfTheCopiesSayWhichOriginalsWereCopiedInWhateverOrderTheyCame() {
        List<Tag> tags =
                LongStream.of(8, 9, 3, 10, 4).mapToObj(tick -> copy(tick).tag()).toList();

        assertEquals(
                List.of(new Tag(108, 1), new Tag(108, 2), new Tag(103, 1), new Tag(108, 3), new Tag(103, 2)), tags);
        assertTrue(reissue.hasCopyOf(new Tag(OLD, 4)));
        assertFalse(reissue.hasCopyOf(new Tag(OLD, 5)));
    }

    @Test
    void aCopyReplacesItsWritersValueFromBeforeASecondHole() {
        Tag earlier = copy(3).tag();

        assertEquals(
                List.of(
                        new Replaced(earlier, List.of("limit"), false),
                        new Replaced(new Tag(OLD, 5), List.of("limit"), false)),
                copy(5).replaces());
    }

    @Test
    void anImportedDeleteRemovesTheReissueOfTheValueThatItNames() {
        Write reissued = copy(3);
        long clock = reissued.tag().clock();
        var lineage = new Lineage();
        lineage.add(new Clock(clock, "train", List.of()));
        var mark = new Tag(Reissue.markClock("train", new Tag(OLD, 3), clock), 1);
        var original = new Salvaged(
                new Tag(2, 1), Rank.LOWEST, List.of(new Replaced(new Tag(OLD, 3), List.of(), true)), List.of(), true);
        RecordState record = RecordState.of(reissued);

        List<Write> imported = new SalvagedCopies(lineage, ClockMap.of(List.of(reissued.tag(), mark)), 3, _ -> record)
                .of(List.of(new Edit(Op.DELETE, Merge.KEEP, reissued.key(), List.of(), original)), 7, false);

        assertNull(record.merge(RecordState.of(imported.getFirst())).visible(reissued.key()));
    }

    @Test
    void copiesThatTwoReplicasMakeApartAreOneValue() {
        RecordState both = RecordState.of(twin(patch(3))).merge(RecordState.of(imported(patch(3), 7)));
        assertEquals(patch(3).fields(), both.visible(patch(3).key()).body());
        assertEquals(List.of(), both.visible(patch(3).key()).conflicts());
    }

    @Test
    void theCopyOfADeleteRemovesAnotherReplicasCopyOfTheValue() {
        Write delete = patch(4).withBody(Op.DELETE, List.of())
                .withReplaces(List.of(new Replaced(patch(3).tag(), List.of(), true)));
        assertNull(RecordState.of(twin(delete))
                .merge(RecordState.of(imported(patch(3), 7)))
                .visible(delete.key()));
    }

    @Test
    void theCopyOfACopyIsItsTwinAndDoesNotRemoveIt() {
        Write first = imported(patch(3), 7);
        Write second = twin(first);
        assertEquals(first.identity(), second.identity());
        assertEquals(first.fields(), RecordState.of(second).visible(first.key()).body());
    }

    @Test
    void aCopyKeepsTheUserOfItsOriginal() {
        var original =
                new Write(new Tag(OLD, 3), 1, Op.PUT, Merge.KEEP, new Key("c", "1"), List.of(), List.of(), "ann");
        assertEquals(
                "ann",
                reissue.copy(List.of(original), _ -> false, _ -> RecordState.EMPTY)
                        .getFirst()
                        .author());
    }

    private Write twin(Write original) {
        return reissue.copy(List.of(Reissue.asTwin(original, true)), _ -> false, _ -> RecordState.EMPTY)
                .getFirst();
    }

    private static Write imported(Write original, long clock) {
        var line = new Salvaged(original.tag(), original.rank(), List.of(), List.of(), false);
        return new SalvagedCopies(new Lineage(), ClockMap.EMPTY, 0, _ -> RecordState.EMPTY)
                .of(List.of(new Edit(Op.PATCH, Merge.KEEP, original.key(), original.fields(), line)), clock, true)
                .getFirst();
    }

    private Write copy(long tick) {
        return reissue.copy(List.of(patch(tick)), _ -> false, _ -> RecordState.EMPTY)
                .getFirst();
    }

    private static Write patch(long tick) {
        return new Write(
                new Tag(OLD, tick),
                tick,
                Op.PATCH,
                Merge.KEEP,
                new Key("tracks", "T1"),
                List.of(Field.of("limit", Long.toString(tick))),
                List.of());
    }
}
