package tideline.record.column;

import tideline.base.bytes.MalformedException;

/** A column with no pattern that we know: its text is among the literals, and only the lengths are here. */
final class PlainColumn extends TextColumn {
    private final int[] lengths;
    private int offset;
    private int taken;

    PlainColumn(int count, ValueKind valueKind, TextReader reader) {
        super(reader);
        this.lengths = reader.unpacker.numbers(count).allBelow(Integer.MAX_VALUE);
        this.offset = reader.literals.position();
        for (int length : lengths) {
            valueKind.require(reader.literalText, reader.literals.skip(length), length);
        }
    }

    static void write(long[] values, TextWriter writer) {
        long[] lengths = new long[values.length];
        for (int i = 0; i < values.length; i++) {
            lengths[i] = TextSlices.length(values[i]);
            writer.literals.raw(writer.text, TextSlices.offset(values[i]), TextSlices.length(values[i]));
        }
        writer.packer.numbers(lengths);
    }

    @Override
    public void append(int row) {
        MalformedException.unless(taken < lengths.length, "a column is too short");
        out.append(out.literalText, TextSlices.of(offset, lengths[taken]));
        offset += lengths[taken++];
    }
}
