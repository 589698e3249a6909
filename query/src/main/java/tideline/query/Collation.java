package tideline.query;

import java.util.Arrays;
import tideline.clock.ByteWriter;

/**
 * Encodes JSON values as bytes that sort as the values do, so that selectors, sorting and indexes share one order and
 * cannot disagree. The types come in MongoDB's order, and no encoding is the start of another.
 *
 * <pre>
 * string   STRING | UTF-8, with 00 as 00 ff | 00 01
 * number   NUMBER | sign | exponent | significant digits | 00      all after the sign inverted if it is negative
 * </pre>
 */
public final class Collation {
    static final byte END = 0;
    static final byte MISSING = 0x10;
    static final byte NULL = 0x20;
    static final byte NUMBER = 0x30;
    static final byte STRING = 0x40;
    static final byte OBJECT = 0x50;
    static final byte ARRAY = 0x60;
    static final byte BOOLEAN = 0x70;

    private static final int NEGATIVE = 1;
    private static final int ZERO = 2;
    private static final int POSITIVE = 3;

    /** An exponent this close to zero takes one byte. */
    private static final int SHORT_EXPONENT = 100;

    private static final int MAX_EXPONENT_DIGITS = 18;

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

    /** From the text of a JSON number, so that no digit is lost however many there are. */
    static byte[] number(String text) {
        int mark = Math.max(text.indexOf('e'), text.indexOf('E'));
        int end = mark < 0 ? text.length() : mark;
        int point = text.indexOf('.') < 0 ? end : text.indexOf('.');
        int first = 0;
        while (first < end && text.charAt(first) <= '0') {
            first++;
        }
        if (first == end) {
            return new byte[] {NUMBER, ZERO};
        }
        while (text.charAt(end - 1) <= '0') {
            end--;
        }

        boolean negative = text.charAt(0) == '-';
        ByteWriter out = new ByteWriter(end + 12).oneByte(NUMBER).oneByte(negative ? NEGATIVE : POSITIVE);
        long placesBeforePoint = first < point ? point - first : point + 1 - first;
        writeExponent(placesBeforePoint + (mark < 0 ? 0 : exponent(text.substring(mark + 1))), out);
        for (int at = first; at < end; at++) {
            if (at != point) {
                out.oneByte(text.charAt(at));
            }
        }
        byte[] bytes = out.oneByte(END).toBytes();
        for (int at = 2; negative && at < bytes.length; at++) {
            bytes[at] = (byte) ~bytes[at];
        }
        return bytes;
    }

    /** Whether it is a number, a string or a boolean. Null is not, since selectors take it to mean missing as well. */
    public static boolean isPlain(byte[] key) {
        return key[0] == NUMBER || key[0] == STRING || key[0] == BOOLEAN;
    }

    public static int compare(byte[] one, byte[] other) {
        return Arrays.compareUnsigned(one, other);
    }

    /** Numbers whose exponents have more than 18 digits are not told apart by them. */
    private static long exponent(String text) {
        String digits = text.replaceFirst("^[-+]?0*", "");
        long size = digits.length() > MAX_EXPONENT_DIGITS ? Long.MAX_VALUE / 2 : Long.parseLong("0" + digits);
        return text.charAt(0) == '-' ? -size : size;
    }

    private static void writeExponent(long exponent, ByteWriter out) {
        if (Math.abs(exponent) <= SHORT_EXPONENT) {
            out.oneByte(0x80 + (int) exponent);
        } else {
            out.oneByte(exponent < 0 ? 0 : 0xff).fixedLong(exponent);
        }
    }
}
