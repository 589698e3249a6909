package tideline.record.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.record.column.ValueSyntax;

/**
 * A field's name or value, where it lies in an entry: a varint of the length plus one, then the bytes. A lone zero is
 * {@link #NONE}.
 */
public record EntrySlice(byte[] bytes, int from, int to) implements Comparable<EntrySlice> {
    /** As a value, a removed one. As a name, the record itself. */
    public static final EntrySlice NONE = new EntrySlice(new byte[1], 0, 1);

    private static EntrySlice read(byte[] bytes, ByteReader in) {
        int from = in.position();
        skip(in);
        return new EntrySlice(bytes, from, in.position());
    }

    static void skip(ByteReader in) {
        in.skip(Math.max(0, (int) in.upTo(in.remaining()) - 1));
    }

    /** Where the slice that starts here ends. Only for bytes that are known to be sound. */
    public static int endOf(byte[] bytes, int from) {
        if (bytes[from] >= 0) {
            return from + Math.max(1, bytes[from]);
        }
        ByteReader in = new ByteReader(bytes, from, bytes.length - from);
        skip(in);
        return in.position();
    }

    public static void write(byte[] content, ByteWriter out) {
        write(content, 0, content.length, out);
    }

    public static void write(byte[] content, int offset, int length, ByteWriter out) {
        out.varLong(length + 1L).raw(content, offset, length);
    }

    /** The size of the slice that has this much content. */
    public static int sizeOf(int length) {
        return length + (Integer.SIZE + 6 - Integer.numberOfLeadingZeros(length + 1)) / 7;
    }

    public static EntrySlice of(String text) {
        ByteWriter out = new ByteWriter(text.length() + 10);
        write(text.getBytes(UTF_8), out);
        return new EntrySlice(out.buffer(), 0, out.size());
    }

    /** The slices that lie side by side in this stretch of bytes, as a version's names and its values do. */
    public List<EntrySlice> parts() {
        List<EntrySlice> parts = new ArrayList<>();
        for (ByteReader in = new ByteReader(bytes, from, size()); in.remaining() > 0; ) {
            parts.add(read(bytes, in));
        }
        return parts;
    }

    /** Whether this is UTF-8, in the one form that {@link #write} gives it. */
    public boolean isLegalName() {
        return isNone()
                || (contentSize() == 0
                        ? bytes[from] == 1
                        : size() == sizeOf(contentSize()) && ValueSyntax.isUtf8(bytes, contentFrom(), contentSize()));
    }

    /** The same, without all that lies around it. */
    public EntrySlice copy() {
        return size() == bytes.length ? this : new EntrySlice(Arrays.copyOfRange(bytes, from, to), 0, size());
    }

    public int contentSize() {
        return to - contentFrom();
    }

    public boolean isNone() {
        return bytes[from] == 0;
    }

    public byte[] content() {
        return Arrays.copyOfRange(bytes, contentFrom(), to);
    }

    public String text() {
        return new String(bytes, contentFrom(), to - contentFrom(), UTF_8);
    }

    public int size() {
        return to - from;
    }

    public void writeTo(ByteWriter out) {
        out.raw(bytes, from, to - from);
    }

    /** {@link #NONE} comes first. */
    @Override
    public int compareTo(EntrySlice other) {
        return Arrays.compareUnsigned(bytes, from, to, other.bytes, other.from, other.to);
    }

    /** In the order of the names' {@link #text}, which is that of a record's body. {@link #NONE} comes first. */
    public int compareAsText(EntrySlice other) {
        if (isNone() || other.isNone()) {
            return Boolean.compare(other.isNone(), isNone());
        }
        int mine = contentFrom();
        int theirs = other.contentFrom();
        for (; mine < to && theirs < other.to; mine++, theirs++) {
            if (bytes[mine] != other.bytes[theirs]) {
                return utf16Rank(bytes[mine]) - utf16Rank(other.bytes[theirs]);
            }
        }
        return (to - mine) - (other.to - theirs);
    }

    /** Strings compare as UTF-16, where U+E000 to U+FFFF come after the characters that take four bytes. */
    private static int utf16Rank(byte utf8) {
        int value = utf8 & 0xff;
        return value == 0xee || value == 0xef ? value + 0x10 : value;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof EntrySlice slice && Arrays.equals(bytes, from, to, slice.bytes, slice.from, slice.to);
    }

    @Override
    public int hashCode() {
        int hash = 0;
        for (int i = from; i < to; i++) {
            hash = 31 * hash + bytes[i];
        }
        return hash;
    }

    public int contentFrom() {
        int at = from;
        while (bytes[at] < 0) {
            at++;
        }
        return at + 1;
    }
}
