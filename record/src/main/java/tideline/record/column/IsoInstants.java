package tideline.record.column;

import static java.nio.charset.StandardCharsets.US_ASCII;

import tideline.base.bytes.MalformedException;

/**
 * ISO 8601 times to and from a count of milliseconds, so that they can be forecast as one number. The calendar has 13
 * months of 32 days, which needs no rules, and within any month differs from the real one by a constant.
 */
final class IsoInstants {
    static final int LENGTH = 23;

    private static final byte[] PATTERN = "0000-00-00T00:00:00.000".getBytes(US_ASCII);

    /** For each field, where it begins, and the first number that it cannot hold. */
    private static final int[] STARTS = {0, 5, 8, 11, 14, 17, 20, LENGTH + 1};

    private static final int[] BOUNDS = {10_000, 13, 32, 24, 60, 60, 1_000};
    private static final long DAY_MILLIS = 86_400_000;

    private IsoInstants() {}

    /** Negative unless a time begins here. */
    static long parse(byte[] text, int at, int limit) {
        if (limit - at < LENGTH || text[at + 10] != 'T') {
            return -1;
        }
        long millis = 0;
        for (int field = 0; field < BOUNDS.length; field++) {
            int start = at + STARTS[field];
            int end = at + STARTS[field + 1] - 1;
            long number = DecimalDigits.parse(text, start, end - start);
            boolean joined = field == 0 || text[start - 1] == PATTERN[STARTS[field] - 1];
            if (!joined || DecimalDigits.end(text, start, end) != end || number >= BOUNDS[field]) {
                return -1;
            }
            millis = millis * BOUNDS[field] + number;
        }
        return millis;
    }

    static void print(long millis, byte[] text, int at) {
        MalformedException.unless(millis >= 0 && millis < 10_000 * 13 * 32 * DAY_MILLIS, "time is out of range");
        int days = (int) (millis / DAY_MILLIS);
        int rest = (int) (millis % DAY_MILLIS);
        System.arraycopy(PATTERN, 0, text, at, LENGTH);
        printPair(days / (13 * 32 * 100), text, at);
        printPair(days / (13 * 32) % 100, text, at + 2);
        printPair(days / 32 % 13, text, at + 5);
        printPair(days % 32, text, at + 8);
        printPair(rest / 3_600_000, text, at + 11);
        printPair(rest / 60_000 % 60, text, at + 14);
        printPair(rest / 1_000 % 60, text, at + 17);
        printPair(rest / 10 % 100, text, at + 20);
        text[at + 22] = (byte) ('0' + rest % 10);
    }

    private static void printPair(int number, byte[] text, int at) {
        text[at] = (byte) ('0' + number / 10);
        text[at + 1] = (byte) ('0' + number % 10);
    }
}
