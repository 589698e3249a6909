package tideline.record.block;

/**
 * Decimal numbers to and from text, eight digits at a time in the lanes of one word. Most of a block's text is digits,
 * and a loop over them costs a mispredicted branch for each number. Arrays need {@link Slices#SLACK}.
 */
final class Digits {
    static final int MAX_WIDTH = 18;

    private static final long ZEROS = 0x3030_3030_3030_3030L;
    private static final long[] POWERS_OF_TEN = new long[MAX_WIDTH + 1];

    static {
        POWERS_OF_TEN[0] = 1;
        for (int i = 1; i < POWERS_OF_TEN.length; i++) {
            POWERS_OF_TEN[i] = 10 * POWERS_OF_TEN[i - 1];
        }
    }

    private Digits() {}

    /** Where the digits that begin at {@code start} end, or else the limit. */
    static int end(byte[] text, int start, int limit) {
        for (int at = start; at < limit; at += Long.BYTES) {
            long values = (long) Slices.WORDS.get(text, at) ^ ZEROS;
            // A lane above 9 has, or gains, its top bit. A carry can only spoil lanes after the first such one.
            long others = (values | (values + 0x7676_7676_7676_7676L)) & Slices.TOP_BITS;
            if (others != 0) {
                return Math.min(limit, at + Long.numberOfTrailingZeros(others) / 8);
            }
        }
        return limit;
    }

    /** The number that 1 to {@link #MAX_WIDTH} digits spell. */
    static long parse(byte[] text, int start, int width) {
        int head = (width - 1) % 8 + 1;
        long number = parseEight(((long) Slices.WORDS.get(text, start) ^ ZEROS) << (8 * (8 - head)));
        for (int at = head; at < width; at += 8) {
            number = 100_000_000 * number + parseEight((long) Slices.WORDS.get(text, start + at) ^ ZEROS);
        }
        return number;
    }

    static boolean fits(long number) {
        return number >= 0 && number < POWERS_OF_TEN[MAX_WIDTH];
    }

    /** For a number that {@link #fits}. */
    static int widthOf(long number) {
        // 1233 / 4096 is just under log10(2), so this is the count of digits or one less.
        int width = (Bits.widthOf(number) * 1233) >>> 12;
        return width + (int) ((POWERS_OF_TEN[width] - 1 - (number | 1)) >>> 63);
    }

    /** Pads with zeros to the width, which must be enough. May spoil the bytes just after. */
    static void print(long number, int width, byte[] text, int at) {
        if (width <= 8) {
            printEight(number, width, text, at);
        } else if (width <= 16) {
            printEight(number / 100_000_000, width - 8, text, at);
            printEight(number % 100_000_000, 8, text, at + width - 8);
        } else {
            print(number / 100_000_000, width - 8, text, at);
            printEight(number % 100_000_000, 8, text, at + width - 8);
        }
    }

    /** Joins neighbouring digits into pairs, pairs into fours, and those into one number. */
    private static long parseEight(long digits) {
        long pairs = (10 * digits + (digits >>> 8)) & 0x00ff_00ff_00ff_00ffL;
        long fours = (100 * pairs + (pairs >>> 16)) & 0x0000_ffff_0000_ffffL;
        return (10_000 * fours + (fours >>> 32)) & 0xffff_ffffL;
    }

    /** The same steps backwards, dividing by 100 and by 10 with a multiplication and a shift. */
    private static void printEight(long number, int width, byte[] text, int at) {
        long fours = (number / 10_000) | ((number % 10_000) << 32);
        long hundreds = ((fours * 10_486) >>> 20) & 0x0000_007f_0000_007fL;
        long pairs = hundreds | ((fours - 100 * hundreds) << 16);
        long tens = ((pairs * 103) >>> 10) & 0x000f_000f_000f_000fL;
        long digits = tens | ((pairs - 10 * tens) << 8);
        Slices.WORDS.set(text, at, (digits | ZEROS) >>> (8 * (8 - width)));
    }
}
