package tideline.record.large;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.update.FieldParts;
import tideline.record.update.PartName;

/** Gives a record's fields in order of name, each with its parts, which follow it in a {@link SortedFieldScan}. */
public final class FieldGroups {
    private final SortedFieldScan scan;
    private final Predicate<Tag> takesTotalOf;

    /** Fields whose names have a zero character, and so may lie between another field and its parts. */
    private final Queue<FieldGroup> passed = new ArrayDeque<>();

    private @Nullable FieldEntries next;

    public FieldGroups(LargeRecord record, Predicate<EntrySlice> isWanted) {
        this(record, isWanted, _ -> true);
    }

    /** @param takesTotalOf says which writes' running totals are wanted */
    public FieldGroups(LargeRecord record, Predicate<EntrySlice> isWanted, Predicate<Tag> takesTotalOf) {
        this.scan = new SortedFieldScan(record, isWanted, GarbageMarks.IGNORED);
        this.takesTotalOf = takesTotalOf;
        this.next = scan.next();
    }

    /** Null after the last. Whatever only says that the record exists comes under no name. */
    public @Nullable FieldGroup next() {
        if (!passed.isEmpty() || !(next instanceof FieldEntries first)) {
            return passed.poll();
        }
        if (beforeZero(first.name()) instanceof String field
                && first.name().compareAsText(PartName.endOfParts(field)) < 0) {
            return withParts(EntrySlice.of(field), List.of(), null);
        }
        next = scan.next();
        return next != null
                        && beforeZero(next.name()) instanceof String start
                        && EntrySlice.of(start).equals(first.name())
                ? withParts(first.name(), first.values(), first.newestLatest())
                : new FieldGroup(first.name(), first.values(), null);
    }

    private FieldGroup withParts(EntrySlice name, List<StoredCell> plain, @Nullable RecordVersion latest) {
        var parts = new FieldParts(latest);
        EntrySlice end = PartName.endOfParts(name.text());
        for (; next != null && next.name().compareAsText(end) < 0; next = scan.next()) {
            PartName part = PartName.parse(next.name());
            if (part == null || part.kind() == PartName.Kind.PRESENCE) {
                passed.add(new FieldGroup(part == null ? next.name() : EntrySlice.NONE, next.values(), null));
                continue;
            }
            for (StoredCell cell : next.values()) {
                if (part.kind() != PartName.Kind.TOTAL
                        || takesTotalOf.test(cell.head().tag())) {
                    parts.add(part, cell.read(), cell.head());
                }
            }
        }
        return new FieldGroup(name, plain, parts);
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
