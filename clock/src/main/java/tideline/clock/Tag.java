package tideline.clock;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;

/**
 * Names one write for ever: the {@code tick}th, counting from 1, made under a clock.
 *
 * <p>A clock belongs to one writer, so the writer is left to the {@link Lineage}.
 */
public record Tag(long clock, long tick) implements Comparable<Tag> {
    /** An arbitrary order that every replica agrees on. It says nothing about which write came first. */
    @Override
    public int compareTo(Tag other) {
        int byClock = Long.compare(clock, other.clock);
        return byClock != 0 ? byClock : Long.compare(tick, other.tick);
    }

    public void writeTo(ByteWriter out) {
        out.fixedLong(clock).varLong(tick);
    }

    public static Tag readFrom(ByteReader in) {
        return new Tag(in.fixedLong(), in.tick());
    }

    @Override
    public String toString() {
        return "%016x:%d".formatted(clock, tick);
    }
}
