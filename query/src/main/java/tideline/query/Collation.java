package tideline.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;

/**
 * Encodes JSON values as bytes that sort as the values do, so that selectors, sorting and indexes share one order and
 * cannot disagree. The types come in MongoDB's order, and no encoding is the start of another.
 *
 * <pre>
 * string   STRING | UTF-8, with 00 as 00 ff | 00 01
 * number   NUMBER | see {@link NumberKeys}
 * </pre>
 */
public final class Collation {
    static final byte END = 0;
    public static final byte MISSING = 0x10;
    static final byte NULL = 0x20;
    static final byte NUMBER = 0x30;
    static final byte STRING = 0x40;
    static final byte OBJECT = 0x50;
    static final byte ARRAY = 0x60;
    static final byte BOOLEAN = 0x70;

    private Collation() {}

    /** Half of a surrogate pair, which JSON can escape, is encoded as any other character of its number would be. */
    public static void writeString(String text, ByteWriter out) {
        out.oneByte(STRING);
        for (int at = 0; at < text.length(); ) {
            int point = text.codePointAt(at);
            at += Character.charCount(point);
            int more = point < 0x80 ? 0 : point < 0x800 ? 1 : point < 0x10000 ? 2 : 3;
            out.oneByte(more == 0 ? point : (0xff80 >> more) | (point >> (6 * more)));
            for (int shift = 6 * (more - 1); shift >= 0; shift -= 6) {
                out.oneByte(0x80 | ((point >> shift) & 0x3f));
            }
            if (point == 0) {
                out.oneByte(0xff);
            }
        }
        out.oneByte(0).oneByte(1);
    }

    /** Writes the key of a number or of a string without escapes, from valid JSON. For anything else it returns false. */
    public static boolean tryWrite(byte[] json, int from, int to, ByteWriter out) {
        if (json[from] == '-' || (json[from] >= '0' && json[from] <= '9')) {
            NumberKeys.write(json, from, to, out.oneByte(NUMBER));
            return true;
        }
        boolean isPlainString = json[from] == '"';
        for (int at = from + 1; isPlainString && at < to; at++) {
            isPlainString = json[at] != '\\';
        }
        if (isPlainString) {
            out.oneByte(STRING).raw(json, from + 1, to - from - 2).oneByte(0).oneByte(1);
        }
        return isPlainString;
    }

    /** The string that has this key. Null if it is no string's, or if the string has half of a surrogate pair. */
    static @Nullable String textOf(byte[] key) {
        String text = readableTextOf(key);
        ByteWriter again = new ByteWriter(key.length);
        writeString(text, again);
        return Arrays.equals(key, again.toBytes()) ? text : null;
    }

    /** The string that has this key, with U+FFFD in place of half a surrogate pair. */
    static String readableTextOf(byte[] key) {
        ByteWriter utf8 = new ByteWriter(key.length);
        for (int at = 1; at < key.length - 2; at += key[at] == 0 ? 2 : 1) {
            utf8.oneByte(key[at]);
        }
        return new String(utf8.buffer(), 0, utf8.size(), UTF_8);
    }

    /** Where the scalar's key that starts here ends, or -1 if that is beyond the limit. */
    public static int endOfScalar(byte[] bytes, int from, int limit) {
        return switch (bytes[from]) {
            case NUMBER -> NumberKeys.endOf(bytes, from + 1, limit);
            case BOOLEAN -> from + 2;
            case STRING -> {
                int at = from + 1;
                while (at + 1 < limit && (bytes[at] != 0 || bytes[at + 1] != 1)) {
                    at++;
                }
                yield at + 1 < limit ? at + 2 : -1;
            }
            default -> from + 1;
        };
    }

    /** Whether it is a number, a string or a boolean. Null is not, since selectors take it to mean missing as well. */
    public static boolean isPlain(byte[] key) {
        return key[0] == NUMBER || key[0] == STRING || key[0] == BOOLEAN;
    }

    public static int compare(byte[] one, byte[] other) {
        return Arrays.compareUnsigned(one, other);
    }
}
