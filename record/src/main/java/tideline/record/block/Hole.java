package tideline.record.block;

import tideline.clock.MalformedException;

/**
 * What fills one hole of a {@link Template} in each of its values: a number, and a least width that brings back any
 * leading zeros.
 *
 * @param leastWidths just one if all share it
 */
record Hole(long[] numbers, int[] leastWidths) {
    private static final int VARIED = 0;

    /** @param widths as {@link TemplateCutter#widths} has them */
    static void write(long[] numbers, byte[] widths, int[] rows, TextWriter writer) {
        Series.write(numbers, rows, writer.origins, writer.packer);
        boolean shared = true;
        boolean padded = false;
        for (byte width : widths) {
            shared &= Math.abs(width) == Math.abs(widths[0]);
            padded |= width < 0;
        }
        if (shared || !padded) {
            writer.packer.out.oneByte(padded ? Math.abs(widths[0]) : 1);
            return;
        }
        long[] leastWidths = new long[widths.length];
        for (int i = 0; i < widths.length; i++) {
            leastWidths[i] = Math.max(0, -widths[i]);
        }
        writer.packer.out.oneByte(VARIED);
        writer.packer.numbers(leastWidths);
    }

    static Hole read(int[] rows, TextReader reader) {
        long[] numbers = Series.read(rows, reader.origins, reader.unpacker);
        int shared = (int) reader.unpacker.in.upTo(Digits.MAX_WIDTH);
        return new Hole(
                numbers,
                shared == VARIED ? reader.unpacker.below(Digits.MAX_WIDTH + 1, rows.length) : new int[] {shared});
    }

    void appendDecimal(int member, TextReader out) {
        long number = numbers[member];
        MalformedException.unless(Digits.fits(number), "number does not fit its hole");
        int width = Math.max(Digits.widthOf(number), leastWidth(member));
        Digits.print(number, width, out.text, out.claim(width));
    }

    void appendHex(int member, TextReader out) {
        long rest = numbers[member];
        int width = Math.max((Bits.widthOf(rest | 1) + 3) / 4, leastWidth(member));
        int start = out.claim(width);
        for (int at = start + width - 1; at >= start; at--, rest >>>= 4) {
            out.text[at] = (byte) "0123456789abcdef".charAt((int) rest & 15);
        }
    }

    private int leastWidth(int member) {
        return leastWidths[leastWidths.length == 1 ? 0 : member];
    }
}
