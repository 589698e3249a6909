package tideline.record.column;

import java.util.function.Consumer;
import tideline.base.bytes.ByteWriter;

/** Lends a block's ways of packing columns to other tables of writes, such as the pages of a snapshot. */
public final class ColumnWriter {
    /** How many spare bytes the text must have at its end. */
    public static final int SLACK = TextSlices.SLACK;

    private final BitPacker packer;
    private final ByteWriter literals = new ByteWriter();
    private final TextWriter texts;
    private long textBytes;

    private ColumnWriter(byte[] text, BitPacker packer) {
        this.packer = packer;
        this.texts = new TextWriter(text, RowOrigins.unknown(new int[0]), packer, literals);
    }

    /** The packed form of whatever {@code columns} writes, for a {@link ColumnReader}. */
    public static byte[] pack(byte[] text, Consumer<ColumnWriter> columns) {
        ByteWriter body = new ByteWriter();
        try (BitPacker bodyPacker = new BitPacker(body);
                BitPacker packer = new BitPacker(new ByteWriter())) {
            ColumnWriter writer = new ColumnWriter(text, bodyPacker);
            columns.accept(writer);
            packer.out.varLong(writer.literals.size()).varLong(writer.textBytes);
            packer.bytes(writer.literals.buffer(), writer.literals.size());
            return packer.out.raw(body.buffer(), 0, body.size()).toBytes();
        }
    }

    /** Names a stretch of the text. */
    public static long slice(int offset, int length) {
        return TextSlices.of(offset, length);
    }

    /** For counts and other odds and ends between the columns. */
    public ByteWriter plain() {
        return packer.out;
    }

    /** Says who made each row and when, which later texts use as clues. */
    public void origins(int writers, int[] writerOfRow, long[] millisOfRow) {
        texts.origins = new RowOrigins(writers, writerOfRow, millisOfRow, 0);
    }

    public void numbers(long[] values) {
        packer.numbers(values);
    }

    /** One slice for each row. */
    public void texts(long[] slices) {
        texts(slices, RowOrigins.allRows(slices.length));
    }

    /** @param rows the row that each slice comes from */
    public void texts(long[] slices, int[] rows) {
        textBytes += TextSlices.totalLength(slices);
        texts.write(slices, rows);
    }
}
