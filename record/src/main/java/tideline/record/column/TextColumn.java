package tideline.record.column;

/**
 * A column of ids or values, open for reading. A block's columns are all open at once, so that text is made row by row
 * in its final place, with no array in between.
 *
 * <p>A column makes nothing that its {@link ValueKind} does not allow. As far as it can, it proves this once from the
 * parts that its values are made of, instead of reading each value back.
 */
public abstract class TextColumn {
    final TextReader out;

    TextColumn(TextReader out) {
        this.out = out;
    }

    /** The next value, which is that row's, as a slice of the reader's text. */
    public final long next(int row) {
        int start = out.end();
        append(row);
        return out.sliceFrom(start);
    }

    /** Adds the column's next value, which is that row's, to the end of the reader's text. */
    public abstract void append(int row);
}
