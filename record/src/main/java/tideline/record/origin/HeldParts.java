package tideline.record.origin;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import tideline.record.entry.StoredRecord;
import tideline.record.large.FieldGroups;
import tideline.record.large.LargeRecord;
import tideline.record.merge.RecordState;
import tideline.record.update.FieldParts;
import tideline.record.update.PartName;

/** Reads what some writes must know of a record's counters and sets. */
final class HeldParts {
    private HeldParts() {}

    /**
     * By field.
     *
     * @param named the fields that the writes set, remove or update
     * @param isWhole whether one is a put or a delete, which also meets every other field that has parts
     */
    static Map<String, FieldParts> in(StoredRecord record, Set<String> named, boolean isWhole) {
        if (record instanceof RecordState state) {
            Map<String, FieldParts> fields =
                    FieldParts.allIn(state.survivors(), field -> isWhole || named.contains(field));
            fields.values().removeIf(field -> !field.hasParts() && !named.contains(field.field()));
            return fields;
        }
        var groups = new FieldGroups(
                LargeRecord.of(record),
                name -> !name.isNone()
                        && (named.contains(PartName.fieldOf(name.text()))
                                || (isWhole && PartName.parse(name) != null)));
        Map<String, FieldParts> fields = new LinkedHashMap<>();
        for (FieldGroups.Group group = groups.next(); group != null; group = groups.next()) {
            if (!group.name().isNone()) {
                fields.put(group.name().text(), group.whole());
            }
        }
        return fields;
    }
}
