package tideline.record.block;

import tideline.clock.ByteReader;

/** Reads what a {@link ColumnWriter} wrote, by the same calls in the same order, and trusts none of it. */
public final class ColumnReader implements AutoCloseable {
    /** The longest column. */
    public static final int MAX_ROWS = Packer.MAX_NUMBERS;

    private final Unpacker unpacker;
    private final TextReader texts;

    /** Holds nothing that needs closing unless it returns. */
    public ColumnReader(byte[] packed) {
        try (Unpacker head = new Unpacker(packed, 0, packed.length)) {
            int literalBytes = (int) head.in.upTo(Block.MAX_BYTES);
            byte[] text = new byte[literalBytes + (int) head.in.upTo(Block.MAX_BYTES) + Slices.SLACK];
            head.bytes(text, literalBytes);
            unpacker = new Unpacker(packed, head.in.position(), packed.length);
            texts = new TextReader(text, new ByteReader(text, 0, literalBytes), Origins.unknown(0), unpacker);
        }
    }

    public static int offset(long slice) {
        return Slices.offset(slice);
    }

    public static int length(long slice) {
        return Slices.length(slice);
    }

    /** What the slices are stretches of. */
    public byte[] text() {
        return texts.text;
    }

    public ByteReader plain() {
        return unpacker.in;
    }

    public void origins(int writers, int[] writerOfRow, long[] millisOfRow) {
        texts.origins = new Origins(writers, writerOfRow, millisOfRow);
    }

    public long[] numbers(int count) {
        return unpacker.numbers(count);
    }

    /** Numbers from 0 up to but not including a bound. */
    public int[] below(int bound, int count) {
        return unpacker.below(bound, count);
    }

    public long[] series(int[] rows) {
        return Series.read(rows, texts.origins, unpacker);
    }

    public long[] texts(int[] rows) {
        return texts.read(rows);
    }

    @Override
    public void close() {
        unpacker.close();
    }
}
