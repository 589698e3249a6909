package tideline.record.column;

import tideline.base.bytes.ByteWriter;

/**
 * Writes columns of ids or JSON values, each in the {@link Style} that suits it. Whatever stays text joins the block's
 * <i>literals</i>, which are compressed together, so that even a column of one value shares what others have found.
 */
public final class TextWriter {
    enum Style {
        PLAIN,
        TEMPLATES,
        WORDS,
        MEMBERS,
        MIXED
    }

    /** Smaller columns are always plain, and do not say so. */
    static final int LEAST_TO_STYLE = 6;

    /** How many columns a column may lie within. */
    static final int MAX_DEPTH = 8;

    private static final int FETCHED_AT_ONCE = 64;

    final byte[] text;
    final BitPacker packer;
    final ByteWriter literals;
    RowOrigins origins;
    private final ColumnMemoryLimit memoryLimit = new ColumnMemoryLimit();
    private int depth;

    /** Never read. It keeps the compiler from dropping {@link #fetchAhead}. */
    int fetched;

    public TextWriter(byte[] text, RowOrigins origins, BitPacker packer, ByteWriter literals) {
        this.text = text;
        this.origins = origins;
        this.packer = packer;
        this.literals = literals;
    }

    public void write(TextCells cells) {
        write(cells.slices(), cells.rows());
    }

    /** @param rows the row that each value comes from */
    void write(long[] values, int[] rows) {
        if (values.length < LEAST_TO_STYLE) {
            PlainColumn.write(values, this);
            return;
        }
        boolean mayStyle = depth++ < MAX_DEPTH;
        boolean styled = mayStyle
                && (TemplateWriter.tryWrite(values, rows, this)
                        || MixedColumn.tryWrite(values, rows, this)
                        || MemberColumn.tryWrite(values, rows, this)
                        || WordColumn.tryWrite(values, this));
        if (!styled) {
            packer.out.oneByte(Style.PLAIN.ordinal());
            PlainColumn.write(values, this);
        }
        depth--;
    }

    /** Writes nothing, and returns false, if the {@link ColumnMemoryLimit} does not cover the column. */
    boolean begin(Style style, long parts, long numbers) {
        boolean allowed = memoryLimit.take(parts, numbers);
        if (allowed) {
            packer.out.oneByte(style.ordinal());
        }
        return allowed;
    }

    /**
     * For each step of a loop over a column. Its values lie far apart in the text, and memory that is asked for many at
     * once delivers them in the time of a few.
     */
    void fetchAhead(long[] values, int place) {
        if (place % FETCHED_AT_ONCE == 0) {
            int sum = 0;
            for (int i = place; i < Math.min(values.length, place + FETCHED_AT_ONCE); i++) {
                sum += text[TextSlices.offset(values[i])];
            }
            fetched += sum;
        }
    }

    void literal(byte[] source, long slice) {
        literals.varLong(TextSlices.length(slice)).raw(source, TextSlices.offset(slice), TextSlices.length(slice));
    }
}
