package tideline.record.origin;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tideline.clock.CausalContext;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;

/**
 * The outline of a {@code keep} edit that was made while its replica lacked writes which it had held before some damage.
 * Its write could not list their values, so this says enough to remove them where they are held: see {@link OwedRemovals}.
 */
public record BlindEdit(Op op, Key key, List<Touch> fields, List<Tag> resolves) {
    /**
     * @param isSet or else it is removed
     * @param foundValue whether the write has replaced a value there by itself, which may have been the one shown
     */
    public record Touch(String name, boolean isSet, boolean foundValue) {}

    /**
     * Makes writes without reading any record. A write notes each tag that its edit resolves as an entry that names no
     * field, and so removes nothing by itself.
     *
     * @param needs all that the writer has ever shown, apart from the earlier writes of this clock
     * @param highestStamp of those writes
     */
    public static List<Write> writesOf(
            List<Edit> edits, Tag first, CausalContext needs, long highestStamp, long wallMillis) {
        return writesOf(edits, first, needs, new StampChooser().outrankingAll(edits.size(), highestStamp, wallMillis));
    }

    /** With stamps that have been chosen already. */
    public static List<Write> writesOf(List<Edit> edits, Tag first, CausalContext needs, long[] stamps) {
        List<Write> writes = new ArrayList<>();
        for (Edit edit : edits) {
            var own = new Tag(first.clock(), first.tick() + writes.size());
            List<Replaced> resolved = edit.resolves().stream()
                    .filter(tag -> edit.merge() == Merge.KEEP && tag.tick() > 0)
                    .filter(tag -> tag.clock() == own.clock() ? tag.tick() < own.tick() : needs.covers(tag))
                    .map(tag -> new Replaced(tag, List.of(), false))
                    .toList();
            writes.add(RecordEdits.writeOf(edit, own, stamps[writes.size()], resolved, false));
        }
        return writes;
    }

    BlindEdit alsoRemoving(List<String> names) {
        Stream<Touch> more = names.stream().map(name -> new Touch(name, false, false));
        return new BlindEdit(op, key, Stream.concat(fields.stream(), more).toList(), resolves);
    }

    /** For a write that {@link #writesOf} made. */
    public static BlindEdit of(Write write) {
        return new BlindEdit(
                write.op(),
                write.key(),
                write.fields().stream()
                        .map(field -> new Touch(field.name(), field.json() != null, false))
                        .toList(),
                write.replaces().stream()
                        .filter(entry -> entry.fields().isEmpty() && !entry.presence())
                        .map(Replaced::tag)
                        .toList());
    }
}
