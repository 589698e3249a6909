package tideline.record.origin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.merge.RecordState;
import tideline.record.update.EditReceipt;

/** Two replicas save one edit. A blind write follows only the first of them, and ranks below the second. */
class BlindWriteOverReceiptTest {
    private static final Key KEY = new Key("defects", "D1");

    private final Write first = saved(1, 10);
    private final Write second = saved(2, 30);

    @ParameterizedTest
    @EnumSource
    void itReplacesTheEditWhetherTheSecondIsAdmittedBeforeItOrAfter(Op op) {
        List<Field> fields = op == Op.DELETE ? List.of() : List.of(Field.of("severity", "2"));
        for (Merge merge : Merge.values()) {
            for (Write shown : List.of(first, second)) {
                var blind = new Write(new Tag(3, 1), 20, op, merge, KEY, fields, List.of());
                var removals = new BlindRemovals(_ -> stateOf(Stream.of(first, shown)), new Tag(4, 1), 0, 1);
                removals.add(
                        blind, new FormerWrites(new Lineage(), "train", ClockMap.of(List.of(first.tag()))), true, null);

                Merged record = stateOf(Stream.concat(Stream.of(first, second, blind), removals.writes().stream()))
                        .visible(KEY);
                assertEquals(
                        op == Op.DELETE ? null : List.of(fields, List.of()),
                        record == null ? null : List.of(record.body(), record.conflicts()),
                        merge + " over " + shown.tag());
            }
        }
    }

    private static RecordState stateOf(Stream<Write> writes) {
        return writes.map(RecordState::of).reduce(RecordState.EMPTY, RecordState::merge);
    }

    private static Write saved(long clock, long stamp) {
        var receipt = new EditReceipt("ann/tablet", 5, true);
        List<Field> fields = List.of(Field.of("severity", "1"), receipt.toField());
        return new Write(new Tag(clock, 1), stamp, Op.PATCH, Merge.KEEP, KEY, fields, List.of())
                .withOrigin(receipt.origin());
    }
}
