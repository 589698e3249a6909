package tideline.sync.model;

import java.util.BitSet;
import java.util.stream.LongStream;
import tideline.base.bytes.MalformedException;
import tideline.record.Key;
import tideline.record.origin.StampChooser;

/** Some records, by a hash of their keys, in at most 4 KiB. It may say yes wrongly, but never no. Immutable. */
public final class KeyFilter {
    public static final KeyFilter NONE = new KeyFilter(new BitSet());
    private static final int BITS = 1 << 15;

    private final BitSet bits;

    private KeyFilter(BitSet bits) {
        this.bits = bits;
    }

    public static KeyFilter all() {
        var bits = new BitSet();
        bits.set(0, BITS);
        return new KeyFilter(bits);
    }

    public static KeyFilter fromBytes(byte[] bytes) {
        MalformedException.unless(bytes.length <= BITS / Byte.SIZE, "a filter of keys is too long");
        return new KeyFilter(BitSet.valueOf(bytes));
    }

    /** @param hashes as {@link StampChooser#hashOf} gives them */
    public KeyFilter with(LongStream hashes) {
        BitSet more = BitSet.valueOf(bits.toLongArray());
        hashes.forEach(hash -> more.set(bitOf(hash)));
        return new KeyFilter(more);
    }

    public boolean mayHave(Key key) {
        return bits.get(bitOf(StampChooser.hashOf(key)));
    }

    public byte[] toBytes() {
        return bits.toByteArray();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof KeyFilter filter && bits.equals(filter.bits);
    }

    @Override
    public int hashCode() {
        return bits.hashCode();
    }

    private static int bitOf(long hash) {
        return (int) ((hash * 0x9e3779b97f4a7c15L) >>> Long.numberOfLeadingZeros(BITS - 1));
    }
}
