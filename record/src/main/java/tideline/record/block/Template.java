package tideline.record.block;

import tideline.clock.MalformedException;

/**
 * A value's text with <i>holes</i> where its numbers were: {@code {"at":"2027-01-04","mm":3.25}} is
 * {@code {"at":"#-#-#","mm":#.#}}. A hole is filled by a number and a least width, which brings back leading zeros.
 */
final class Template {
    /** The marks for holes. Neither byte occurs in UTF-8. */
    static final byte DECIMAL = (byte) 0xff;

    static final byte HEX = (byte) 0xfe;

    static final int MAX_HOLES = 64;
    static final int MAX_DIGITS = 18;

    private static final long[] POWERS_OF_TEN = new long[MAX_DIGITS + 2];

    static {
        POWERS_OF_TEN[0] = 1;
        for (int i = 1; i < POWERS_OF_TEN.length; i++) {
            POWERS_OF_TEN[i] = i > MAX_DIGITS ? Long.MAX_VALUE : 10 * POWERS_OF_TEN[i - 1];
        }
    }

    /** The text before each hole, and then that after the last. */
    private final long[] literals;

    Template(byte[] text, long slice) {
        Longs parts = new Longs(2);
        int start = Slice.offset(slice);
        for (int at = start; at < Slice.end(slice); at++) {
            if (text[at] == DECIMAL || text[at] == HEX) {
                parts.add(Slice.of(start, at - start));
                start = at + 1;
                MalformedException.unless(parts.size() <= MAX_HOLES, "too many holes");
            }
        }
        parts.add(Slice.of(start, Slice.end(slice) - start));
        literals = parts.toArray();
    }

    int holeCount() {
        return literals.length - 1;
    }

    /** The text of one member of a group, given the group's numbers and widths hole by hole. */
    long fill(long[][] numbers, int[][] widths, int member, TextReader out) {
        if (holeCount() == 0) {
            return literals[0];
        }
        int start = out.end();
        for (int hole = 0; hole < holeCount(); hole++) {
            appendLiteral(literals[hole], out);
            if (out.text[Slice.end(literals[hole])] == DECIMAL) {
                appendDecimal(numbers[hole][member], widths[hole][member], out);
            } else {
                appendHex(numbers[hole][member], widths[hole][member], out);
            }
        }
        appendLiteral(literals[holeCount()], out);
        return out.sliceFrom(start);
    }

    private static void appendLiteral(long literal, TextReader out) {
        if (Slice.length(literal) > 0) {
            out.append(literal);
        }
    }

    private static void appendDecimal(long number, int leastWidth, TextReader out) {
        MalformedException.unless(number >= 0 && number < POWERS_OF_TEN[MAX_DIGITS], "number does not fit its hole");
        // 1233 / 4096 is just under log10(2), so this is the count of digits or one less.
        int digits = (Bits.widthOf(number) * 1233) >>> 12;
        digits += (int) ((POWERS_OF_TEN[digits] - 1 - (number | 1)) >>> 63);
        appendDigits(number, Math.max(digits, leastWidth), out);
    }

    private static void appendDigits(long number, int width, TextReader out) {
        if (width > 8) {
            appendDigits(number / 100_000_000, width - 8, out);
            appendEightDigits(number % 100_000_000, 8, out);
        } else {
            appendEightDigits(number, width, out);
        }
    }

    /** Splits a number into halves, quarters and then digits, each step in every lane of one word at once. */
    private static void appendEightDigits(long number, int width, TextReader out) {
        long halves = number / 10_000 | (number % 10_000) << 32;
        long hundreds = ((halves * 10_486) >>> 20) & 0x7f_0000_007fL;
        long quarters = hundreds | (halves - 100 * hundreds) << 16;
        long tens = ((quarters * 103) >>> 10) & 0x000f_000f_000f_000fL;
        long digits = tens | (quarters - 10 * tens) << 8 | 0x3030_3030_3030_3030L;
        Slice.WORDS.set(out.text, out.claim(width), digits >>> (8 * (8 - width)));
    }

    private static void appendHex(long number, int leastWidth, TextReader out) {
        int width = Math.max((Bits.widthOf(number | 1) + 3) / 4, leastWidth);
        int start = out.claim(width);
        long rest = number;
        for (int at = start + width - 1; at >= start; at--, rest >>>= 4) {
            out.text[at] = (byte) "0123456789abcdef".charAt((int) rest & 15);
        }
    }
}
