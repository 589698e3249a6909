package tideline.record.block;

import java.util.Arrays;
import tideline.clock.ByteWriter;

/** Cuts the runs of digits, and the groups of any UUID, out of one column's values, leaving {@link Template}s. */
final class TemplateCutter {
    private static final int[] UUID_GROUPS = {8, 4, 4, 4, 12};
    private static final int UUID_LENGTH = 36;

    /** The value of each lower-case hexadecimal digit, and -1 for any other byte. */
    private static final byte[] NIBBLES = new byte[256];

    static {
        Arrays.fill(NIBBLES, (byte) -1);
        for (byte nibble = 0; nibble < 16; nibble++) {
            NIBBLES[Character.forDigit(nibble, 16)] = nibble;
        }
    }

    /** The distinct templates so far, end to end, followed by the one being cut. */
    final byte[] templateText;

    final Dictionary templates;

    /** For every hole of every value: its number, and its width, negated if it has leading zeros. */
    final Longs numbers;

    final ByteWriter widths;

    private final byte[] text;
    private int keptEnd;
    private int cutEnd;
    private int lastNumber;
    private long lastTemplate = Slices.of(0, -1);

    TemplateCutter(byte[] text, int valueCount, int totalLength) {
        this.text = text;
        this.templateText = new byte[totalLength + Slices.SLACK];
        this.templates = new Dictionary(templateText, 4);
        this.numbers = new Longs(valueCount);
        this.widths = new ByteWriter(valueCount);
    }

    /** Returns the number of the value's template, or -1 if it is not text and has a byte that marks holes. */
    int cut(long value) {
        int end = Slices.end(value);
        int holeLimit = numbers.size() + Template.MAX_HOLES;
        cutEnd = keptEnd;
        for (int at = Slices.offset(value); at < end; ) {
            if (isUuid(at, end) && numbers.size() + UUID_GROUPS.length <= holeLimit) {
                at = cutUuid(at);
            } else if (Syntax.isDigit(text[at]) && numbers.size() < holeLimit) {
                at = cutDecimal(at, Math.min(end, at + Digits.MAX_WIDTH));
            } else if (Template.isMark(text[at])) {
                return -1;
            } else {
                templateText[cutEnd++] = text[at++];
            }
        }
        return numberOf(Slices.of(keptEnd, cutEnd - keptEnd));
    }

    private int numberOf(long template) {
        if (!Slices.equal(templateText, template, lastTemplate)) {
            int known = templates.size();
            lastNumber = templates.add(template);
            lastTemplate = templates.entry(lastNumber);
            keptEnd = lastNumber == known ? cutEnd : keptEnd;
        }
        return lastNumber;
    }

    private int cutDecimal(int start, int limit) {
        int end = Digits.end(text, start, limit);
        addHole(Template.DECIMAL, Digits.parse(text, start, end - start), start, end - start);
        return end;
    }

    private boolean isUuid(int start, int end) {
        if (end - start < UUID_LENGTH || text[start + 8] != '-') {
            return false;
        }
        int at = start;
        for (int width : UUID_GROUPS) {
            if (hex(at, width) < 0 || (at > start && text[at - 1] != '-')) {
                return false;
            }
            at += width + 1;
        }
        return true;
    }

    private int cutUuid(int start) {
        int at = start;
        for (int width : UUID_GROUPS) {
            if (at > start) {
                templateText[cutEnd++] = text[at++];
            }
            addHole(Template.HEX, hex(at, width), at, width);
            at += width;
        }
        return at;
    }

    /** Negative unless all are digits. */
    private long hex(int start, int width) {
        long number = 0;
        for (int at = start; at < start + width; at++) {
            number = number << 4 | NIBBLES[text[at] & 0xff];
        }
        return number;
    }

    private void addHole(byte mark, long number, int start, int width) {
        templateText[cutEnd++] = mark;
        numbers.add(number);
        widths.oneByte(width > 1 && text[start] == '0' ? -width : width);
    }
}
