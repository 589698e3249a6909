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

    /** Where a version's author starts. It ends at {@link #namesFrom}, and so an anonymous version has the two equal. */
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

    /** Shares the bytes. Only for a tombstone. */
    public Tombstone tombstone() {
        return new Tombstone(clock, tick, removerClock, removerTick, names());
    }

    /** Not for a tombstone. */
    public boolean hasAuthor() {
        return authorFrom < namesFrom;
    }

    public boolean isTombstone() {
        return kind == Tombstone.KIND;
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
        namesFrom = in.position();
        EntrySlice.skip(in);
        valuesFrom = in.position();
    }
}
