package tideline.record.block;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tideline.clock.ByteWriter;
import tideline.clock.MalformedException;
import tideline.clock.Stamps;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.block.Layout.Column;

/**
 * Turns a {@link Batch} into columns and back. In order: the literals, each row's shape, clock and stamp, what the
 * rows replace, and then the columns of the {@link Layout}. See docs/formats.md.
 */
final class Body {
    private Body() {}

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

    /** Returns only legal writes. What it allocates is bounded, whatever the body claims. */
    static Batch read(Header header, Unpacker unpacker) {
        // A character of a name counts once in rawBytes, and may take three bytes.
        int maxLiteralBytes = (int) Math.min(3L * header.rawBytes(), Block.MAX_BYTES);
        TextReader reader = new TextReader(unpacker, maxLiteralBytes, header.rawBytes(), new TextBuffer());
        Names names = new Names(reader.literalText, reader.literals);
        Layout layout = readLayout(names, (int) header.spans().writeCount(), unpacker);
        MalformedException.unless(layout.rawBytes() <= header.rawBytes(), "more fields than the block declares");
        Tags tags = Tags.readFrom(unpacker, header.spans());
        long[] stamps = StampColumns.read(tags, unpacker);
        int maxReplaced = header.rawBytes() / Replacements.ENTRY_BYTES;
        Replacements replacements = new ReplacedColumns(tags, layout).read(unpacker, names, maxReplaced);
        reader.origins = originsOf(tags, stamps);
        TextColumn[][] columnsOfShape = openColumns(layout, reader);
        reader.literals.expectEnd();
        unpacker.in.expectEnd();
        int[] offsets = new int[layout.firstCells[tags.size()] + 1];
        for (int row = 0; row < tags.size(); row++) {
            readRow(row, columnsOfShape[layout.shapeOfRow[row]], layout, reader, offsets);
        }
        return new Batch(tags, stamps, layout, replacements, reader.text, offsets);
    }

    private static void writeColumns(Batch batch, Packer packer, ByteWriter literals) {
        Layout layout = batch.layout;
        Names.Writer names = new Names.Writer(literals.varLong(layout.shapes.size()));
        layout.shapes.forEach(shape -> shape.writeTo(names));
        packer.numbers(layout.shapeOfRow);
        batch.tags.writeTo(packer);
        StampColumns.write(batch.stamps, batch.tags, packer);
        new ReplacedColumns(batch.tags, layout).write(batch.replacements, packer, names);
        TextWriter writer = new TextWriter(batch.text(), originsOf(batch.tags, batch.stamps), packer, literals);
        Cells[] cells = cellsByColumn(batch);
        for (Column column : layout.columns) {
            if (column.holdsIds) {
                IdWriter.write(cells[column.number], writer);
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

    private static Origins originsOf(Tags tags, long[] stamps) {
        return new Origins(tags.spans.size(), tags.spanOfRow, stamps, Stamps.COUNTER_BITS);
    }

    private static Layout readLayout(Names names, int rowCount, Unpacker unpacker) {
        List<Shape> shapes = new ArrayList<>();
        for (long left = names.in.upTo(rowCount); left > 0; left--) {
            shapes.add(Shape.readFrom(names));
        }
        return new Layout(shapes, unpacker.numbers(rowCount).allBelow(shapes.size()));
    }

    private static TextColumn[][] openColumns(Layout layout, TextReader reader) {
        TextColumn[] opened = new TextColumn[layout.columns.size()];
        for (Column column : layout.columns) {
            opened[column.number] =
                    column.holdsIds ? IdColumn.open(column.size, reader) : reader.open(column.size, Content.JSON);
        }
        TextColumn[][] ofShape = new TextColumn[layout.shapes.size()][];
        for (int shape = 0; shape < ofShape.length; shape++) {
            Column[] columns = layout.columnsOfShape[shape];
            ofShape[shape] = new TextColumn[columns.length];
            Arrays.setAll(ofShape[shape], cell -> opened[columns[cell].number]);
        }
        return ofShape;
    }

    private static void readRow(int row, TextColumn[] columns, Layout layout, TextReader reader, int[] offsets) {
        int first = layout.firstCells[row];
        int end = offsets[first];
        for (int i = 0; i < columns.length; i++) {
            int start = end;
            columns[i].append(row);
            end = offsets[first + i + 1] = reader.end();
            if (end == start) {
                Op op = layout.shapes.get(layout.shapeOfRow[row]).op();
                MalformedException.unless(i > 0 && op == Op.PATCH, "empty id or value");
            }
        }
        MalformedException.unless(offsets[first + 1] - offsets[first] <= Key.MAX_ID_BYTES, "id is too long");
    }
}
