package tideline.server.offline;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tideline.clock.CausalContext;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;

/** A store has no writes, only what they add up to. These are edits that would do again what some of them did to a record. */
final class SalvagedEdits {
    private static final byte[] NULL = "null".getBytes(UTF_8);

    private SalvagedEdits() {}

    /** Values that lost a conflict come first, so that the winners are what is left. */
    static List<Edit> beyond(CausalContext held, Key key, StoredRecord stored) {
        if (!(stored.visible(key) instanceof Merged whole)) {
            return List.of(edit(Op.DELETE, key, List.of()));
        }
        List<Edit> edits = new ArrayList<>();
        Map<String, Field> changed = new TreeMap<>();
        for (Merged.Conflict lost : whole.conflicts()) {
            if (!held.covers(lost.tag())) {
                edits.addFirst(edit(Op.PATCH, key, List.of(lost.field())));
                changed.put(lost.field().name(), lost.field());
            }
        }
        boolean isPatch = stored instanceof RecordState small && noteFields(small.lacking(held), changed);
        if (isPatch) {
            whole.body().forEach(field -> changed.replace(field.name(), field));
        }
        // Only a put can set a null.
        edits.add(
                isPatch && changed.values().stream().noneMatch(field -> Arrays.equals(field.json(), NULL))
                        ? edit(Op.PATCH, key, List.copyOf(changed.values()))
                        : edit(Op.PUT, key, whole.body()));
        return edits;
    }

    /** Notes each field that the entries name as removed. False if one of them replaced the whole record. */
    private static boolean noteFields(RecordState news, Map<String, Field> changed) {
        for (var entry = new EntryScanner(news.bytes(), 0, news.bytes().length); entry.next(); ) {
            if (entry.isTombstone() ? entry.tombstone().field().isNone() : entry.kind == RecordVersion.LATEST_WHOLE) {
                return false;
            }
            EntrySlice names = entry.isTombstone()
                    ? entry.tombstone().field()
                    : entry.version().names();
            names.parts().stream()
                    .filter(name -> !name.isNone())
                    .forEach(name -> changed.put(name.text(), Field.tombstone(name.text())));
        }
        return true;
    }

    private static Edit edit(Op op, Key key, List<Field> fields) {
        return new Edit(op, Merge.KEEP, key, fields, List.of());
    }
}
