package tideline.record.column;

import java.util.Arrays;

/**
 * A column with more than one kind of value, such as strings and nulls, split into a column for each kind so that the
 * few do not cost the many their style.
 */
final class MixedColumn extends TextColumn {
    /** How strings, objects and arrays begin. All else is a further kind. */
    private static final String OPENERS = "\"{[";

    private static final int KINDS = OPENERS.length() + 1;

    private final NumberReader kinds;
    private final TextColumn[] columns = new TextColumn[KINDS];

    MixedColumn(int count, ValueKind valueKind, TextReader reader) {
        super(reader);
        reader.spend(KINDS, count);
        kinds = reader.unpacker.numbers(count);
        for (int kind = 0, left = count; kind < KINDS; kind++) {
            int size = (int) reader.unpacker.in.upTo(left);
            columns[kind] = reader.open(size, valueKind);
            left -= size;
        }
    }

    /** Writes nothing, and returns false, if all values are of one kind. */
    static boolean tryWrite(long[] values, int[] rows, TextWriter writer) {
        int[] kinds = new int[values.length];
        int[] sizes = new int[KINDS];
        for (int i = 0; i < values.length; i++) {
            kinds[i] = TextSlices.length(values[i]) == 0
                    ? 0
                    : 1 + OPENERS.indexOf(writer.text[TextSlices.offset(values[i])]);
            sizes[kinds[i]]++;
        }
        if (sizes[kinds[0]] == values.length || !writer.begin(TextWriter.Style.MIXED, KINDS, values.length)) {
            return false;
        }
        TextCells[] columns = Arrays.stream(sizes).mapToObj(TextCells::new).toArray(TextCells[]::new);
        for (int i = 0; i < values.length; i++) {
            columns[kinds[i]].add(values[i], rows[i]);
        }
        writer.packer.numbers(kinds);
        for (TextCells column : columns) {
            writer.packer.out.varLong(column.size());
            writer.write(column);
        }
        return true;
    }

    @Override
    public void append(int row) {
        columns[kinds.below(KINDS)].append(row);
    }
}
