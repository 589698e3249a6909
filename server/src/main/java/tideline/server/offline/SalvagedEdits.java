package tideline.server.offline;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.store.row.OperandList;

/**
 * A store has no writes, only what they add up to. These are edits that would do again what some of them did to a record.
 *
 * <p>The old record cannot say whether it was put or patched: a tombstone for every field means only that nothing of
 * some earlier write is left. And it may be stale, or have lost fields with a bad block. So it is never put. Its news are
 * merged into the record as the replica has it now, and what that changes is printed.
 */
final class SalvagedEdits {
    private SalvagedEdits() {}

    /**
     * Values that lost a conflict come first, so that the winners are what is left.
     *
     * @param old the record in the store that was set aside
     * @param present the record in the replica's own store
     */
    static List<Edit> beyond(CachedCausalContext held, Key key, StoredRecord old, StoredRecord present) {
        var lacking = new ByteWriter();
        old.reduceLacking(held).appendAll(lacking);
        var news = new RecordState(lacking.toBytes());
        Merged before = present.visible(key);
        if (!(merge(present, news).visible(key) instanceof Merged after)) {
            return before != null || old.visible(key) == null ? List.of(edit(Op.DELETE, key, List.of())) : List.of();
        }
        Map<String, Field> shown = bodyOf(after);
        Map<String, Field> changed = removals(news, shown);
        bodyOf(before).forEach((name, field) -> {
            if (!field.equals(shown.get(name))) {
                changed.put(name, shown.getOrDefault(name, Field.tombstone(name)));
            }
        });
        List<Edit> edits = new ArrayList<>();
        Set<Field> standing = new HashSet<>(valuesOf(after));
        Map<String, Field> shownThen = bodyOf(old.visible(key));
        for (Field value : valuesOf(news.visible(key)).reversed()) {
            if (standing.contains(value) && shown.get(value.name()) instanceof Field winner) {
                Field left = value.equals(shownThen.get(value.name())) ? value : winner;
                changed.put(value.name(), left);
                if (!left.equals(value)) {
                    edits.add(edit(Op.PATCH, key, List.of(value)));
                }
            }
        }
        if (!changed.isEmpty() || before == null) {
            edits.add(edit(Op.PATCH, key, List.copyOf(changed.values())));
        }
        return edits;
    }

    private static StoredRecord merge(StoredRecord one, StoredRecord other) {
        var operands = new OperandList();
        one.sources().forEach(operands::add);
        other.sources().forEach(operands::add);
        return operands.toRecord();
    }

    /** The fields that the entries name and that are gone, though this replica may never have had them. */
    private static Map<String, Field> removals(RecordState news, Map<String, Field> shown) {
        Map<String, Field> removed = new TreeMap<>();
        for (var entry = new EntryScanner(news.bytes(), 0, news.bytes().length); entry.next(); ) {
            EntrySlice names = entry.isTombstone()
                    ? entry.tombstone().field()
                    : entry.version().names();
            names.parts().stream()
                    .filter(name -> !name.isNone() && !shown.containsKey(name.text()))
                    .forEach(name -> removed.put(name.text(), Field.tombstone(name.text())));
        }
        return removed;
    }

    private static Map<String, Field> bodyOf(@Nullable Merged record) {
        Map<String, Field> body = new HashMap<>();
        if (record != null) {
            record.body().forEach(field -> body.put(field.name(), field));
        }
        return body;
    }

    /** Those that are shown, and then those that conflict. */
    private static List<Field> valuesOf(@Nullable Merged record) {
        List<Field> values = new ArrayList<>();
        if (record != null) {
            record.body().forEach(values::add);
            record.conflicts().forEach(conflict -> values.add(conflict.field()));
        }
        return values;
    }

    private static Edit edit(Op op, Key key, List<Field> fields) {
        return new Edit(op, Merge.KEEP, key, fields, List.of());
    }
}
