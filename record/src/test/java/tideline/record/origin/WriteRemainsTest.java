package tideline.record.origin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.entry.EntrySlice;
import tideline.record.merge.RecordState;
import tideline.record.projection.FieldOutline;

class WriteRemainsTest {
    private static final Key KEY = new Key("notes", "a");
    private static final long ORIGINAL = 1;
    private static final long OTHER = 2;
    private static final long COPY = 3;

    /** The other writer has seen every original, and may have replaced some. */
    @Property(tries = 3_000)
    void aReplicaThatIsGivenOnlyTheCopiesShowsTheSameValuesAsTheirWriterDidBefore(@ForAll long seed) {
        checkCopies(seed, false);
    }

    @Property(tries = 3_000)
    void evenIfTheOriginalsAreRebuiltFromTheRecord(@ForAll long seed) {
        checkCopies(seed, true);
    }

    private static void checkCopies(long seed, boolean areRebuilt) {
        var random = new Random(seed);
        var lineage = new Lineage();
        List.of(ORIGINAL, OTHER).forEach(clock -> lineage.add(new Clock(clock, "w" + clock, List.of())));
        int sent = random.nextInt(3);
        int made = sent + 1 + random.nextInt(4);
        RecordState atWriter = RecordState.EMPTY;
        RecordState atPeer = RecordState.EMPTY;
        List<Write> unsent = new ArrayList<>();
        for (int n = 1, all = made + random.nextInt(3); n <= all; n++) {
            RecordState held = atWriter;
            Tag tag = n <= made ? new Tag(ORIGINAL, n) : new Tag(OTHER, n - made);
            Write write = new WritePreparer(_ -> held)
                    .prepare(List.of(anyEdit(random, n)), tag, n, 0)
                    .getFirst();
            atWriter = atWriter.merge(RecordState.of(write));
            if (n <= sent || n > made) {
                atPeer = atPeer.merge(RecordState.of(write));
            } else {
                unsent.add(write);
            }
        }
        RecordState before = atWriter;
        if (areRebuilt) {
            unsent = RebuiltWrites.of(KEY, before.reduceQuickly(), ORIGINAL, tick -> tick > sent);
        }

        for (int i = 0; i < unsent.size(); i++) {
            if (WriteRemains.of(unsent.get(i), before.survivors()).copy(new Tag(COPY, i + 1), sent)
                    instanceof Write copy) {
                atWriter = atWriter.merge(RecordState.of(copy));
                atPeer = atPeer.merge(RecordState.of(copy));
            }
        }

        assertEquals(atWriter.visible(KEY), atPeer.visible(KEY));
        assertEquals(bodyOf(before), bodyOf(atWriter));
    }

    @Property(tries = 3_000)
    void aCopyIsTheSameIfOnlyTheFieldsOfItsOriginalAreRead(@ForAll long seed) {
        var random = new Random(seed);
        var lineage = new Lineage();
        List.of(ORIGINAL, OTHER).forEach(clock -> lineage.add(new Clock(clock, "w" + clock, List.of())));
        RecordState record = RecordState.EMPTY;
        List<Write> writes = new ArrayList<>();
        for (int n = 1, all = 1 + random.nextInt(8); n <= all; n++) {
            RecordState held = random.nextInt(4) == 0 ? RecordState.EMPTY : record;
            Tag tag = new Tag(random.nextInt(3) == 0 ? OTHER : ORIGINAL, n);
            writes.addAll(new WritePreparer(_ -> held).prepare(List.of(anyEdit(random, n)), tag, n, 0));
            record = record.merge(RecordState.of(writes.getLast()));
        }

        for (Write write : writes) {
            List<EntrySlice> names = write.fields().stream()
                    .map(field -> EntrySlice.of(field.name()))
                    .toList();
            RecordState outline = FieldOutline.of(record.reduceQuickly(), names::contains);
            long sent = random.nextLong(write.tag().tick());
            assertEquals(
                    WriteRemains.of(write, record.survivors()).copy(new Tag(COPY, 1), sent),
                    WriteRemains.of(write, outline.survivors()).copy(new Tag(COPY, 1), sent));
            assertEquals(
                    outline.survivors(),
                    outline.merge(RecordState.of(withoutValues(write))).survivors());
        }
    }

    private static Write withoutValues(Write write) {
        List<Field> fields = write.fields().stream()
                .map(field -> field.json() == null ? field : Field.of(field.name(), "0"))
                .toList();
        return new Write(
                write.tag(),
                write.stamp(),
                write.op(),
                write.merge(),
                write.key(),
                fields,
                write.replaces(),
                write.isSparing(),
                write.author());
    }

    private static List<Field> bodyOf(RecordState state) {
        return state.visible(KEY) instanceof Merged record ? record.body() : null;
    }

    private static Edit anyEdit(Random random, int n) {
        Op op = Op.values()[random.nextInt(3)];
        List<Field> fields = Stream.of("a", "b")
                .filter(_ -> op != Op.DELETE && random.nextBoolean())
                .map(name -> op == Op.PATCH && random.nextInt(3) == 0 ? Field.tombstone(name) : Field.of(name, "" + n))
                .toList();
        return new Edit(op, random.nextBoolean() ? Merge.KEEP : Merge.LATEST, KEY, fields, List.of());
    }
}
