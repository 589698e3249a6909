package tideline.record.column;

/**
 * Decimal numbers to and from text, eight digits at a time in the lanes of one word. Most of a block's text is digits,
 * and a loop over them costs a mispredicted branch for each number. Arrays need {@link TextSlices#SLACK}.
 */
final class DecimalDigits {
    static final int MAX_WIDTH = 18;

    private static final long ZEROS = 0x3030_3030_3030_3030L;
    private static final long[] POWERS_OF_TEN = new long[MAX_WIDTH + 1];

    /** The text of each number below 10,000, with its first digit in the lowest byte. */
    private static final int[] FOUR_DIGITS = new int[10_000];

    static {
        for (int n = 0; n < FOUR_DIGITS.length; n++) {
            FOUR_DIGITS[n] = (int) ZEROS | n / 1_000 | (n / 100 % 10) << 8 | (n / 10 % 10) << 16 | (n % 10) << 24;
        }
        POWERS_OF_TEN[0] = 1;
        for (int i = 1; i < POWERS_OF_TEN.length; i++) {
            POWERS_OF_TEN[i] = 10 * POWERS_OF_TEN[i - 1];
        }
    }

    private DecimalDigits() {}

    /** Where the next digit is, or else the limit. */
    static int start(byte[] text, int from, int limit) {
        return find(text, from, limit, TextSlices.TOP_BITS);
    }

    /** Where the digits that begin at {@code start} end, or else the limit. */
    static int end(byte[] text, int start, int limit) {
        return find(text, start, limit, 0);
    }

    /** The number that 1 to {@link #MAX_WIDTH} digits spell. */
    static long parse(byte[] text, int start, int width) {
        int head = (width - 1) % 8 + 1;
        long number = parseEight(((long) TextSlices.WORDS.get(text, start) ^ ZEROS) << (8 * (8 - head)));
        for (int at = head; at < width; at += 8) {
            number = 100_000_000 * number + parseEight((long) TextSlices.WORDS.get(text, start + at) ^ ZEROS);
        }
        return number;
    }

    /** The number that the first 1 to 8 bytes of a word spell in hexadecimal. */
    static long parseHex(long word, int width) {
        long nibbles = (word & 0x0f0f_0f0f_0f0f_0f0fL) + 9 * (word >>> 6 & TextSlices.LOW_BITS);
        long lastFirst = Long.reverseBytes(nibbles << (8 * (8 - width)));
        long pairs = (lastFirst | lastFirst >>> 4) & 0x00ff_00ff_00ff_00ffL;
        long fours = (pairs | pairs >>> 8) & 0x0000_ffff_0000_ffffL;
        return (fours | fours >>> 16) & 0xffff_ffffL;
    }

    static long powerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    static boolean fits(long number, int width) {
        return number >= 0 && number < POWERS_OF_TEN[width];
    }

    /** For a number that is not negative. */
    static int widthOf(long number) {
        // 1233 / 4096 is just under log10(2), so this is the count of digits or one less.
        int width = (BitWriter.widthOf(number) * 1233) >>> 12;
        return width + (int) ((POWERS_OF_TEN[width] - 1 - (number | 1)) >>> 63);
    }

    /** Pads with zeros to the width, which must be enough. May spoil the bytes just after. */
    static void print(long number, int width, byte[] text, int at) {
        if (width <= 8) {
            printEight((int) number, width, text, at);
            return;
        }
        long head = number / 100_000_000;
        if (width <= 16) {
            printEight((int) head, width - 8, text, at);
        } else {
            print(head, width - 8, text, at);
        }
        printEight((int) (number - 100_000_000 * head), 8, text, at + width - 8);
    }

    /** As {@link #print}, for up to eight hexadecimal digits. The number must fit. */
    static void printHex(long number, int width, char ten, byte[] text, int at) {
        long halves = (number | number << 16) & 0x0000_ffff_0000_ffffL;
        long pairs = (halves | halves << 8) & 0x00ff_00ff_00ff_00ffL;
        long nibbles = Long.reverseBytes((pairs | pairs << 4) & 0x0f0f_0f0f_0f0f_0f0fL);
        long letters = (nibbles + 6 * TextSlices.LOW_BITS) >>> 4 & TextSlices.LOW_BITS;
        TextSlices.WORDS.set(text, at, (nibbles + ZEROS + letters * (ten - '9' - 1)) >>> (8 * (8 - width)));
    }

    private static int find(byte[] text, int from, int limit, long inversion) {
        for (int at = from; at < limit; at += Long.BYTES) {
            long values = (long) TextSlices.WORDS.get(text, at) ^ ZEROS;
            // A lane above 9 has, or gains, its top bit.
            long others = (values | ((values & ~TextSlices.TOP_BITS) + 0x7676_7676_7676_7676L)) & TextSlices.TOP_BITS;
            if (others != inversion) {
                return Math.min(limit, at + (Long.numberOfTrailingZeros(others ^ inversion) >>> 3));
            }
        }
        return limit;
    }

    /** Joins neighbouring digits into pairs, pairs into fours, and those into one number. */
    private static long parseEight(long digits) {
        long pairs = (10 * digits + (digits >>> 8)) & 0x00ff_00ff_00ff_00ffL;
        long fours = (100 * pairs + (pairs >>> 16)) & 0x0000_ffff_0000_ffffL;
        return (10_000 * fours + (fours >>> 32)) & 0xffff_ffffL;
    }

    private static void printEight(int number, int width, byte[] text, int at) {
        int head = number / 10_000;
        long digits = FOUR_DIGITS[head] | (long) FOUR_DIGITS[number - 10_000 * head] << 32;
        TextSlices.WORDS.set(text, at, digits >>> (8 * (8 - width)));
    }
}
