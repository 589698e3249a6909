package tideline.record.block;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a column of text to be written: slices of one array, and the row that each comes from. If its size is known,
 * it cuts each into a template as it comes, so that a block's text is fetched from memory once and not once a column.
 */
final class Cells implements ColumnSink {
    private final TextWriter writer;
    private long[] slices;
    private int[] rows;
    private int size;
    private @Nullable TemplateTable templates;

    /** @param mostValues or 0 if not known */
    Cells(int mostValues, TextWriter writer) {
        this.writer = writer;
        this.slices = new long[mostValues];
        this.rows = new int[mostValues];
        this.templates = mostValues < TextWriter.LEAST_TO_STYLE ? null : new TemplateTable(writer.text, mostValues);
    }

    @Override
    public void add(long slice, int row) {
        if (size == slices.length) {
            resize(2 * size + 8);
        }
        slices[size] = slice;
        rows[size++] = row;
        if (templates != null) {
            templates.add(slice, row);
        }
    }

    @Override
    public void write() {
        resize(size);
        writer.write(slices, rows, size < TextWriter.LEAST_TO_STYLE ? null : templates());
    }

    int size() {
        return size;
    }

    private TemplateTable templates() {
        if (templates != null) {
            return templates;
        }
        TemplateTable late = new TemplateTable(writer.text, size);
        for (int i = 0; i < size; i++) {
            late.add(slices[i], rows[i]);
        }
        return late;
    }

    private void resize(int length) {
        if (length != slices.length) {
            slices = Arrays.copyOf(slices, length);
            rows = Arrays.copyOf(rows, length);
        }
    }
}
