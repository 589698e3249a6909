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

    /** Where a version's author starts. It ends at {@link #namesFrom}, so the two are equal in an anonymous version. */
    public int authorFrom;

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
        int storedKind = in.oneByte();
        kind = storedKind & ~RecordVersion.HAS_AUTHOR;
        if (isTombstone()) {
            readTombstone();
        } else {
            readVersion(storedKind != kind);
        }
        end = in.position();
        return true;
    }

    /** Shares the bytes. Not for a tombstone. */
    public RecordVersion version() {
        EntrySlice author = hasAuthor() ? new EntrySlice(bytes, authorFrom, namesFrom) : EntrySlice.NONE;
        return new RecordVersion(kind, stamp, clock, tick, author, names(), new EntrySlice(bytes, valuesFrom, end));
    }

    /** Not for a tombstone. */
    public boolean hasAuthor() {
        return authorFrom < namesFrom;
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

    private void readVersion(boolean hasAuthor) {
        stamp = in.fixedLong();
        clock = in.fixedLong();
        tick = in.varLong();
        int namesSize = (int) in.varLong();
        int valuesSize = (int) in.varLong();
        authorFrom = in.position();
        if (hasAuthor) {
            EntrySlice.skip(in);
        }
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
