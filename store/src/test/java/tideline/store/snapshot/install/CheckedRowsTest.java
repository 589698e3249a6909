package tideline.store.snapshot.install;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.merge.RecordState;
import tideline.record.page.NumberedHeads;
import tideline.record.page.PageContext;
import tideline.record.page.PageReader;
import tideline.record.page.PageWriter;
import tideline.store.row.RowKeys;

class CheckedRowsTest {
    /** The last two put the next key at the end of a batch, and at the start of one. */
    @ParameterizedTest
    @ValueSource(ints = {1, CheckedRows.BATCH_ROWS - 1, CheckedRows.BATCH_ROWS})
    void aKeyIsCheckedAgainstTheOneBeforeWhereverABatchEnds(int before) {
        String last = idOf(before - 1);
        assertEquals(before + 1, countRows(before, RowKeys.of("c", last + "0")));
        assertEquals(before + 1, countRows(before, RowKeys.of("cc", "!")));
        for (byte[] wrong : List.of(
                RowKeys.of("c", last),
                RowKeys.of("c", last.substring(0, 4)),
                RowKeys.of("b", last),
                RowKeys.of("c/", last))) {
            assertThrows(MalformedException.class, () -> countRows(before, wrong));
        }
    }

    private static String idOf(int row) {
        return "%05d".formatted(row);
    }

    private static int countRows(int before, byte[] lastKey) {
        Tag tag = new Tag(1, 1);
        ClockMap map = ClockMap.of(List.of(tag));
        byte[] state = RecordState.of(new Write(tag, 0, Op.PUT, Merge.KEEP, new Key("c", "any"), List.of(), List.of()))
                .bytes();
        NumberedHeads heads = new NumberedHeads(map);
        PageWriter page = new PageWriter(heads, new ByteWriter());
        Stream.concat(IntStream.range(0, before).mapToObj(row -> RowKeys.of("c", idOf(row))), Stream.of(lastKey))
                .forEach(key -> page.add(key, 0, key.length, state, 0, state.length));
        CausalContext claimed = new CausalContext(new Lineage(), map);
        CheckedRows rows = new CheckedRows(List.of(new PageReader(page.pack(), heads, new PageContext(claimed, 0)))
                .iterator());
        int count = 0;
        while (rows.next()) {
            count++;
        }
        return count;
    }
}
