package tideline.record.merge;

import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.Tag;

/**
 * What is left of the fields that one write set. Sorts highest stamp first.
 *
 * <pre>kind (1) | stamp (8) | clock (8) | tick | size of names | size of values | names | values</pre>
 *
 * Names lie together so that two writes to the same fields are recognised by one comparison.
 */
record Version(int kind, long stamp, long clock, long tick, Slice names, Slice values)
        implements Entry, Comparable<Version> {
    static final int KEEP = 0;

    /** Hides everything older in its fields. */
    static final int LATEST = 1;

    /** A {@code latest} put or delete, which hides everything older in the record. */
    static final int LATEST_WHOLE = 2;

    static Version read(int kind, byte[] bytes, ByteReader in) {
        long stamp = in.fixedLong();
        long clock = in.fixedLong();
        long tick = in.varLong();
        int namesSize = (int) in.varLong();
        int valuesSize = (int) in.varLong();
        int names = in.skip(namesSize);
        int values = in.skip(valuesSize);
        return new Version(
                kind, stamp, clock, tick, new Slice(bytes, names, values), new Slice(bytes, values, in.position()));
    }

    static void writeHead(int kind, long stamp, long clock, long tick, int namesSize, int valuesSize, ByteWriter out) {
        out.oneByte(kind).fixedLong(stamp).fixedLong(clock).varLong(tick);
        out.varLong(namesSize).varLong(valuesSize);
    }

    void writeTo(ByteWriter out) {
        writeHead(kind, stamp, clock, tick, names.size(), values.size(), out);
        names.writeTo(out);
        values.writeTo(out);
    }

    Version with(Slice otherNames, Slice otherValues) {
        return new Version(kind, stamp, clock, tick, otherNames, otherValues);
    }

    /** False only if it makes no claim that the record exists. A claim comes last, and its name is one zero byte. */
    boolean mayClaim() {
        return names.size() > 0 && names.bytes()[names.to() - 1] == 0;
    }

    Tag tag() {
        return new Tag(clock, tick);
    }

    @Override
    public int compareTo(Version other) {
        if (stamp != other.stamp) {
            return Long.compare(other.stamp, stamp);
        }
        return clock != other.clock ? Long.compare(other.clock, clock) : Long.compare(other.tick, tick);
    }
}
