package tideline.record.origin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.update.PartName;

/**
 * What is left of one write in its record.
 *
 * @param left null if nothing of what it set is
 * @param record all the versions that are left there
 */
public record WriteRemains(Write write, @Nullable RecordVersion left, List<RecordVersion> record) {
    public static WriteRemains of(Write write, List<RecordVersion> record) {
        return new WriteRemains(
                write,
                record.stream()
                        .filter(version -> version.tag().equals(write.tag()))
                        .findFirst()
                        .orElse(null),
                record);
    }

    /**
     * A write that brings all this to a replica which lacks the original, and does away with the original at one that
     * has it. Null if it would bring nothing.
     *
     * @param tag of a clock with a higher id than the original's
     * @param sentTick later writes of the original's clock are copied too
     */
    public @Nullable Write copy(Tag tag, long sentTick) {
        return copy(tag, sentTick, Set.of());
    }

    /** @param regardless fields that are copied even if their values are gone */
    public @Nullable Write copy(Tag tag, long sentTick, Set<String> regardless) {
        if (left == null && write.replaces().isEmpty() && regardless.isEmpty()) {
            return null;
        }
        Map<EntrySlice, Boolean> hasValue = left == null ? new HashMap<>() : cellsOf(left);
        regardless.forEach(name -> hasValue.put(EntrySlice.of(name), true));
        boolean isKeep = write.merge() == Merge.KEEP;
        List<Field> fields = new ArrayList<>();
        for (Field field : write.fields()) {
            Boolean stands = hasValue.get(EntrySlice.of(field.name()));
            if (Boolean.TRUE.equals(stands)) {
                fields.add(field);
            } else if (stands != null && !isKeep && write.op() == Op.PATCH) {
                fields.add(Field.tombstone(field.name()));
            }
        }
        List<Replaced> replaces = new ArrayList<>(write.replaces());
        if (hasValue.containsKey(EntrySlice.NONE) && !hasSentValue(sentTick)) {
            replaces.add(new Replaced(write.tag(), List.of(), true));
        } else if (isKeep && !fields.isEmpty()) {
            replaces.add(Replaced.valuesOf(
                    write.tag(),
                    write.isSparing(),
                    fields.stream().map(Field::name).toList()));
        }
        // Any write but a delete says that its record exists, and a latest delete hides all that is older.
        boolean isWhole = !isKeep && write.op() != Op.PATCH;
        if (hasValue.containsValue(true)) {
            return new Write(
                    tag,
                    write.stamp(),
                    write.op() == Op.DELETE ? Op.DELETE : isWhole ? Op.PUT : Op.PATCH,
                    write.merge(),
                    write.key(),
                    fields,
                    replaces,
                    write.isSparing(),
                    write.author());
        } else if (isWhole || record.stream().noneMatch(WriteRemains::keepsRecord)) {
            return new Write(
                    tag,
                    write.stamp(),
                    Op.DELETE,
                    write.merge(),
                    write.key(),
                    List.of(),
                    replaces,
                    false,
                    write.author());
        }
        return new Write(
                tag, write.stamp(), Op.PATCH, write.merge(), write.key(), fields, replaces, false, write.author());
    }

    /** A claim that the record exists can be removed only with all the earlier values of its clock. */
    private boolean hasSentValue(long sentTick) {
        return record.stream()
                .anyMatch(version -> version.clock() == write.tag().clock() && version.tick() <= sentTick);
    }

    private static boolean keepsRecord(RecordVersion version) {
        return OwedRemovals.namesWithValues(version).stream()
                .anyMatch(name -> name.isNone() || !PartName.isMark(name.text()));
    }

    /** Whether each name has a value, or only hides older ones. */
    private static Map<EntrySlice, Boolean> cellsOf(RecordVersion version) {
        List<EntrySlice> names = version.names().parts();
        List<EntrySlice> values = version.values().parts();
        Map<EntrySlice, Boolean> cells = new HashMap<>();
        for (int i = 0; i < names.size(); i++) {
            cells.put(names.get(i), !values.get(i).isNone());
        }
        return cells;
    }
}
