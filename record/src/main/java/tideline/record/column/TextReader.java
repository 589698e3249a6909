package tideline.record.column;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.MalformedException;
import tideline.record.column.TextWriter.Style;

/** Opens the columns that a {@link TextWriter} wrote, and holds the text that they make in an array that never grows. */
public final class TextReader {
    private static final Style[] STYLES = Style.values();

    final BitUnpacker unpacker;
    public final byte[] literalText;

    /** Reads from {@link #literalText}. */
    public final ByteReader literals;

    public final byte[] text;

    /** As much as the columns say that they make. */
    final int textBytes;

    public RowOrigins origins = RowOrigins.unknown(new int[0]);
    private final ColumnMemoryLimit memoryLimit = new ColumnMemoryLimit();
    private int depth;
    private int end;

    /** Reads the two sizes and the literals, which come before all columns. */
    public TextReader(BitUnpacker unpacker, int maxLiteralBytes, int maxTextBytes, TextBuffer buffer) {
        int literalBytes = (int) unpacker.in.upTo(maxLiteralBytes);
        this.unpacker = unpacker;
        this.literalText = new byte[literalBytes + TextSlices.SLACK];
        this.literals = new ByteReader(literalText, 0, literalBytes);
        this.textBytes = (int) unpacker.in.upTo(maxTextBytes);
        this.text = buffer.atLeast(textBytes + TextSlices.SLACK);
        unpacker.bytes(literalText, literalBytes);
    }

    public TextColumn open(int count, ValueKind valueKind) {
        Style style =
                count < TextWriter.LEAST_TO_STYLE ? Style.PLAIN : STYLES[(int) unpacker.in.upTo(STYLES.length - 1)];
        MalformedException.unless(depth++ <= TextWriter.MAX_DEPTH, "columns are nested too deeply");
        TextColumn column = switch (style) {
            case PLAIN -> new PlainColumn(count, valueKind, this);
            case TEMPLATES -> TemplateColumn.open(count, valueKind, this);
            case WORDS -> new WordColumn(count, valueKind, this);
            case MEMBERS -> new MemberColumn(count, valueKind, this);
            case MIXED -> new MixedColumn(count, valueKind, this);
        };
        depth--;
        return column;
    }

    /** Reads how many numbers or values an inner column has. */
    int count() {
        return (int) unpacker.in.upTo(ColumnMemoryLimit.MAX_NUMBERS);
    }

    /** See {@link ColumnMemoryLimit#take}. */
    void spend(long parts, long numbers) {
        MalformedException.unless(memoryLimit.take(parts, numbers), "the columns are too intricate");
    }

    /** The next of the literals that {@link TextWriter#literal} wrote, as a slice of {@link #literalText}. */
    long literal() {
        int length = literals.count(1);
        return TextSlices.of(literals.skip(length), length);
    }

    /** Where the next text will go. */
    public int end() {
        return end;
    }

    void rewind() {
        end = 0;
    }

    long sliceFrom(int start) {
        return TextSlices.of(start, end - start);
    }

    void append(byte[] from, long slice) {
        TextSlices.copy(from, slice, text, claim(TextSlices.length(slice)));
    }

    void append(char character) {
        text[claim(1)] = (byte) character;
    }

    /** Takes room at the end for the caller to fill, and returns its offset. */
    int claim(int length) {
        int start = end;
        MalformedException.unless(
                length <= text.length - TextSlices.SLACK - start, "more text than the block declares");
        end = start + length;
        return start;
    }
}
