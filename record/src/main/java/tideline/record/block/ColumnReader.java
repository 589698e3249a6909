package tideline.record.block;

import tideline.clock.ByteReader;
import tideline.clock.MalformedException;

/** Reads what a {@link ColumnWriter} wrote, by the same calls in the same order, and trusts none of it. */
public final class ColumnReader implements AutoCloseable {
    /** The longest column. */
    public static final int MAX_ROWS = 1 << 20;

    private final Unpacker unpacker;
    private final TextReader texts;

    /** Holds nothing that needs closing unless it returns. */
    public ColumnReader(byte[] packed) {
        unpacker = new Unpacker(packed, 0, packed.length);
        try {
            texts = new TextReader(unpacker, Block.MAX_BYTES, Block.MAX_BYTES);
        } catch (MalformedException e) {
            unpacker.close();
            throw e;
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
        texts.origins = new Origins(writers, writerOfRow, millisOfRow, 0);
    }

    public long[] numbers(int count) {
        Numbers numbers = unpacker.numbers(checked(count));
        long[] values = new long[count];
        for (int i = 0; i < count; i++) {
            values[i] = numbers.next();
        }
        return values;
    }

    /** Numbers from 0 up to but not including a bound. */
    public int[] below(int bound, int count) {
        return unpacker.numbers(checked(count)).allBelow(bound);
    }

    public long[] series(int[] rows) {
        Series series = new Series(checked(rows.length), texts.origins, unpacker);
        long[] values = new long[rows.length];
        for (int i = 0; i < rows.length; i++) {
            values[i] = series.next(rows[i]);
        }
        return values;
    }

    public long[] texts(int[] rows) {
        return read(rows, Content.BYTES);
    }

    /** As {@link #texts}, and proves that each is empty or one line of JSON. */
    public long[] values(int[] rows) {
        return read(rows, Content.JSON);
    }

    @Override
    public void close() {
        unpacker.close();
    }

    private long[] read(int[] rows, Content content) {
        TextColumn column = texts.open(checked(rows.length), content);
        long[] slices = new long[rows.length];
        for (int i = 0; i < rows.length; i++) {
            int start = texts.end();
            column.append(rows[i]);
            slices[i] = texts.sliceFrom(start);
        }
        return slices;
    }

    private static int checked(int count) {
        MalformedException.unless(count <= MAX_ROWS, "column is too long");
        return count;
    }
}
