package tideline.record.block;

import java.util.Arrays;

/** Cuts the numbers out of one value at a time, leaving a {@link Template}. */
final class TemplateCutter {
    static final int MAX_HOLES = 64;

    /** A shorter run of hexadecimal digits and dashes could as well be a decimal number with its exponent. */
    private static final int LEAST_HEX_RUN = 24;

    private static final byte DIGIT = 1;
    private static final byte DASH = 2;
    private static final byte LOWER = 4;
    private static final byte UPPER = 8;

    /** Which of those each byte is, or 0 if it has no place in a hexadecimal run. */
    private static final byte[] KINDS = new byte[256];

    static {
        Arrays.fill(KINDS, '0', '9' + 1, DIGIT);
        Arrays.fill(KINDS, 'a', 'f' + 1, LOWER);
        Arrays.fill(KINDS, 'A', 'F' + 1, UPPER);
        KINDS['-'] = DASH;
    }

    /** The last value's template, and for each hole its number, and its width, negated if it has leading zeros. */
    final Cut template;

    final long[] numbers = new long[MAX_HOLES];
    final byte[] widths = new byte[MAX_HOLES];

    private final byte[] text;

    /** Where the text after the last hole begins. */
    private int uncut;

    private boolean full;

    TemplateCutter(byte[] text) {
        this.text = text;
        this.template = new Cut(text, MAX_HOLES);
    }

    /** False if the value has too many holes. */
    boolean cut(long value) {
        int end = Slices.end(value);
        uncut = Slices.offset(value);
        full = false;
        template.clear();
        while (uncut < end && !full) {
            int digit = Syntax.isDigit(text[uncut]) ? uncut : Digits.start(text, uncut, end);
            if (digit == end) {
                break;
            }
            cutAt(digit, end);
        }
        template.finish(Slices.of(uncut, end - uncut));
        return !full;
    }

    private void cutAt(int digit, int end) {
        int after = Digits.end(text, digit, Math.min(end, digit + Digits.MAX_WIDTH));
        if (end - uncut < Instants.LENGTH || !cutLonger(digit, after, end)) {
            cutDecimal(digit, after - digit);
        }
    }

    private boolean cutLonger(int digit, int after, int end) {
        boolean mayGoOn = kindAt(after) != 0 || kindAt(Math.max(uncut, digit - 1)) > DASH;
        return mayGoOn && (cutInstant(digit, end) || cutHexRun(digit, end));
    }

    private void cutDecimal(int start, int width) {
        int signedWidth = width > 1 && text[start] == '0' ? -width : width;
        addHole(start, Hole.DECIMAL, Digits.parse(text, start, width), signedWidth);
    }

    private boolean cutInstant(int start, int end) {
        long millis = Instants.parse(text, start, end);
        if (millis >= 0) {
            addHole(start, Hole.INSTANT, millis, Instants.LENGTH);
        }
        return millis >= 0;
    }

    /** Takes UUIDs, hashes and their like, if the letters are of one case. */
    private boolean cutHexRun(int digit, int limit) {
        int start = digit;
        int end = digit;
        int kinds = 0;
        for (; start > uncut && kindAt(start - 1) != 0; start--) {
            kinds |= kindAt(start - 1);
        }
        for (; end < limit && kindAt(end) != 0; end++) {
            kinds |= kindAt(end);
        }
        int letters = kinds & (LOWER | UPPER);
        if (end - start < LEAST_HEX_RUN || (letters != LOWER && letters != UPPER)) {
            return false;
        }
        for (int at = start; at < end; ) {
            at = text[at] == '-' ? at + 1 : cutHex(letters == LOWER ? Hole.LOWER_HEX : Hole.UPPER_HEX, at, end);
        }
        return true;
    }

    /** Returns where the hole ends. */
    private int cutHex(byte mark, int start, int limit) {
        long word = (long) Slices.WORDS.get(text, start);
        int width = Math.min(limit - start, Long.numberOfTrailingZeros(Slices.matches(word, '-')) >>> 3);
        addHole(start, mark, Digits.parseHex(word, width), width);
        return uncut;
    }

    private int kindAt(int at) {
        return KINDS[text[at] & 0xff];
    }

    private void addHole(int start, byte mark, long number, int signedWidth) {
        int hole = template.holeCount();
        full = hole == MAX_HOLES;
        if (!full) {
            numbers[hole] = number;
            widths[hole] = (byte) signedWidth;
            template.addHole(Slices.of(uncut, start - uncut), mark, Hole.isHex(mark) ? signedWidth : 1);
        }
        uncut = start + Math.abs(signedWidth);
    }
}
