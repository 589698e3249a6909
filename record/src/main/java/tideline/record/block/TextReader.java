package tideline.record.block;

import tideline.clock.ByteReader;
import tideline.clock.MalformedException;
import tideline.record.block.TextWriter.Style;

/** Opens the columns that a {@link TextWriter} wrote, and holds the text that they make in an array that never grows. */
final class TextReader {
    private static final Style[] STYLES = Style.values();

    final Unpacker unpacker;
    final byte[] literalText;

    /** Reads from {@link #literalText}. */
    final ByteReader literals;

    final byte[] text;

    /** As much as the columns say that they make. */
    final int textBytes;

    Origins origins = Origins.unknown(new int[0]);
    private final Allowance allowance = new Allowance();
    private int depth;
    private int end;

    /** Reads the two sizes and the literals, which come before all columns. */
    TextReader(Unpacker unpacker, int maxLiteralBytes, int maxTextBytes, TextBuffer buffer) {
        int literalBytes = (int) unpacker.in.upTo(maxLiteralBytes);
        this.unpacker = unpacker;
        this.literalText = new byte[literalBytes + Slices.SLACK];
        this.literals = new ByteReader(literalText, 0, literalBytes);
        this.textBytes = (int) unpacker.in.upTo(maxTextBytes);
        this.text = buffer.atLeast(textBytes + Slices.SLACK);
        unpacker.bytes(literalText, literalBytes);
    }

    TextColumn open(int count, Content content) {
        Style style =
                count < TextWriter.LEAST_TO_STYLE ? Style.PLAIN : STYLES[(int) unpacker.in.upTo(STYLES.length - 1)];
        MalformedException.unless(depth++ <= TextWriter.MAX_DEPTH, "columns are nested too deeply");
        TextColumn column = switch (style) {
            case PLAIN -> new PlainColumn(count, content, this);
            case TEMPLATES -> TemplateColumn.open(count, content, this);
            case WORDS -> new WordColumn(count, content, this);
            case MEMBERS -> new MemberColumn(count, content, this);
            case MIXED -> new MixedColumn(count, content, this);
        };
        depth--;
        return column;
    }

    /** Reads how many numbers or values an inner column has. */
    int count() {
        return (int) unpacker.in.upTo(Allowance.MAX_NUMBERS);
    }

    /** See {@link Allowance#take}. */
    void spend(long parts, long numbers) {
        MalformedException.unless(allowance.take(parts, numbers), "the columns are too intricate");
    }

    /** The next of the literals that {@link TextWriter#literal} wrote, as a slice of {@link #literalText}. */
    long literal() {
        int length = literals.count(1);
        return Slices.of(literals.skip(length), length);
    }

    /** Where the next text will go. */
    int end() {
        return end;
    }

    void rewind() {
        end = 0;
    }

    long sliceFrom(int start) {
        return Slices.of(start, end - start);
    }

    void append(byte[] from, long slice) {
        Slices.copy(from, slice, text, claim(Slices.length(slice)));
    }

    void append(char character) {
        text[claim(1)] = (byte) character;
    }

    /** Takes room at the end for the caller to fill, and returns its offset. */
    int claim(int length) {
        int start = end;
        MalformedException.unless(length <= text.length - Slices.SLACK - start, "more text than the block declares");
        end = start + length;
        return start;
    }
}
