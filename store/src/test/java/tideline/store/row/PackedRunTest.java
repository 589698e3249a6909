package tideline.store.row;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.entry.StoredRecord;
import tideline.record.entry.TombstoneWatch;
import tideline.record.large.LargeRecord;
import tideline.record.merge.RecordState;
import tideline.store.RandomBacklog;

/** Packed runs must mean just what plain runs of the same writes do. */
class PackedRunTest {
    private static final KeyRange ALL = new KeyRange(RowKeys.first(), null);

    @Property(tries = 4, shrinking = ShrinkingMode.OFF)
    void scansAndReadsFindWhatPlainRunsHave(@ForAll Random random) {
        var backlog = new RandomBacklog(random);
        List<List<Block>> batches = Stream.generate(backlog::nextBatch).limit(4).toList();
        List<SortedRun> plain = batches.stream().map(WriteSorter::blocks).toList();
        List<SortedRun> packed =
                batches.stream().flatMap(blocks -> packAll(blocks).stream()).toList();
        assertEquals(4, packed.stream().filter(PackedRun.class::isInstance).count());
        List<SortedRun> mixed = new ArrayList<>(plain.subList(1, 4));
        mixed.addAll(packAll(batches.getFirst()));

        assertEquals(rows(ALL.of(plain)), rows(ALL.of(packed)));
        assertEquals(rows(ALL.of(plain)), rows(ALL.of(mixed)));
        for (int i = 0; i < 300; i++) {
            byte[] key = RowKeys.of(backlog.anyKey());
            assertEquals(read(plain, key), read(packed, key));
        }
        for (int i = 0; i < 20; i++) {
            List<byte[]> ends = Stream.generate(() -> RowKeys.of(backlog.anyKey()))
                    .limit(2)
                    .sorted(Arrays::compareUnsigned)
                    .toList();
            var range = new KeyRange(ends.getFirst(), ends.getLast());
            assertEquals(rows(range.of(plain)), rows(range.of(packed)));
        }
    }

    /** Indexes, users and scopes all go by whether a range has any bytes, or all of them. */
    @Property(tries = 2, shrinking = ShrinkingMode.OFF)
    void aRangeHasBytesExactlyIfItHasRows(@ForAll Random random) {
        var backlog = new RandomBacklog(random);
        SortedRun run = pack(backlog.nextBatch());
        for (int i = 0; i < 300; i++) {
            Key key = backlog.anyKey();
            var range = new KeyRange(RowKeys.of(key), RowKeys.after(key));
            assertEquals(run.cursor(range.from(), range.until()).next(), run.bytesIn(range) > 0);
        }
        assertEquals(0, run.bytesIn(KeyRange.ofCollection("b")));
        assertEquals(
                run.rowBytes(),
                Stream.of("a", "a-b", "things")
                        .mapToInt(name -> run.bytesIn(KeyRange.ofCollection(name)))
                        .sum());
    }

    @Test
    void aRecordThatIsLargeAcrossRunsIsReadFromWhereItLies() {
        Key key = new Key("things", "wide");
        List<SortedRun> runs = IntStream.range(0, 4)
                .mapToObj(clock -> IntStream.range(0, 3_000)
                        .mapToObj(i -> patch(new Tag(clock + 1, i + 2), key, clock + "-" + i, 200))
                        .toList())
                .map(writes -> pack(Blocks.encode(writes, new Lineage())))
                .toList();
        OperandList operands = new OperandList();
        SortedRun.appendStates(runs, RowKeys.of(key), operands);
        RowCursor scan = ALL.of(runs);
        assertTrue(scan.next());

        // As an index asks for it.
        SortedRun sifted = runs.getFirst().sifted(ALL, (row, _) -> row.stateSize() > StoredRecord.LARGE_BYTES);
        assertEquals(1, sifted.size());

        for (StoredRecord record : List.of(operands.toRecord(), scan.state())) {
            assertInstanceOf(LargeRecord.class, record);
            assertEquals(12_000, List.copyOf(record.visible(key).body()).size());
        }
    }

    @Test
    void aVeryLargeWriteGetsAPlainRunOfItsOwn() {
        List<Write> writes = IntStream.range(0, 3_000)
                .mapToObj(i -> patch(new Tag(1, i + 2), new Key("things", "id" + i), "text", i == 9 ? 40_000 : 1))
                .toList();
        List<SortedRun> runs = packAll(Blocks.encode(writes, new Lineage()));
        assertEquals(List.of(2_999, 1), runs.stream().map(SortedRun::size).toList());
        assertEquals(rows(WriteSorter.writes(writes).cursor()), rows(ALL.of(runs)));
    }

    private static Write patch(Tag tag, Key key, String field, int length) {
        List<Field> fields = List.of(Field.of(field, '"' + "x".repeat(length) + '"'));
        return new Write(tag, tag.tick(), Op.PATCH, Merge.KEEP, key, fields, List.of());
    }

    private static SortedRun pack(List<Block> blocks) {
        return assertInstanceOf(PackedRun.class, packAll(blocks).getFirst());
    }

    private static List<SortedRun> packAll(List<Block> blocks) {
        return WriteSorter.packed(blocks, new TombstoneWatch());
    }

    private static List<String> rows(RowCursor cursor) {
        List<String> rows = new ArrayList<>();
        while (cursor.next()) {
            rows.add(cursor.key() + " " + reduced(cursor.state()));
        }
        return rows;
    }

    private static String read(List<SortedRun> runs, byte[] key) {
        OperandList operands = new OperandList();
        SortedRun.appendStates(runs, key, operands);
        return reduced(operands.toRecord());
    }

    private static String reduced(StoredRecord record) {
        return HexFormat.of().formatHex(((RecordState) record).reduced().bytes());
    }
}
