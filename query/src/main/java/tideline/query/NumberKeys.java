package tideline.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import tideline.base.bytes.ByteWriter;

/**
 * Encodes a JSON number as bytes that sort as it does. It works from the text, so no digit is lost however many there are.
 *
 * <pre>
 * zero       80
 * positive   exponent | significant digits, each plus one in half a byte | a half of zero, or two to end the byte
 * negative   as its opposite, with every bit inverted
 * exponent   the places before the point plus c0, or else 81 or ff and then eight bytes
 * </pre>
 */
final class NumberKeys {
    private static final int ZERO = 0x80;
    private static final int TINY = 0x81;
    private static final int MIDDLE = 0xc0;
    private static final int HUGE = 0xff;

    /** An exponent this close to zero takes one byte. */
    private static final int SHORT_EXPONENT = 60;

    private static final int MAX_EXPONENT_DIGITS = 18;

    private NumberKeys() {}

    static void write(byte[] json, int from, int to, ByteWriter out) {
        int point = -1;
        int first = -1;
        int last = -1;
        int at = from;
        for (; at < to && json[at] <= '9'; at++) {
            point = json[at] == '.' ? at : point;
            first = first < 0 && json[at] > '0' ? at : first;
            last = json[at] > '0' ? at : last;
        }
        if (first < 0) {
            out.oneByte(ZERO);
            return;
        }
        point = point < 0 ? at : point;
        int start = out.size();
        long placesBeforePoint = first < point ? point - first : point + 1 - first;
        writeExponent(
                placesBeforePoint + (at == to ? 0 : exponent(new String(json, at + 1, to - at - 1, ISO_8859_1))), out);
        writeDigits(json, first, last, out);
        for (int i = start; json[from] == '-' && i < out.size(); i++) {
            out.buffer()[i] = (byte) ~out.buffer()[i];
        }
    }

    /** Or -1 if that is beyond the limit. */
    static int endOf(byte[] bytes, int from, int limit) {
        int sign = bytes[from] < 0 ? 0 : 0xff;
        int head = (bytes[from] ^ sign) & 0xff;
        if (head == ZERO) {
            return from + 1;
        }
        int at = from + 1 + (head == TINY || head == HUGE ? Long.BYTES : 0);
        while (at < limit && ((bytes[at] ^ sign) & 0xf) != 0) {
            at++;
        }
        return at < limit ? at + 1 : -1;
    }

    private static void writeDigits(byte[] json, int first, int last, ByteWriter out) {
        int upperHalf = 0;
        for (int at = first; at <= last; at++) {
            if (json[at] == '.') {
                continue;
            }
            int half = json[at] - '0' + 1;
            if (upperHalf != 0) {
                out.oneByte(upperHalf | half);
            }
            upperHalf = upperHalf == 0 ? half << 4 : 0;
        }
        out.oneByte(upperHalf);
    }

    /** Numbers whose exponents have more than 18 digits are not told apart by them. */
    private static long exponent(String text) {
        String digits = text.replaceFirst("^[-+]?0*", "");
        long size = digits.length() > MAX_EXPONENT_DIGITS ? Long.MAX_VALUE / 2 : Long.parseLong("0" + digits);
        return text.charAt(0) == '-' ? -size : size;
    }

    private static void writeExponent(long exponent, ByteWriter out) {
        if (Math.abs(exponent) <= SHORT_EXPONENT) {
            out.oneByte(MIDDLE + (int) exponent);
        } else {
            out.oneByte(exponent < 0 ? TINY : HUGE).fixedLong(exponent);
        }
    }
}
