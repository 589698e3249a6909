package tideline.record;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.Rank;
import tideline.clock.Tag;

/**
 * An {@link Edit} as it is logged and replicated: all that any replica needs to apply it without reading.
 *
 * @param byline see {@link Byline}. Every copy of a write must keep it
 */
public record Write(
        Tag tag,
        long stamp,
        Op op,
        Merge merge,
        Key key,
        List<Field> fields,
        List<Replaced> replaces,
        @Nullable String byline) {
    /** An anonymous write. */
    public Write(Tag tag, long stamp, Op op, Merge merge, Key key, List<Field> fields, List<Replaced> replaces) {
        this(tag, stamp, op, merge, key, fields, replaces, null);
    }

    public static Write of(Edit edit, Tag tag, long stamp, List<Replaced> replaces) {
        return of(edit, tag, Rank.of(stamp), replaces);
    }

    public static Write of(Edit edit, Tag tag, Rank rank, List<Replaced> replaces) {
        String byline = Byline.of(edit.origin(), edit.author(), rank);
        List<Replaced> removed = edit.removes().isEmpty()
                ? replaces
                : Stream.concat(replaces.stream(), edit.removes().stream())
                        .distinct()
                        .toList();
        return new Write(tag, rank.stamp(), edit.op(), edit.merge(), edit.key(), edit.fields(), removed, byline);
    }

    /** The user who made it, or null for an anonymous token. */
    public @Nullable String author() {
        return Byline.authorIn(byline);
    }

    public Rank rank() {
        return Byline.rankOf(stamp, byline);
    }

    public Write withRank(Rank other) {
        return new Write(tag, other.stamp(), op, merge, key, fields, replaces, Byline.of(origin(), author(), other));
    }

    /** Null unless it may have twins. */
    public @Nullable Origin origin() {
        return Byline.originIn(byline);
    }

    /** The tag that the merge rules know its plain values by. */
    public Tag identity() {
        return origin() instanceof Origin origin ? origin.identity() : tag;
    }

    /** One that has an origin already keeps that. */
    public Write withOrigin(Origin origin) {
        return origin() != null
                ? this
                : new Write(tag, stamp, op, merge, key, fields, replaces, Byline.of(origin, author(), rank()));
    }

    public Write withTag(Tag other) {
        return new Write(other, stamp, op, merge, key, fields, replaces, byline);
    }

    public Write withStamp(long other) {
        return new Write(tag, other, op, merge, key, fields, replaces, byline);
    }

    public Write withReplaces(List<Replaced> other) {
        return new Write(tag, stamp, op, merge, key, fields, other, byline);
    }

    public Write withBody(Op otherOp, List<Field> otherFields) {
        return new Write(tag, stamp, otherOp, merge, key, otherFields, replaces, byline);
    }

    /** Roughly. */
    public long heapBytes() {
        return key.id().length() + fields.stream().mapToLong(Field::heapBytes).sum();
    }
}
