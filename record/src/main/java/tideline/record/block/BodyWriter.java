package tideline.record.block;

import java.util.Arrays;
import tideline.clock.ByteWriter;
import tideline.clock.Stamps;
import tideline.record.block.Layout.Column;

/**
 * Turns a {@link Batch} into columns, for a {@link BodyReader}. In order: the literals, each row's shape, clock and stamp, what the
 * rows replace, and then the columns of the {@link Layout}. See docs/formats.md.
 */
final class BodyWriter {
    private BodyWriter() {}

    static void write(Batch batch, Packer packer) {
        ByteWriter literals = new ByteWriter(128 + batch.size());
        ByteWriter columns = new ByteWriter(128 + 16 * batch.size());
        try (Packer columnPacker = new Packer(columns)) {
            writeColumns(batch, columnPacker, literals);
        }
        packer.out.varLong(literals.size()).varLong(batch.textBytes());
        packer.bytes(literals.buffer(), literals.size());
        packer.out.raw(columns.buffer(), 0, columns.size());
    }

    private static void writeColumns(Batch batch, Packer packer, ByteWriter literals) {
        Layout layout = batch.layout;
        literals.list(layout.shapes, Shape::writeTo);
        for (int shape = 1; shape < layout.shapes.size(); shape++) {
            packer.out.varLong(layout.rowsOfShape[shape]);
        }
        packer.numbers(layout.shapeOfRow);
        batch.tags.writeTo(packer);
        StampColumns.write(batch.stamps, batch.tags, packer);
        new ReplacedColumns(batch.tags, layout).write(batch.replacements, packer, literals);
        TextWriter writer = new TextWriter(batch.text(), originsOf(batch.tags, batch.stamps), packer, literals);
        Cells[] cells = cellsByColumn(batch);
        for (Column column : layout.columns) {
            if (column.holdsIds) {
                IdColumn.write(cells[column.number].slices(), cells[column.number].rows(), writer);
            } else {
                writer.write(cells[column.number]);
            }
        }
    }

    private static Cells[] cellsByColumn(Batch batch) {
        Layout layout = batch.layout;
        Cells[] cells = new Cells[layout.columns.size()];
        Arrays.setAll(cells, column -> new Cells(layout.columns.get(column).size));
        for (int row = 0, cell = 0; row < batch.size(); row++) {
            for (Column column : layout.columnsOfShape[layout.shapeOfRow[row]]) {
                cells[column.number].add(Slices.of(batch.offsets[cell], batch.lengthOf(cell++)), row);
            }
        }
        return cells;
    }

    static Origins originsOf(Tags tags, long[] stamps) {
        return new Origins(tags.spans.size(), tags.spanOfRow, stamps, Stamps.COUNTER_BITS);
    }
}
