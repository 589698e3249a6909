package tideline.record.origin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.EntryTicks;
import tideline.record.Field;
import tideline.record.HistoryKeys;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.block.FittedWrites;
import tideline.record.entry.EntrySource;
import tideline.record.merge.RecordState;

/** A history entry leads to the tag that its write's client was given, also if that write is made as several copies. */
class EntryTicksTest {
    private static final long OWN = 7;
    private static final Key KEY = new Key("c", "1");
    private static final Edit PUT = new Edit(Op.PUT, Merge.KEEP, KEY, List.of(Field.of("a", "1")), List.of());
    private static final Edit ENTRY =
            new Edit(Op.PUT, Merge.LATEST, HistoryKeys.unplaced(KEY), List.of(Field.of("op", "\"put\"")), List.of());

    @Test
    void inACommit() {
        List<String> names = List.of("n".repeat(1 << 20));
        List<Replaced> replaces = IntStream.range(100, 120)
                .mapToObj(clock -> Replaced.valuesOf(new Tag(clock, 1), false, names))
                .toList();
        FittedWrites fitted = FittedWrites.of(List.of(
                RecordEdits.writeOf(ENTRY, new Tag(OWN, 1), 1, List.of(), false),
                RecordEdits.writeOf(PUT, new Tag(OWN, 2), 2, replaces, false)));

        assertLeadsTo(fitted.tags().getLast(), fitted.writes());
    }

    @Test
    void inADraft() {
        // The older field stays, so the patch must list each of the others.
        List<Field> fields = List.of(Field.of("a", "1"), Field.of("b", "1"), Field.of("c", "1"));
        RecordState held = patched(1, List.of(Field.of("older", "1"))).merge(patched(2, fields));
        var draft = new WriteDraft(
                List.of(ENTRY, new Edit(Op.PATCH, Merge.KEEP, KEY, fields, List.of())),
                OWN,
                2,
                1,
                bytes -> EntrySource.of(bytes, 0, bytes.length),
                records -> records.forEach(record -> record.takeInto(held)));
        List<Write> writes = new ArrayList<>();
        List<Tag> tags =
                draft.write(1, LongStream.range(3, 3 + draft.copies().size()).toArray(), writes::add);

        assertLeadsTo(tags.getLast(), writes);
    }

    private static RecordState patched(long tick, List<Field> fields) {
        return RecordState.of(new Write(new Tag(100, tick), tick, Op.PATCH, Merge.KEEP, KEY, fields, List.of()));
    }

    private static void assertLeadsTo(Tag given, List<Write> writes) {
        assertTrue(writes.size() > 2);
        Write entry = writes.getFirst();
        assertEquals(given.tick(), entry.tag().tick() + EntryTicks.in(entry.fields()));
    }
}
