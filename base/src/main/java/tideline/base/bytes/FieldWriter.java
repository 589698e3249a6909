package tideline.base.bytes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Writes numbered fields, so that a later release can add a field which an earlier {@link FieldReader} skips.
 *
 * <p>A field is a varint key and then a value. The key is twice the field's number, and the value is a varint. Or the key
 * is one more than that, and the value is a length and that many bytes. A list is the same number written again.
 */
public final class FieldWriter {
    private final ByteWriter out;

    public FieldWriter(ByteWriter out) {
        this.out = out;
    }

    /** Zero is not written, since a missing number reads as zero. */
    public FieldWriter number(int field, long value) {
        if (value != 0) {
            out.varLong(2L * field).varLong(value);
        }
        return this;
    }

    public FieldWriter flag(int field, boolean value) {
        return number(field, value ? 1 : 0);
    }

    public FieldWriter bytes(int field, byte[] value) {
        out.varLong(2L * field + 1).sized(value);
        return this;
    }

    public FieldWriter string(int field, String value) {
        return bytes(field, value.getBytes(UTF_8));
    }

    /** For a value that has a layout of its own, such as a clock map. */
    public FieldWriter value(int field, Consumer<ByteWriter> write) {
        ByteWriter inner = new ByteWriter();
        write.accept(inner);
        out.varLong(2L * field + 1).varLong(inner.size()).raw(inner.buffer(), 0, inner.size());
        return this;
    }

    public <T> FieldWriter values(int field, Iterable<T> items, BiConsumer<T, ByteWriter> write) {
        items.forEach(item -> value(field, inner -> write.accept(item, inner)));
        return this;
    }

    /** For a list of items that each have numbered fields. */
    public <T> FieldWriter groups(int field, Iterable<T> items, BiConsumer<T, FieldWriter> write) {
        return values(field, items, (item, inner) -> write.accept(item, new FieldWriter(inner)));
    }
}
