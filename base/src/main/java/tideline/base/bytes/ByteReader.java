package tideline.base.bytes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Reads what a {@link ByteWriter} wrote, trusting none of it: bad input throws {@link MalformedException}, and no
 * length is believed beyond the bytes that are really there.
 */
public final class ByteReader {
    static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** Far beyond any real clock, and low enough that sums of ticks cannot overflow. */
    public static final long MAX_TICK = 1L << 44;

    private final byte[] bytes;
    private final int end;
    private int position;

    public ByteReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public ByteReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.position = offset;
        this.end = offset + length;
    }

    public int oneByte() {
        return bytes[skip(1)] & 0xff;
    }

    public boolean bool() {
        return oneByte() != 0;
    }

    public int fixedInt() {
        return (int) INTS.get(bytes, skip(Integer.BYTES));
    }

    public long fixedLong() {
        return (long) LONGS.get(bytes, skip(Long.BYTES));
    }

    public long varLong() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = bytes[skip(1)];
            value |= (next & 0x7fL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new MalformedException("varint is too long");
    }

    public long signedLong() {
        long zigzag = varLong();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    /** A varint from 0 to {@code max} inclusive. */
    public long upTo(long max) {
        long value = varLong();
        MalformedException.unless(value >= 0 && value <= max, "number out of range");
        return value;
    }

    public long tick() {
        long tick = upTo(MAX_TICK);
        MalformedException.unless(tick > 0, "ticks start at 1");
        return tick;
    }

    /** The number of items that follow, each of which takes at least {@code itemBytes}. */
    public int count(int itemBytes) {
        return (int) upTo(remaining() / itemBytes);
    }

    public byte[] raw(int length) {
        int start = skip(length);
        return Arrays.copyOfRange(bytes, start, start + length);
    }

    public void copyTo(ByteWriter out, int length) {
        out.raw(bytes, skip(length), length);
    }

    public byte[] sized() {
        return raw(count(1));
    }

    public String string() {
        int length = count(1);
        return new String(bytes, skip(length), length, UTF_8);
    }

    public <T> List<T> list(Function<ByteReader, T> readItem) {
        List<T> items = new ArrayList<>();
        for (int left = count(1); left > 0; left--) {
            items.add(readItem.apply(this));
        }
        return items;
    }

    /** Passes over some bytes, and returns the offset of the first. */
    public int skip(int length) {
        MalformedException.unless(length >= 0 && length <= end - position, "ends too soon");
        position += length;
        return position - length;
    }

    public int position() {
        return position;
    }

    public int remaining() {
        return end - position;
    }

    public void expectEnd() {
        MalformedException.unless(position == end, "unexpected bytes at the end");
    }
}
