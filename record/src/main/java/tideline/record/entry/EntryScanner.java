package tideline.record.entry;

import tideline.base.bytes.ByteReader;
import tideline.clock.CachedCausalContext;

/** Steps through a string of entries without making an object of each. Its fields describe the entry that it is on. */
public final class EntryScanner {
    private final ByteReader in;

    public final byte[] bytes;
    public int from;
    public int kind;
    public long stamp;
    public long clock;
    public long tick;
    public long removerClock;
    public long removerTick;
    public long afterTick;

    /** A tombstone's names are its one field, and it has no values. */
    public int namesFrom;

    public int valuesFrom;
    public int end;

    public EntryScanner(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.in = new ByteReader(bytes, offset, length);
    }

    public boolean next() {
        if (in.remaining() == 0) {
            return false;
        }
        from = in.position();
        kind = in.oneByte();
        if (isTombstone()) {
            readTombstone();
        } else {
            readVersion();
        }
        end = in.position();
        return true;
    }

    /** Shares the bytes. Not for a tombstone. */
    public RecordVersion version() {
        return new RecordVersion(kind, stamp, clock, tick, names(), new EntrySlice(bytes, valuesFrom, end));
    }

    /** Shares the bytes. Only for a tombstone. */
    public Tombstone tombstone() {
        return new Tombstone(clock, tick, removerClock, removerTick, afterTick, names());
    }

    public boolean isTombstone() {
        return Tombstone.isKind(kind);
    }

    /** Such a tombstone takes back the claim of a write that only removes, or was made up in the join of a snapshot. */
    public boolean removesItsRemover() {
        return isTombstone() && clock == removerClock && tick == removerTick;
    }

    /** Whether the write that brought it is among these. A tombstone was brought by its remover. */
    public boolean isKnownTo(CachedCausalContext held) {
        return isTombstone() ? held.covers(removerClock, removerTick) : held.covers(clock, tick);
    }

    private EntrySlice names() {
        return new EntrySlice(bytes, namesFrom, valuesFrom);
    }

    private void readVersion() {
        stamp = in.fixedLong();
        clock = in.fixedLong();
        tick = in.varLong();
        int namesSize = (int) in.varLong();
        int valuesSize = (int) in.varLong();
        namesFrom = in.skip(namesSize);
        valuesFrom = in.skip(valuesSize);
    }

    private void readTombstone() {
        clock = in.fixedLong();
        tick = in.varLong();
        removerClock = in.fixedLong();
        removerTick = in.varLong();
        afterTick = kind == Tombstone.SPAN_KIND ? in.varLong() : 0;
        namesFrom = in.position();
        EntrySlice.skip(in);
        valuesFrom = in.position();
    }
}
