package tideline.record.entry;

import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Merged.Conflict;

/**
 * What is left of the fields that one write set. Sorts highest stamp first.
 *
 * <pre>kind (1) | stamp (8) | clock (8) | tick | size of names | size of values | [author] | names | values</pre>
 *
 * Names lie together so that two writes to the same fields are recognised by one comparison.
 *
 * @param author the user's name, or none, which takes no bytes
 */
public record RecordVersion(
        int kind, long stamp, long clock, long tick, EntrySlice author, EntrySlice names, EntrySlice values)
        implements RecordEntry, Comparable<RecordVersion> {
    public static final int KEEP = 0;

    /** Hides everything older in its fields. */
    public static final int LATEST = 1;

    /** A {@code latest} put or delete, which hides everything older in the record. */
    public static final int LATEST_WHOLE = 2;

    /** A {@code keep} write that leaves the earlier values of its own clock in place. Kinds 3 to 5 are not versions. */
    public static final int SPARING = 6;

    /** Added to the kind, where that is stored, if an author follows the sizes. */
    public static final int HAS_AUTHOR = 8;

    /** The value of a claim that the record exists. */
    public static final EntrySlice EXISTS = EntrySlice.of("true");

    public static void writeHead(
            int kind, long stamp, long clock, long tick, int namesSize, int valuesSize, ByteWriter out) {
        out.oneByte(kind).fixedLong(stamp).fixedLong(clock).varLong(tick);
        out.varLong(namesSize).varLong(valuesSize);
    }

    public static boolean isKind(int kind) {
        return isKeep(kind) || kind == LATEST || kind == LATEST_WHOLE;
    }

    public static boolean isKeep(int kind) {
        return kind == KEEP || kind == SPARING;
    }

    public boolean isKeep() {
        return isKeep(kind);
    }

    public boolean isSparing() {
        return kind == SPARING;
    }

    public void writeTo(ByteWriter out) {
        boolean hasAuthor = !author.isNone();
        writeHead(hasAuthor ? kind | HAS_AUTHOR : kind, stamp, clock, tick, names.size(), values.size(), out);
        if (hasAuthor) {
            author.writeTo(out);
        }
        names.writeTo(out);
        values.writeTo(out);
    }

    public RecordVersion with(EntrySlice otherNames, EntrySlice otherValues) {
        return new RecordVersion(kind, stamp, clock, tick, author, otherNames, otherValues);
    }

    /** False only if it makes no claim that the record exists. A claim comes last, and its name is one zero byte. */
    public boolean mayClaim() {
        return names.size() > 0 && names.bytes()[names.to() - 1] == 0;
    }

    /** A {@code latest} value that is removed leaves its name, which goes on hiding older ones. */
    public long countValues() {
        return values.parts().stream().filter(value -> !value.isNone()).count();
    }

    public @Nullable String authorName() {
        return author.isNone() ? null : author.text();
    }

    /** One of its values, as a conflict with the version that is shown in that field. */
    public Conflict losingTo(RecordVersion winner, Field value) {
        return new Conflict(value, tag(), stamp, authorName(), winner.tag(), winner.stamp, winner.authorName());
    }

    public Tag tag() {
        return new Tag(clock, tick);
    }

    @Override
    public int compareTo(RecordVersion other) {
        if (stamp != other.stamp) {
            return Long.compare(other.stamp, stamp);
        }
        return clock != other.clock ? Long.compare(other.clock, clock) : Long.compare(other.tick, tick);
    }
}
