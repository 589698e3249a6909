package tideline.record.origin;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;

/**
 * The outline of a {@code keep} edit that was made while its replica lacked writes which it had held before some damage.
 * Its write could not list their values, so this says enough to remove them once they are back: see {@link OwedRemovals}.
 */
public record BlindEdit(Op op, Key key, List<Touch> fields, List<Tag> resolves) {
    /**
     * @param isSet or else it is removed
     * @param replacedStamp the highest among the values that the write did replace there, or 0
     */
    public record Touch(String name, boolean isSet, long replacedStamp) {}

    /** @param held as the edit's write finds it */
    public static BlindEdit of(Edit edit, StoredRecord held, FormerWrites former) {
        // A large record is not read a second time. Any value may then have been the one that was replaced.
        long unknown = held instanceof RecordState ? 0 : Long.MAX_VALUE;
        Map<EntrySlice, Long> replaced =
                held instanceof RecordState state && !edit.fields().isEmpty()
                        ? replacedStamps(edit, state, former)
                        : Map.of();
        List<Touch> fields = edit.fields().stream()
                .map(field -> new Touch(
                        field.name(),
                        field.json() != null,
                        replaced.getOrDefault(EntrySlice.of(field.name()), unknown)))
                .toList();
        return new BlindEdit(
                edit.op(),
                edit.key(),
                fields,
                edit.resolves().stream().filter(former::include).toList());
    }

    public static BlindEdit readFrom(ByteReader in) {
        return new BlindEdit(
                switch (in.oneByte()) {
                    case 0 -> Op.PUT;
                    case 1 -> Op.PATCH;
                    default -> Op.DELETE;
                },
                new Key(in.string(), in.string()),
                in.list(_ -> new Touch(in.string(), in.bool(), in.varLong())),
                in.list(Tag::readFrom));
    }

    public void writeTo(ByteWriter out) {
        out.oneByte(
                switch (op) {
                    case PUT -> 0;
                    case PATCH -> 1;
                    case DELETE -> 2;
                });
        out.string(key.collection()).string(key.id());
        out.list(
                fields,
                (field, _) -> out.string(field.name()).bool(field.isSet()).varLong(field.replacedStamp()));
        out.list(resolves, Tag::writeTo);
    }

    /** As {@link LiveValueIndex} has it: the value that is shown, the writer's own, and those that the edit resolves. */
    private static Map<EntrySlice, Long> replacedStamps(Edit edit, RecordState held, FormerWrites former) {
        Map<EntrySlice, Long> stamps = new HashMap<>();
        Set<EntrySlice> shown = new HashSet<>();
        for (RecordVersion version : held.survivors()) {
            boolean goesAnyway = former.isOwn(version.tag()) || edit.resolves().contains(version.tag());
            for (EntrySlice name : OwedRemovals.namesWithValues(version)) {
                if ((shown.add(name) || goesAnyway) && !former.isOwnAndLater(version.tag())) {
                    stamps.putIfAbsent(name, version.stamp());
                }
            }
        }
        return stamps;
    }
}
