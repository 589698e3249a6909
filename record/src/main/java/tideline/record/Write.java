package tideline.record;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;

/**
 * An {@link Edit} as it is logged and replicated: all that any replica needs to apply it without reading.
 *
 * @param isSparing whether its clock's earlier values stay unless it names them. Any other write replaces those in the
 *     fields that it sets. A {@code keep} write is sparing if such a value has lost a conflict, and was not resolved.
 * @param author the user who made it, or null for an anonymous token. Every copy of a write must keep it
 */
public record Write(
        Tag tag,
        long stamp,
        Op op,
        Merge merge,
        Key key,
        List<Field> fields,
        List<Replaced> replaces,
        boolean isSparing,
        @Nullable String author) {
    /** A write that is anonymous and not sparing. To copy a write, use one of the other methods. */
    public Write(Tag tag, long stamp, Op op, Merge merge, Key key, List<Field> fields, List<Replaced> replaces) {
        this(tag, stamp, op, merge, key, fields, replaces, false, null);
    }

    public Write withTag(Tag other) {
        return new Write(other, stamp, op, merge, key, fields, replaces, isSparing, author);
    }

    public Write withReplaces(List<Replaced> other) {
        return new Write(tag, stamp, op, merge, key, fields, other, isSparing, author);
    }

    /** For a write that repeats the edit of the tick before, and so must replace that write's values. */
    public Write asRepeat() {
        return asRepeatOf(fields);
    }

    /** Likewise, if it has only these of its fields in common with that write. */
    public Write asRepeatOf(List<Field> repeated) {
        if (!isSparing) {
            return this;
        }
        List<Replaced> more = new ArrayList<>(replaces);
        more.add(Replaced.valuesOf(
                new Tag(tag.clock(), tag.tick() - 1),
                true,
                repeated.stream().map(Field::name).toList()));
        return withReplaces(more);
    }

    /** Roughly. */
    public long heapBytes() {
        return key.id().length() + fields.stream().mapToLong(Field::heapBytes).sum();
    }
}
