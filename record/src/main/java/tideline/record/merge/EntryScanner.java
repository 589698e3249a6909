package tideline.record.merge;

import tideline.clock.ByteReader;
import tideline.clock.Horizon;

/** Steps through a string of entries without making an object of each. Its fields describe the entry that it is on. */
final class EntryScanner {
    private final ByteReader in;

    final byte[] bytes;
    int from;
    int kind;
    long stamp;
    long clock;
    long tick;
    long removerClock;
    long removerTick;

    /** A removal's names are its one field, and it has no values. */
    int namesFrom;

    int valuesFrom;
    int end;

    EntryScanner(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.in = new ByteReader(bytes, offset, length);
    }

    boolean next() {
        if (in.remaining() == 0) {
            return false;
        }
        from = in.position();
        kind = in.oneByte();
        if (isRemoval()) {
            readRemoval();
        } else {
            readVersion();
        }
        end = in.position();
        return true;
    }

    boolean isRemoval() {
        return kind == Removal.KIND;
    }

    /** Whether the write that brought it is among these. A removal was brought by its remover. */
    boolean isKnownTo(Horizon held) {
        return isRemoval() ? held.covers(removerClock, removerTick) : held.covers(clock, tick);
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

    private void readRemoval() {
        clock = in.fixedLong();
        tick = in.varLong();
        removerClock = in.fixedLong();
        removerTick = in.varLong();
        namesFrom = in.position();
        Slice.skip(in);
        valuesFrom = in.position();
    }
}
