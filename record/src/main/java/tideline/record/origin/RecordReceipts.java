package tideline.record.origin;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.entry.StoredRecord;
import tideline.record.update.EditReceipt;
import tideline.record.update.PartName;
import tideline.record.update.RepeatedEditException;
import tideline.record.update.UndoLog;

/** The {@link EditReceipt}s of one record, as its origin makes one write after another. */
final class RecordReceipts {
    private final Map<String, Long> byClient = new TreeMap<>();
    private final UndoLog undo;

    RecordReceipts(UndoLog undo) {
        this.undo = undo;
    }

    /** The one that an edit brings, which is its last field. */
    static @Nullable EditReceipt among(List<Field> fields) {
        return !fields.isEmpty()
                        && PartName.parse(fields.getLast().name()) instanceof PartName part
                        && part.kind() == PartName.Kind.RECEIPT
                        && fields.getLast().json() instanceof byte[] json
                ? EditReceipt.of(part, json)
                : null;
    }

    /** The identities of the edits whose receipts some writes have left. A twin may have taken such a write's place. */
    static ClockMap editsShownBy(StoredRecord record, Predicate<Tag> writes) {
        Map<Long, Tag> last = new TreeMap<>();
        var receipts = StandingValues.receiptsOf(record);
        while (receipts.next() instanceof StandingValues.Value value && value.part() instanceof PartName name) {
            if (writes.test(value.tag())) {
                Tag edit = EditReceipt.of(name, value.json()).origin().identity();
                last.merge(edit.clock(), edit, BinaryOperator.maxBy(Tag::compareTo));
            }
        }
        return ClockMap.of(List.copyOf(last.values()));
    }

    void read(StoredRecord record) {
        var receipts = StandingValues.receiptsOf(record);
        while (receipts.next() instanceof StandingValues.Value value && value.part() instanceof PartName name) {
            byClient.merge(name.id(), EditReceipt.of(name, value.json()).sequence(), Math::max);
        }
    }

    /** The part that the edit's write must carry. */
    Field take(EditReceipt asked) {
        long held = byClient.getOrDefault(asked.client(), 0L);
        if (asked.isOriginal() && asked.sequence() <= held) {
            throw new RepeatedEditException();
        }
        if (!byClient.containsKey(asked.client())) {
            Limit.COUNTER_SOURCES.require(byClient.size() + 1L);
        }
        EditReceipt next = asked.isOriginal() ? asked : new EditReceipt(asked.client(), held, false);
        undo.put(byClient, next.client(), next.sequence());
        return next.toField();
    }

    /** For a put or a delete with these fields. */
    List<Field> repeatedBeside(List<Field> named) {
        EditReceipt own = among(named);
        return byClient.entrySet().stream()
                .filter(held -> own == null || !own.client().equals(held.getKey()))
                .map(held -> new EditReceipt(held.getKey(), held.getValue(), false).toField())
                .toList();
    }
}
