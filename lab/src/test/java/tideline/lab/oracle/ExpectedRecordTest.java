package tideline.lab.oracle;

import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.clock.Tag;
import tideline.lab.measure.WrongResult;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;

class ExpectedRecordTest {
    private static final Key KEY = new Key("defects", "D1");

    private final ExpectedRecord expected = new ExpectedRecord(KEY);

    @Test
    void aStaleReadingIsCaught() throws IOException {
        expected.prepared(patch(1, 20, Merge.LATEST, "2"));
        expected.prepared(patch(2, 10, Merge.LATEST, "1"));

        expected.check(record("{'body':{'x':2}}"));
        assertWrong(record("{'body':{'x':1}}"));
        assertWrong(null);
    }

    @Test
    void aLostConflictIsCaught() throws IOException {
        expected.prepared(patch(1, 10, Merge.KEEP, "1"));
        expected.prepared(patch(2, 20, Merge.KEEP, "2"));

        expected.check(record("{'body':{'x':2},'conflicts':{'x':[{'value':1}]}}"));
        assertWrong(record("{'body':{'x':2},'conflicts':{}}"));
    }

    @Test
    void aRecordThatCameBackFromTheDeadIsCaught() throws IOException {
        expected.prepared(patch(1, 10, Merge.KEEP, "1"));
        Replaced all = new Replaced(new Tag(1, 1), List.of(), true);
        expected.prepared(new Write(new Tag(2, 1), 20, Op.DELETE, Merge.KEEP, KEY, List.of(), List.of(all)));

        expected.check(null);
        assertWrong(record("{'body':{'x':1}}"));
    }

    @Test
    void aClientsLostLastEditIsCaught() throws IOException {
        expected.sending();
        for (int tick = 1; tick <= 2; tick++) {
            List<Field> fields = List.of(Field.of("x", Integer.toString(tick)));
            expected.saved(new Edit(Op.PATCH, Merge.KEEP, KEY, fields, List.of()), new Tag(7, tick));
        }

        expected.check(record("{'body':{'x':2},'tag':'t:0000000000000007:2'}"));
        assertWrong(record("{'body':{'x':1},'tag':'t:0000000000000007:1'}"));
    }

    private void assertWrong(JsonNode record) {
        assertThrows(WrongResult.class, () -> expected.check(record));
    }

    private static Write patch(long clock, long stamp, Merge merge, String value) {
        return new Write(new Tag(clock, 1), stamp, Op.PATCH, merge, KEY, List.of(Field.of("x", value)), List.of());
    }

    private static JsonNode record(String json) throws IOException {
        return new ObjectMapper().readTree(json.replace('\'', '"'));
    }
}
