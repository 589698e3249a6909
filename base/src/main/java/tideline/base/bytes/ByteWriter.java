package tideline.base.bytes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** A growing buffer of big-endian fixed integers, base-128 varints and length-prefixed bytes. */
public final class ByteWriter {
    private byte[] bytes;
    private int size;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int capacity) {
        bytes = new byte[capacity];
    }

    public ByteWriter oneByte(int value) {
        reserve(1);
        bytes[size++] = (byte) value;
        return this;
    }

    public ByteWriter bool(boolean value) {
        return oneByte(value ? 1 : 0);
    }

    public ByteWriter fixedInt(int value) {
        reserve(Integer.BYTES);
        ByteReader.INTS.set(bytes, size, value);
        size += Integer.BYTES;
        return this;
    }

    public ByteWriter fixedLong(long value) {
        reserve(Long.BYTES);
        ByteReader.LONGS.set(bytes, size, value);
        size += Long.BYTES;
        return this;
    }

    /** Unsigned: a negative value takes ten bytes. */
    public ByteWriter varLong(long value) {
        reserve(10);
        while ((value & ~0x7fL) != 0) {
            bytes[size++] = (byte) (value | 0x80);
            value >>>= 7;
        }
        bytes[size++] = (byte) value;
        return this;
    }

    public ByteWriter signedLong(long value) {
        return varLong((value << 1) ^ (value >> 63));
    }

    public ByteWriter raw(byte[] source) {
        return raw(source, 0, source.length);
    }

    public ByteWriter raw(byte[] source, int offset, int length) {
        reserve(length);
        System.arraycopy(source, offset, bytes, size, length);
        size += length;
        return this;
    }

    /** Takes all that remains in the source. */
    public ByteWriter raw(ByteBuffer source) {
        int length = source.remaining();
        reserve(length);
        source.get(bytes, size, length);
        size += length;
        return this;
    }

    public ByteWriter sized(byte[] source) {
        return varLong(source.length).raw(source);
    }

    public ByteWriter string(String text) {
        return sized(text.getBytes(UTF_8));
    }

    public <T> ByteWriter list(Collection<T> items, BiConsumer<T, ByteWriter> writeItem) {
        varLong(items.size());
        items.forEach(item -> writeItem.accept(item, this));
        return this;
    }

    public int size() {
        return size;
    }

    /** The buffer itself, valid up to {@link #size} and until the next write. */
    public byte[] buffer() {
        return bytes;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(bytes, size);
    }

    /** The buffer, with room for {@link RawWords} to write so many bytes after its size. {@link #growTo} takes those in. */
    public byte[] withRoomFor(int more) {
        reserve(more + RawWords.SLACK);
        return bytes;
    }

    public void growTo(int laterSize) {
        size = laterSize;
    }

    /** Takes back all that was written since it had this size. */
    public void truncate(int earlierSize) {
        size = earlierSize;
    }

    public void clear() {
        size = 0;
    }

    private void reserve(int more) {
        if (bytes.length - size < more) {
            bytes = Arrays.copyOf(bytes, Math.max(bytes.length * 2, size + more));
        }
    }
}
