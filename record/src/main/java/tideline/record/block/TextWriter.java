package tideline.record.block;

import tideline.clock.ByteWriter;

/**
 * Writes columns of ids or JSON values, each in the {@link Style} that suits it. Whatever stays text joins the block's
 * <i>literals</i>, which are compressed together, so that even a column of one value shares what others have found.
 */
final class TextWriter {
    enum Style {
        PLAIN,
        TEMPLATES,
        WORDS
    }

    /** Smaller columns are always plain, and do not say so. */
    static final int LEAST_TO_STYLE = 6;

    final byte[] text;
    final Origins origins;
    final Packer packer;
    private final ByteWriter literals;

    TextWriter(byte[] text, Origins origins, Packer packer, ByteWriter literals) {
        this.text = text;
        this.origins = origins;
        this.packer = packer;
        this.literals = literals;
    }

    /** @param rows the row that each value comes from */
    void write(long[] values, int[] rows) {
        if (values.length < LEAST_TO_STYLE) {
            plain(text, values);
        } else if (!TemplateColumn.tryWrite(values, rows, this) && !WordColumn.tryWrite(values, this)) {
            begin(Style.PLAIN);
            plain(text, values);
        }
    }

    void begin(Style style) {
        packer.out.oneByte(style.ordinal());
    }

    void plain(byte[] source, long[] slices) {
        long[] lengths = new long[slices.length];
        for (int i = 0; i < slices.length; i++) {
            lengths[i] = Slices.length(slices[i]);
            literals.raw(source, Slices.offset(slices[i]), Slices.length(slices[i]));
        }
        packer.numbers(lengths);
    }
}
