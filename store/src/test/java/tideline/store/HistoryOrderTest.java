package tideline.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.HistoryKeys;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;

class HistoryOrderTest {
    private static final Key DEFECT = TestReplica.key("D1");
    private static final long NOW_MILLIS = 1_700_000_000_000L;

    @Test
    void entriesFollowOneThatWasMadeUnderAFastClockThoughTheirRecordIsDeleted(@TempDir Path dir) {
        try (var depot = new TestReplica("depot", dir, TestReplica.ORDINARY)) {
            write(depot, 1, Op.PUT, NOW_MILLIS + 300_000);
            write(depot, 2, Op.PUT, NOW_MILLIS);
            write(depot, 3, Op.DELETE, NOW_MILLIS + 1);
            write(depot, 4, Op.PUT, NOW_MILLIS + 2);

            assertEquals(
                    List.of("1", "2", "3", "4"),
                    TestReplica.export(depot.store).stream()
                            .filter(record -> record.key().collection().equals(Key.HISTORY))
                            .map(entry -> new String(entry.body().getFirst().json(), UTF_8))
                            .toList());
        }
    }

    private static void write(TestReplica replica, int number, Op op, long wallMillis) {
        List<Field> fields = List.of(Field.of("n", Integer.toString(number)));
        replica.startClock(number);
        List<Write> writes = replica.write(
                List.of(
                        new Edit(Op.PUT, Merge.LATEST, HistoryKeys.unplaced(DEFECT), fields, List.of()),
                        new Edit(op, Merge.KEEP, DEFECT, op == Op.DELETE ? List.of() : fields, List.of())),
                wallMillis);
        assertEquals(writes.getFirst().stamp() + 1, writes.getLast().stamp());
    }
}
