package tideline.store.snapshot;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.clock.ByteWriter;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.clock.Lineage;
import tideline.clock.MalformedException;
import tideline.clock.Tag;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.merge.Heads;
import tideline.record.merge.PageContext;
import tideline.record.merge.PageReader;
import tideline.record.merge.PageWriter;
import tideline.record.merge.RecordState;
import tideline.store.run.Keys;

class CheckedRowsTest {
    /** The last two put the next key at the end of a batch, and at the start of one. */
    @ParameterizedTest
    @ValueSource(ints = {1, CheckedRows.BATCH_ROWS - 1, CheckedRows.BATCH_ROWS})
    void aKeyIsCheckedAgainstTheOneBeforeWhereverABatchEnds(int before) {
        String last = idOf(before - 1);
        assertEquals(before + 1, countRows(before, Keys.of("c", last + "0")));
        assertEquals(before + 1, countRows(before, Keys.of("cc", "!")));
        for (byte[] wrong : List.of(
                Keys.of("c", last), Keys.of("c", last.substring(0, 4)), Keys.of("b", last), Keys.of("c/", last))) {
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
        Heads heads = new Heads(map);
        PageWriter page = new PageWriter(heads, new ByteWriter());
        Stream.concat(IntStream.range(0, before).mapToObj(row -> Keys.of("c", idOf(row))), Stream.of(lastKey))
                .forEach(key -> page.add(key, 0, key.length, state, 0, state.length));
        Coverage claimed = new Coverage(new Lineage(), map);
        CheckedRows rows = new CheckedRows(List.of(new PageReader(page.pack(), heads, new PageContext(claimed, 0)))
                .iterator());
        int count = 0;
        while (rows.next()) {
            count++;
        }
        return count;
    }
}
