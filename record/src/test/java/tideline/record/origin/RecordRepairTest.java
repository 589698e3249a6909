package tideline.record.origin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.merge.RecordState;
import tideline.record.origin.RecordRepair.Side;

class RecordRepairTest {
    private static final Key KEY = new Key("notes", "a");
    private static final long FORKED = 1;
    private static final long OTHER = 2;
    private static final int HISTORIES = 20_000;
    private static final CausalContext NOTHING = CausalContext.ofTicks(ClockMap.EMPTY);
    private static final CausalContext SHARED =
            CausalContext.ofTicks(ClockMap.of(List.of(new Tag(FORKED, 10), new Tag(OTHER, 10))));
    private static final CausalContext ALL =
            CausalContext.ofTicks(ClockMap.of(List.of(new Tag(FORKED, 99), new Tag(OTHER, 99))));

    private final Random random = new Random(1);
    private int values;

    @Test
    void bothBranchesOfAForkEndUpAlikeAndKeepEveryValueOfTheirMerge() {
        for (int history = 0; history < HISTORIES; history++) {
            RecordState shared = edited(edited(RecordState.EMPTY, OTHER, 0), FORKED, 0);
            RecordState first = edited(shared, FORKED, 10);
            RecordState second = edited(shared, FORKED, 10);

            RecordState writes = writesOf(repair(first, second, NOTHING, ALL));

            assertEquals(first.merge(writes).visible(KEY), second.merge(writes).visible(KEY), "history " + history);
            // A copy has another clock, so it may break a tie between equal stamps the other way.
            boolean hasTie = first.lacking(SHARED).survivors().stream()
                    .anyMatch(one -> second.survivors().stream().anyMatch(other -> one.stamp() == other.stamp()));
            assertTrue(
                    hasTie || valuesOf(first.merge(writes)).containsAll(valuesOf(first.merge(second))),
                    "history " + history);
        }
    }

    @Test
    void aPeerThatIsOnlyBehindNeedsNoRepair() {
        for (int history = 0; history < HISTORIES; history++) {
            RecordState peer = edited(RecordState.EMPTY, OTHER, 0).merge(edited(RecordState.EMPTY, FORKED, 0));
            RecordState here = edited(edited(peer, OTHER, 10), FORKED, 10).reclaiming(SHARED);

            assertFalse(repair(here, peer, SHARED, SHARED).isNeeded(), "history " + history);
        }
    }

    @Test
    void aDeleteInOneBranchOutlivesTheReclaimingOfItsTombstone() {
        RecordState kept = put(OTHER, "1");

        assertNull(
                kept.merge(writesOf(repair(kept, RecordState.EMPTY, ALL, ALL))).visible(KEY));
    }

    @Test
    void aForkedValueIsKeptThoughThePeerHasReclaimedBeyondItsTag() {
        RecordState kept = put(FORKED, "1");

        assertEquals(valuesOf(kept), valuesOf(writesOf(repair(kept, RecordState.EMPTY, ALL, ALL))));
    }

    @Test
    void twoValuesWithOneTagAndStampAreBothKeptOnlyUnderAForkedClock() {
        assertEquals(
                2,
                valuesOf(writesOf(repair(put(FORKED, "1"), put(FORKED, "2"), NOTHING, ALL)))
                        .size());
        assertFalse(repair(put(OTHER, "1"), put(OTHER, "2"), NOTHING, ALL).isNeeded());
    }

    @Test
    void aFieldThatBothBranchesSetKeepsBothValuesButNotTheOneThatTheyShared() {
        RecordState shared = put(new Tag(FORKED, 10), "0");
        RecordState first = put(new Tag(FORKED, 11), "1");
        RecordState second = put(new Tag(FORKED, 12), "2");

        assertEquals(
                Set.of(Field.of("a", "1"), Field.of("a", "2")),
                valuesOf(first.merge(writesOf(repair(first, second, NOTHING, ALL)))));
        assertEquals(valuesOf(second), valuesOf(shared.merge(writesOf(repair(shared, second, NOTHING, ALL)))));
    }

    @Test
    void aCopyIsNotRemovedForHavingGivenWayToItsTwinButIsWhenItWasDeleted() {
        Write copy = ForkedSet.named(
                new Write(new Tag(FORKED, 1), 1, Op.PATCH, Merge.KEEP, KEY, List.of(Field.of("a", "1")), List.of()));
        RecordState here = RecordState.of(copy);
        RecordState twin = RecordState.of(copy.withTag(new Tag(OTHER, 1)));
        assertEquals(valuesOf(here), valuesOf(twin.merge(writesOf(repair(here, twin, ALL, ALL)))));

        List<Replaced> replaces = List.of(new Replaced(copy.identity(), List.of(), true));
        RecordState deleted =
                RecordState.of(new Write(new Tag(FORKED, 2), 2, Op.DELETE, Merge.KEEP, KEY, List.of(), replaces));
        assertNull(here.merge(writesOf(repair(here, deleted, ALL, ALL))).visible(KEY));
    }

    private static RecordState put(long clock, String value) {
        return put(new Tag(clock, 1), value);
    }

    private static RecordState put(Tag tag, String value) {
        return RecordState.of(
                new Write(tag, tag.tick(), Op.PUT, Merge.KEEP, KEY, List.of(Field.of("a", value)), List.of()));
    }

    private static RecordRepair repair(
            RecordState here, RecordState peer, CausalContext reclaimed, CausalContext common) {
        Predicate<Tag> hasHad = tag -> tag.clock() != FORKED;
        return new RecordRepair(
                KEY,
                true,
                new Side(here, reclaimed, hasHad),
                new Side(peer, reclaimed, hasHad),
                new CachedCausalContext(common),
                clock -> clock == FORKED,
                SHARED::covers);
    }

    private static RecordState writesOf(RecordRepair repair) {
        List<Write> writes = new ArrayList<>(repair.removals(new Tag(30, 0)));
        repair.ownCopies()
                .forEach(copy -> writes.add(copy.withTag(new Tag(10 + copy.tag().clock(), writes.size() + 1))));
        repair.peersCopies()
                .forEach(copy -> writes.add(copy.withTag(new Tag(20 + copy.tag().clock(), writes.size() + 1))));
        return writes.stream().map(RecordState::of).reduce(RecordState.EMPTY, RecordState::merge);
    }

    private static Set<Field> valuesOf(RecordState state) {
        Set<Field> fields = new HashSet<>();
        if (state.visible(KEY) instanceof Merged record) {
            fields.addAll(record.body());
            record.conflicts().forEach(conflict -> fields.add(conflict.field()));
        }
        return fields;
    }

    /** Up to three writes, each of which replaces what it sees. */
    private RecordState edited(RecordState before, long clock, long afterTick) {
        RecordState state = before;
        long tick = afterTick;
        long stamp = 100 * (afterTick + (clock == FORKED ? 2 : 0));
        for (int left = random.nextInt(4); left > 0; left--) {
            tick += 1 + random.nextInt(2);
            stamp += 1 + random.nextInt(10);
            Op op = Op.values()[random.nextInt(Op.values().length)];
            Merge merge = random.nextInt(3) == 0 ? Merge.LATEST : Merge.KEEP;
            List<String> names = Stream.of("a", "b", "c")
                    .filter(_ -> op != Op.DELETE && random.nextBoolean())
                    .toList();
            List<Field> fields = names.stream()
                    .map(name -> op == Op.PATCH && random.nextInt(4) == 0
                            ? Field.tombstone(name)
                            : Field.of(name, Integer.toString(++values)))
                    .toList();
            List<Replaced> replaces = state.survivors().stream()
                    .filter(_ -> merge == Merge.KEEP)
                    .map(seen -> new Replaced(seen.tag(), op == Op.PATCH ? names : List.of(), op != Op.PATCH))
                    .toList();
            state = state.merge(
                    RecordState.of(new Write(new Tag(clock, tick), stamp, op, merge, KEY, fields, replaces)));
        }
        return state;
    }
}
