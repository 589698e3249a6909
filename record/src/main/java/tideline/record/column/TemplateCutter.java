package tideline.record.column;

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

    /** The templates that were kept, end to end, followed by the last one cut. */
    byte[] templateText = new byte[64];

    /** For each hole of the last value: its mark, its number, and its width, negated if it has leading zeros. */
    final byte[] marks = new byte[MAX_HOLES];

    final long[] numbers = new long[MAX_HOLES];
    final byte[] widths = new byte[MAX_HOLES];
    int holeCount;

    private final byte[] text;
    private int keptEnd;
    private int cutEnd;

    /** Where the text begins that is not yet in the template. */
    private int uncut;

    TemplateCutter(byte[] text) {
        this.text = text;
    }

    /** False if the value has too many holes, or is not text and has a byte that marks one. */
    boolean cut(long value) {
        int end = TextSlices.end(value);
        if (templateText.length - keptEnd < TextSlices.length(value) + TextSlices.SLACK) {
            templateText = Arrays.copyOf(templateText, 2 * (keptEnd + TextSlices.length(value) + TextSlices.SLACK));
        }
        cutEnd = keptEnd;
        holeCount = 0;
        uncut = TextSlices.offset(value);
        while (uncut < end && holeCount <= MAX_HOLES) {
            int digit = DecimalDigits.start(text, uncut, end);
            if (digit == end) {
                copyUpTo(end);
            } else {
                cutAt(digit, end);
            }
        }
        return holeCount <= MAX_HOLES && !TemplateHole.hasMark(text, value);
    }

    long template() {
        return TextSlices.of(keptEnd, cutEnd - keptEnd);
    }

    void keepTemplate() {
        keptEnd = cutEnd;
    }

    private void cutAt(int digit, int end) {
        int after = DecimalDigits.end(text, digit, Math.min(end, digit + DecimalDigits.MAX_WIDTH));
        boolean mayBeMore =
                end - uncut >= IsoInstants.LENGTH && (kindAt(after) != 0 || kindAt(Math.max(uncut, digit - 1)) > DASH);
        if (!mayBeMore || !(cutInstant(digit, end) || cutHexRun(digit, end))) {
            int width = after - digit;
            copyUpTo(digit);
            addHole(
                    TemplateHole.DECIMAL,
                    DecimalDigits.parse(text, digit, width),
                    width > 1 && text[digit] == '0' ? -width : width);
            uncut = after;
        }
    }

    private boolean cutInstant(int start, int end) {
        long millis = IsoInstants.parse(text, start, end);
        if (millis >= 0) {
            copyUpTo(start);
            addHole(TemplateHole.INSTANT, millis, 0);
            uncut += IsoInstants.LENGTH;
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
        copyUpTo(start);
        while (uncut < end) {
            if (text[uncut] == '-') {
                copyUpTo(uncut + 1);
            } else {
                cutHex(letters == LOWER ? TemplateHole.LOWER_HEX : TemplateHole.UPPER_HEX, end);
            }
        }
        return true;
    }

    private void cutHex(byte mark, int end) {
        long word = (long) TextSlices.WORDS.get(text, uncut);
        int width = Math.min(end - uncut, Long.numberOfTrailingZeros(TextSlices.matches(word, '-')) >>> 3);
        TextSlices.WORDS.set(templateText, cutEnd, (mark & 0xffL) * TextSlices.LOW_BITS);
        addHole(mark, DecimalDigits.parseHex(word, width), width);
        cutEnd += width - 1;
        uncut += width;
    }

    private int kindAt(int at) {
        return KINDS[text[at] & 0xff];
    }

    private void copyUpTo(int end) {
        if (end > uncut) {
            TextSlices.copy(text, TextSlices.of(uncut, end - uncut), templateText, cutEnd);
            cutEnd += end - uncut;
            uncut = end;
        }
    }

    private void addHole(byte mark, long number, int width) {
        templateText[cutEnd++] = mark;
        if (holeCount < MAX_HOLES) {
            marks[holeCount] = mark;
            numbers[holeCount] = number;
            widths[holeCount] = (byte) width;
        }
        holeCount++;
    }
}
