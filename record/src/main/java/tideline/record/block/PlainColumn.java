package tideline.record.block;

import tideline.clock.ByteReader;

/** A column with no pattern that we know: its text is among the literals, and only the lengths are here. */
final class PlainColumn extends TextColumn {
    private final Content content;
    private final ByteReader values;
    private final Numbers lengths;

    PlainColumn(int count, Content content, TextReader reader) {
        super(reader);
        int total = (int) reader.unpacker.in.upTo(reader.literals.remaining());
        this.content = content;
        this.values = new ByteReader(reader.literalText, reader.literals.skip(total), total);
        this.lengths = reader.unpacker.numbers(count);
    }

    static void write(long[] values, TextWriter writer) {
        long[] lengths = new long[values.length];
        for (int i = 0; i < values.length; i++) {
            lengths[i] = Slices.length(values[i]);
            writer.literals.raw(writer.text, Slices.offset(values[i]), Slices.length(values[i]));
        }
        writer.packer.out.varLong(Slices.totalLength(values));
        writer.packer.numbers(lengths);
    }

    @Override
    void append(int row) {
        int length = lengths.below(Integer.MAX_VALUE);
        int offset = values.skip(length);
        content.require(out.literalText, offset, length);
        out.append(out.literalText, Slices.of(offset, length));
    }
}
