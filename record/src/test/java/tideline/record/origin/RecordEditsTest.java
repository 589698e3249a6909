package tideline.record.origin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.entry.EntrySource;
import tideline.record.large.LargeRecord;
import tideline.record.merge.RecordState;

class RecordEditsTest {
    private static final Key KEY = new Key("readings", "R");
    private static final Tag OLD = new Tag(1, 1);

    @Test
    void aRecordIsReadNoMoreOftenForManyPartsThanForTwo() {
        assertEquals(passesFor(2), passesFor(16));
    }

    private static int passesFor(int parts) {
        var lineage = new Lineage();
        lineage.add(new Clock(OLD.clock(), "train", List.of()));
        List<Field> fields =
                IntStream.range(0, 100).mapToObj(i -> Field.of("t" + i, "1")).toList();
        byte[] entries = RecordState.of(new Write(OLD, 1, Op.PATCH, Merge.KEEP, KEY, fields, List.of()))
                .bytes();
        var passes = new AtomicInteger();
        var held = new LargeRecord(List.of(new EntrySource() {
            @Override
            public long sizeBytes() {
                return entries.length;
            }

            @Override
            public ByteBuffer from(long position) {
                passes.addAndGet(position == 0 ? 1 : 0);
                return EntrySource.of(entries, 0, entries.length).from(position);
            }
        }));
        List<Edit> edits = IntStream.range(0, parts)
                .mapToObj(i -> new Edit(Op.PATCH, Merge.KEEP, KEY, List.of(Field.of("t" + i, "2")), List.of()))
                .toList();

        List<Write> writes = WritePreparer.prepare(
                edits,
                new Tag(2, 1),
                LongStream.range(2, 2 + parts).toArray(),
                records -> records.getFirst().takeInParts(held, 1));

        assertEquals(
                List.of(new Replaced(OLD, List.of("t" + (parts - 1)), false)),
                writes.getLast().replaces());
        return passes.get();
    }
}
