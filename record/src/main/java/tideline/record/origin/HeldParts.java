package tideline.record.origin;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tideline.record.entry.StoredRecord;
import tideline.record.large.FieldGroups;
import tideline.record.large.LargeRecord;
import tideline.record.merge.RecordState;
import tideline.record.update.FieldParts;
import tideline.record.update.PartName;
import tideline.record.update.PartName.Kind;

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
        Map<String, FieldParts> fields = new LinkedHashMap<>();
        forEach(record, named, _ -> isWhole, field -> fields.put(field.field(), field));
        return fields;
    }

    /**
     * One field at a time, so that a large record's are not all in memory at once.
     *
     * @param isMet says which parts are wanted of the fields that are not named. Others may come too
     */
    static void forEach(StoredRecord record, Set<String> named, Predicate<Kind> isMet, Consumer<FieldParts> action) {
        boolean meetsAny = Stream.of(Kind.values()).anyMatch(isMet);
        if (record instanceof RecordState state) {
            FieldParts.allIn(state.survivors(), field -> meetsAny || named.contains(field)).values().stream()
                    .filter(field -> field.hasParts() || named.contains(field.field()))
                    .forEach(action);
            return;
        }
        var groups = new FieldGroups(
                LargeRecord.of(record),
                name -> !name.isNone()
                        && (named.contains(PartName.fieldOf(name.text()))
                                || (meetsAny
                                        && PartName.parse(name) instanceof PartName part
                                        && isMet.test(part.kind()))));
        for (FieldGroups.Group group = groups.next(); group != null; group = groups.next()) {
            if (!group.name().isNone()) {
                action.accept(group.whole());
            }
        }
    }
}
