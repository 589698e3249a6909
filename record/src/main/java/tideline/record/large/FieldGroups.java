package tideline.record.large;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.update.FieldParts;
import tideline.record.update.FieldValue;
import tideline.record.update.PartName;

/** Gives a record's fields in order of name, each with its parts, which follow it in a {@link SortedFieldScan}. */
public final class FieldGroups {
    /** @param parts has the plain values too, or is null if there are only those */
    public record Group(
            EntrySlice name,
            List<? extends FieldValue> plain,
            @Nullable RecordVersion latest,
            @Nullable FieldParts parts) {
        List<? extends FieldValue> values() {
            return parts == null ? plain : parts.values();
        }

        public FieldParts whole() {
            if (parts != null) {
                return parts;
            }
            var field = new FieldParts(name.text());
            plain.forEach(value -> field.add(null, value));
            if (latest != null) {
                field.hideBelow(latest);
            }
            return field;
        }
    }

    private final SortedFieldScan scan;

    /** Fields whose names have a zero character, and so may lie between another field and its parts. */
    private final Queue<Group> passed = new ArrayDeque<>();

    private @Nullable FieldEntries next;

    public FieldGroups(LargeRecord record, Predicate<EntrySlice> isWanted) {
        this.scan = new SortedFieldScan(record, isWanted, GarbageMarks.IGNORED);
        this.next = scan.next();
    }

    /** Null after the last. Whatever only says that the record exists comes under no name. */
    public @Nullable Group next() {
        if (!passed.isEmpty() || !(next instanceof FieldEntries first)) {
            return passed.poll();
        }
        if (beforeZero(first.name()) instanceof String field
                && first.name().compareAsText(PartName.endOfParts(field)) < 0) {
            return withParts(new Group(EntrySlice.of(field), List.of(), null, null));
        }
        next = scan.next();
        Group plain = alone(first.name(), first);
        return next != null
                        && beforeZero(next.name()) instanceof String start
                        && EntrySlice.of(start).equals(first.name())
                ? withParts(plain)
                : plain;
    }

    private Group withParts(Group plain) {
        FieldParts parts = plain.whole();
        EntrySlice end = PartName.endOfParts(parts.field());
        for (; next != null && next.name().compareAsText(end) < 0; next = scan.next()) {
            PartName part = PartName.parse(next.name());
            if (part == null || part.equals(PartName.PRESENCE)) {
                passed.add(alone(part == null ? next.name() : EntrySlice.NONE, next));
            } else {
                next.values().forEach(value -> parts.add(part, value));
            }
        }
        return new Group(plain.name, plain.plain, plain.latest, parts);
    }

    private static Group alone(EntrySlice name, FieldEntries field) {
        return new Group(name, field.values(), field.newestLatest(), null);
    }

    /** Null unless the name has a zero character. */
    private static @Nullable String beforeZero(EntrySlice name) {
        for (int at = name.contentFrom(); at < name.to(); at++) {
            if (name.bytes()[at] == 0) {
                return new String(name.bytes(), name.contentFrom(), at - name.contentFrom(), UTF_8);
            }
        }
        return null;
    }
}
