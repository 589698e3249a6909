package tideline.record.origin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.entry.EntrySource;
import tideline.record.merge.RecordState;

/** However sparing writes are copied or repeated, the value that they spared stays, and those that they replaced go. */
class SparingCopiesTest {
    private static final Key KEY = new Key("notes", "1");
    private static final long OWN = 1;
    private static final long COPY = 3;
    private static final List<String> VALUES = List.of("a=5", "a=1");

    private final List<Write> writes = new ArrayList<>();

    SparingCopiesTest() {
        write(new Tag(OWN, 1), RecordState.EMPTY);
        write(new Tag(2, 1), RecordState.EMPTY);
        for (int tick = 2; tick <= 4; tick++) {
            write(new Tag(OWN, tick), stateOf(writes));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void reissued(int sentTick) {
        List<Write> atPeer = sent(sentTick);
        var reissue = new Reissue(
                CausalContext.ofTicks(
                        ClockMap.of(atPeer.stream().map(Write::tag).toList())),
                _ -> COPY);

        writes.stream()
                .filter(write -> !atPeer.contains(write))
                .map(reissue::copy)
                .forEach(atPeer::add);

        assertEquals(VALUES, valuesOf(atPeer));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void rebuiltAndCopiedAfterAFork(int sentTick) {
        List<Write> atPeer = sent(sentTick);
        RecordState record = stateOf(writes);

        for (Write rebuilt : RebuiltWrites.of(KEY, record.reduceQuickly(), OWN, tick -> tick > sentTick)) {
            writes.add(WriteRemains.of(rebuilt, record.survivors())
                    .copy(new Tag(COPY, rebuilt.tag().tick()), sentTick));
            atPeer.add(writes.getLast());
        }

        assertEquals(VALUES, valuesOf(atPeer));
        assertEquals(VALUES, valuesOf(writes));
    }

    @Test
    void writtenOnceForEachShareOfALongList() {
        var other = new Edit(Op.PATCH, Merge.KEEP, KEY, List.of(Field.of("b", "1"), Field.of("c", "1")), List.of());
        writes.addAll(new WritePreparer(_ -> stateOf(writes)).prepare(List.of(other), new Tag(OWN, 5), 10, 0));
        var put = new Edit(Op.PUT, Merge.KEEP, KEY, List.of(Field.of("a", "6")), List.of());
        var draft = new WriteDraft(
                List.of(put),
                OWN,
                20,
                1,
                bytes -> EntrySource.of(bytes, 0, bytes.length),
                records -> records.getFirst().takeInto(stateOf(writes)));
        assertTrue(draft.copies().size() > 1);

        draft.write(6, new long[] {21, 22, 23}, writes::add);

        assertEquals(List.of("a=6", "a=1"), valuesOf(writes));
    }

    private void write(Tag tag, RecordState held) {
        var edit = new Edit(Op.PATCH, Merge.KEEP, KEY, List.of(Field.of("a", "" + (writes.size() + 1))), List.of());
        writes.addAll(new WritePreparer(_ -> held).prepare(List.of(edit), tag, writes.size(), 0));
    }

    private List<Write> sent(int lastTick) {
        return new ArrayList<>(writes.stream()
                .filter(write -> write.tag().clock() != OWN || write.tag().tick() <= lastTick)
                .toList());
    }

    private static RecordState stateOf(List<Write> writes) {
        return writes.stream().map(RecordState::of).reduce(RecordState.EMPTY, RecordState::merge);
    }

    private static List<String> valuesOf(List<Write> writes) {
        Merged record = stateOf(writes).visible(KEY);
        return Stream.concat(record.body().stream(), record.conflicts().stream().map(Merged.Conflict::field))
                .map(Field::toString)
                .toList();
    }
}
