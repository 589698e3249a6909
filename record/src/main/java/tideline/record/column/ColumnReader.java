package tideline.record.column;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.MalformedException;

/** Opens the columns that a {@link ColumnWriter} wrote, by the same calls in the same order, and trusts none of it. */
public final class ColumnReader implements AutoCloseable {
    /** The longest column. */
    public static final int MAX_ROWS = 1 << 20;

    private final BitUnpacker unpacker;
    private final TextReader texts;

    /** Holds nothing that needs closing unless it returns. */
    public ColumnReader(byte[] packed, int maxTextBytes, TextBuffer buffer) {
        unpacker = new BitUnpacker(packed, 0, packed.length);
        try {
            texts = new TextReader(unpacker, maxTextBytes, maxTextBytes, buffer);
        } catch (MalformedException e) {
            unpacker.close();
            throw e;
        }
    }

    public static int offset(long slice) {
        return TextSlices.offset(slice);
    }

    public static int length(long slice) {
        return TextSlices.length(slice);
    }

    /** What the slices are stretches of. */
    public byte[] text() {
        return texts.text;
    }

    /** Of its text and literals. */
    public long heapBytes() {
        return (long) texts.textBytes + texts.literalText.length;
    }

    public ByteReader plain() {
        return unpacker.in;
    }

    /** The columns that are opened from here on take their clues from {@link #startRow}. */
    public void origins(int writers) {
        texts.origins = new RowOrigins(writers, new int[1], new long[1], 0, 0);
    }

    /** Says who made the row that is about to be read from the columns opened last, and when. */
    public void startRow(int writer, long millis) {
        texts.origins.writerOfRow()[0] = writer;
        texts.origins.times()[0] = millis;
    }

    public NumberReader numbers(int count) {
        return unpacker.numbers(checked(count));
    }

    public TextColumn texts(int count) {
        return texts.open(checked(count), ValueKind.BYTES);
    }

    /** As {@link #texts}, and proves that each is empty or one line of JSON. */
    public TextColumn values(int count) {
        return texts.open(checked(count), ValueKind.JSON);
    }

    /** Gives up every slice so far, so that the next are made in memory that is still in the cache. */
    public void forgetTexts() {
        texts.rewind();
    }

    /** Columns that are open can still be read. */
    @Override
    public void close() {
        unpacker.close();
    }

    private static int checked(int count) {
        MalformedException.unless(count <= MAX_ROWS, "column is too long");
        return count;
    }
}
