package tideline.record.update;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.record.entry.RecordVersion;
import tideline.record.update.PartName.Kind;

/** What the changes to a set come to. A pull removes the additions that it had seen, so any that stands is a member. */
final class SetMembers {
    private SetMembers() {}

    /** The changes applied to a plain array or to nothing, or null if none stands. */
    static @Nullable FieldValue of(FieldParts field, @Nullable FieldValue plainArray) {
        List<String> added = new ArrayList<>();
        List<String> pulled = new ArrayList<>();
        PlainArray array = plainArray == null ? null : new PlainArray(plainArray);
        RecordVersion newest = null;
        for (var part : field.parts.entrySet()) {
            Kind kind = part.getKey().kind();
            for (FieldValue value : part.getValue()) {
                if (kind == Kind.ELEMENT
                        ? !field.isHidden(value)
                        : kind == Kind.PULLED && array != null && array.isNamedBy(value)) {
                    (kind == Kind.ELEMENT ? added : pulled).add(part.getKey().id());
                    newest = FieldParts.newerOf(newest, value.head());
                }
            }
        }
        if (newest == null) {
            return null;
        }
        NavigableMap<SetElement, String> members =
                plainArray == null ? new TreeMap<>() : SetElement.allIn(plainArray.json());
        pulled.stream().filter(SetElement::isJson).map(SetElement::of).forEach(members::remove);
        added.stream()
                .filter(SetElement::isJson)
                .map(SetElement::of)
                .forEach(element -> members.putIfAbsent(element, element.json()));
        return FieldValue.of(newest, "[" + String.join(",", members.values()) + "]");
    }
}
