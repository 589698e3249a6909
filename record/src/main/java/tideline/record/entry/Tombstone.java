package tideline.record.entry;

import java.util.Optional;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.Rank;
import tideline.clock.Stamps;
import tideline.clock.Tag;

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

    /** As a field, it reaches only claims that the record exists. No value may have this name. */
    public static final String CLAIM = "\0exists";

    private static final EntrySlice CLAIM_FIELD = EntrySlice.of(CLAIM);

    /** As the start of a field, it reaches no value. The rest of that field is a rank. */
    private static final String RANK = "\0\0rank ";

    /** Keeps the rank of a delete, which leaves no version, so that later writes to its record can follow it. */
    public static Tombstone keeping(Rank rank, Tag delete) {
        return new Tombstone(delete.clock(), delete.tick(), delete.clock(), delete.tick(), EntrySlice.of(RANK + rank));
    }

    /** The lowest, unless it {@linkplain #keeping keeps} one. Peers would refuse a write that followed a forged, reserved stamp. */
    @Override
    public Rank rank() {
        if (field.size() <= RANK.length() || field.bytes()[field.contentFrom()] != 0) {
            return Rank.LOWEST;
        }
        return Optional.of(field.text())
                .filter(text -> text.startsWith(RANK))
                .flatMap(text -> Rank.parse(text.substring(RANK.length())))
                .filter(rank -> !Stamps.isReserved(rank.stamp()))
                .orElse(Rank.LOWEST);
    }

    public Tag remover() {
        return new Tag(removerClock, removerTick);
    }

    /** The name of the cells that it reaches, which for a claim is none. */
    public EntrySlice cellName() {
        return field.equals(CLAIM_FIELD) ? EntrySlice.NONE : field;
    }

    /**
     * A write normally follows all that it removes, but a copy may come before its original. Its tombstone must then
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
