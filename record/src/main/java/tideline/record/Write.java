package tideline.record;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.Tag;

/**
 * An {@link Edit} as it is logged and replicated: all that any replica needs to apply it without reading.
 *
 * @param isSparing whether its clock's earlier values stay unless it names them. Any other write replaces those in the
 *     fields that it sets. A {@code keep} write is sparing if such a value has lost a conflict, and was not resolved.
 */
public record Write(
        Tag tag,
        long stamp,
        Op op,
        Merge merge,
        Key key,
        List<Field> fields,
        List<Replaced> replaces,
        boolean isSparing) {
    public Write(Tag tag, long stamp, Op op, Merge merge, Key key, List<Field> fields, List<Replaced> replaces) {
        this(tag, stamp, op, merge, key, fields, replaces, false);
    }

    public Write withTag(Tag other) {
        return new Write(other, stamp, op, merge, key, fields, replaces, isSparing);
    }

    /** For a write that repeats the edit of the tick before, and so must replace that write's values. */
    public Write asRepeat() {
        if (!isSparing) {
            return this;
        }
        List<Replaced> more = new ArrayList<>(replaces);
        more.add(Replaced.valuesOf(
                new Tag(tag.clock(), tag.tick() - 1),
                true,
                fields.stream().map(Field::name).toList()));
        return new Write(tag, stamp, op, merge, key, fields, more, true);
    }

    /** Roughly. */
    public long heapBytes() {
        return key.id().length() + fields.stream().mapToLong(Field::heapBytes).sum();
    }
}
