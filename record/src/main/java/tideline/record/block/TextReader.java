package tideline.record.block;

import tideline.clock.ByteReader;
import tideline.clock.MalformedException;
import tideline.record.block.TextWriter.Style;

/**
 * Reads what a {@link TextWriter} wrote, as slices of one array that never grows. The literals are at its front, and
 * are used where they lie. Text that has to be put together is added after them.
 */
final class TextReader {
    private static final Style[] STYLES = Style.values();

    final byte[] text;
    Origins origins;
    final Unpacker unpacker;
    private final ByteReader literals;
    private int end;

    /** @param literals reads from {@code text}, and ends where the free room begins */
    TextReader(byte[] text, ByteReader literals, Origins origins, Unpacker unpacker) {
        this.text = text;
        this.literals = literals;
        this.origins = origins;
        this.unpacker = unpacker;
        this.end = literals.position() + literals.remaining();
    }

    long[] read(int[] rows) {
        if (rows.length < TextWriter.LEAST_TO_STYLE) {
            return plain(rows.length);
        }
        return switch (STYLES[(int) unpacker.in.upTo(STYLES.length - 1)]) {
            case PLAIN -> plain(rows.length);
            case TEMPLATES -> TemplateColumn.read(rows, this);
            case WORDS -> WordColumn.read(rows.length, this);
        };
    }

    long[] plain(int count) {
        long[] slices = unpacker.numbers(count);
        for (int i = 0; i < count; i++) {
            int length = Math.clamp(slices[i], -1, Integer.MAX_VALUE);
            slices[i] = Slices.of(literals.skip(length), length);
        }
        return slices;
    }

    /** Where the next text will go. */
    int end() {
        return end;
    }

    long sliceFrom(int start) {
        return Slices.of(start, end - start);
    }

    void append(long slice) {
        if (Slices.length(slice) > 0) {
            Slices.copy(text, slice, text, claim(Slices.length(slice)));
        }
    }

    void append(char character) {
        text[claim(1)] = (byte) character;
    }

    /** Takes room at the end for the caller to fill, and returns its offset. */
    int claim(int length) {
        MalformedException.unless(length <= text.length - Slices.SLACK - end, "more text than the block declares");
        end += length;
        return end - length;
    }
}
