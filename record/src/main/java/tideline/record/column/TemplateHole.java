package tideline.record.column;

import tideline.base.bytes.MalformedException;

/**
 * One hole of a {@link Template}, with the text before it, and the {@link NumberSeries} that fills it. In a template's text a
 * hole is a <i>mark</i>, a byte that never occurs in UTF-8.
 */
final class TemplateHole extends TextColumn {
    static final byte DECIMAL = (byte) 0xff;

    /** A hexadecimal hole has a mark for each of its digits. */
    static final byte LOWER_HEX = (byte) 0xfe;

    static final byte UPPER_HEX = (byte) 0xfd;
    static final int MAX_HEX_WIDTH = 8;

    /** See {@link IsoInstants}. */
    static final byte INSTANT = (byte) 0xfc;

    /** In place of a least width: each number has a 1 put before its digits, leading zeros included. */
    private static final int VARIED = 0;

    private final long before;
    private final byte mark;
    private final int width;
    private final NumberSeries series;

    /** @param before a slice of the literals */
    TemplateHole(long before, byte mark, int markCount, int count, TextReader reader) {
        super(reader);
        this.before = before;
        this.mark = mark;
        this.width = mark == DECIMAL ? (int) reader.unpacker.in.upTo(DecimalDigits.MAX_WIDTH) : markCount;
        this.series = new NumberSeries(count, reader.origins, reader.unpacker);
    }

    static boolean isMark(byte character) {
        return (character & 0xff) >= (INSTANT & 0xff);
    }

    static boolean hasMark(byte[] text, long slice) {
        long found = 0;
        for (int at = 0; at < TextSlices.length(slice); at += Long.BYTES) {
            found |= TextSlices.matches(TextSlices.word(text, slice, at) | 3 * TextSlices.LOW_BITS, (char) 0xff);
        }
        return found != 0;
    }

    /**
     * Writes the least width that brings back a decimal hole's leading zeros. If there is none, changes the numbers.
     *
     * @param widths negated where there are leading zeros
     */
    static void writeWidth(long[] numbers, byte[] widths, BitPacker packer) {
        boolean shared = true;
        boolean padded = false;
        for (byte width : widths) {
            shared &= Math.abs(width) == Math.abs(widths[0]);
            padded |= width < 0;
        }
        packer.out.oneByte(!padded ? 1 : shared ? Math.abs(widths[0]) : VARIED);
        for (int i = 0; padded && !shared && i < numbers.length; i++) {
            numbers[i] += DecimalDigits.powerOfTen(Math.abs(widths[i]));
        }
    }

    /**
     * Text that is legal in the hole's place only if all that it can hold is: a letter only inside a string, two zeros
     * only where digits may begin with a zero, and one zero only where a number may end. Escapes upset this.
     */
    String worstCase() {
        return mark != DECIMAL ? "x" : width == 1 ? "0" : "00";
    }

    long before() {
        return before;
    }

    @Override
    public void append(int row) {
        if (TextSlices.length(before) > 0) {
            out.append(out.literalText, before);
        }
        long number = series.next(row);
        if (mark != DECIMAL) {
            appendOther(number);
        } else if (width == VARIED) {
            appendVaried(number);
        } else {
            appendDecimal(number);
        }
    }

    private void appendDecimal(long number) {
        MalformedException.unless(DecimalDigits.fits(number, DecimalDigits.MAX_WIDTH), "number does not fit its hole");
        int digits = Math.max(DecimalDigits.widthOf(number), width);
        DecimalDigits.print(number, digits, out.text, out.claim(digits));
    }

    private void appendVaried(long marked) {
        MalformedException.unless(marked >= 10, "number does not fit its hole");
        int digits = DecimalDigits.widthOf(marked) - 1;
        long number = marked - DecimalDigits.powerOfTen(digits);
        MalformedException.unless(DecimalDigits.fits(number, digits), "number does not fit its hole");
        DecimalDigits.print(number, digits, out.text, out.claim(digits));
    }

    private void appendOther(long number) {
        if (mark == INSTANT) {
            IsoInstants.print(number, out.text, out.claim(IsoInstants.LENGTH));
        } else {
            MalformedException.unless(number >>> (4 * width) == 0, "number does not fit its hole");
            DecimalDigits.printHex(number, width, mark == LOWER_HEX ? 'a' : 'A', out.text, out.claim(width));
        }
    }
}
