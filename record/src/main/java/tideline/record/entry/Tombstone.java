package tideline.record.entry;

import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;

/**
 * Says that a clock's values are gone, up to and including a tick. A record needs at most one for each clock and
 * field. It outlives those values, because a replica that still holds them may one day catch up by snapshot, and
 * carries the remover's tag so that a snapshot can tell who has not heard of it. It is dropped once it is reclaimed.
 *
 * <pre>kind (1) | clock (8) | tick | remover's clock (8) | remover's tick | field</pre>
 *
 * Sorts by clock and field, with the one that reaches furthest first. Of two that reach as far, that of the higher clock
 * is first, and is kept. So a copy's outlasts its original's, whose tag may name another write at a snapshot's receiver.
 *
 * @param field none for every field, and the claim that the record exists
 */
public record Tombstone(long clock, long tick, long removerClock, long removerTick, EntrySlice field)
        implements RecordEntry, Comparable<Tombstone> {
    public static final int KIND = 3;

    /** Not counting its field. */
    public static final int LEAST_BYTES = 19;

    /**
     * A write normally follows all that it removes, but the copy of a forked one may come first. Its tombstone must then
     * wait for the value.
     */
    public boolean isReclaimedBy(CachedCausalContext reclaimed) {
        return isKnownTo(reclaimed) && reclaimed.covers(clock, tick);
    }

    public void writeTo(ByteWriter out) {
        out.oneByte(KIND).fixedLong(clock).varLong(tick).fixedLong(removerClock).varLong(removerTick);
        field.writeTo(out);
    }

    @Override
    public int compareTo(Tombstone other) {
        if (clock != other.clock) {
            return Long.compare(clock, other.clock);
        }
        int byField = field.compareTo(other.field);
        if (byField != 0 || tick != other.tick) {
            return byField != 0 ? byField : Long.compare(other.tick, tick);
        }
        return removerClock != other.removerClock
                ? Long.compare(other.removerClock, removerClock)
                : Long.compare(removerTick, other.removerTick);
    }
}
