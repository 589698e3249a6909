package tideline.record.block;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.MalformedException;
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
        packer.out.varLong(literals.size()).varLong(Slices.totalLength(batch.cells));
        packer.bytes(literals.buffer(), literals.size());
        packer.out.raw(columns.buffer(), 0, columns.size());
    }

    /** Allocates in proportion to the header's {@code rawBytes}, whatever the body claims. */
    static Batch read(Header header, Unpacker unpacker) {
        // A character of a name counts once in rawBytes, and may take three bytes.
        int literalBytes = (int) unpacker.in.upTo(Math.min(3L * header.rawBytes(), Block.MAX_BYTES));
        byte[] text = new byte[literalBytes + (int) unpacker.in.upTo(header.rawBytes()) + Slices.SLACK];
        unpacker.bytes(text, literalBytes);
        ByteReader literals = new ByteReader(text, 0, literalBytes);
        Batch batch = readColumns(header, unpacker, text, literals);
        literals.expectEnd();
        unpacker.in.expectEnd();
        return batch;
    }

    private static void writeColumns(Batch batch, Packer packer, ByteWriter literals) {
        literals.list(batch.shapes(), Shape::writeTo);
        packer.numbers(batch.shapeIndexes);
        batch.tags.writeTo(packer);
        Origins origins = StampColumns.write(batch.stamps, batch.tags, packer);
        int[][] rowsOfShape = Groups.of(batch.shapeIndexes, batch.shapes().size());
        new ReplacedColumns(batch.tags, rowsOfShape).write(batch.replacements, packer, literals);
        TextWriter writer = new TextWriter(batch.text(), origins, packer, literals);
        for (Column column : new Layout(batch.shapes(), batch.shapeIndexes, rowsOfShape).columns) {
            long[] values = Groups.pick(batch.cells, column.cells);
            if (column.holdsIds) {
                IdColumn.write(values, column.rows, writer);
            } else {
                writer.write(values, column.rows);
            }
        }
    }

    private static Batch readColumns(Header header, Unpacker unpacker, byte[] text, ByteReader literals) {
        int rowCount = (int) header.spans().writeCount();
        Names names = new Names(text, literals);
        List<Shape> shapes = readShapes(names, rowCount);
        int[] shapeIndexes = unpacker.below(shapes.size(), rowCount);
        int[][] rowsOfShape = Groups.of(shapeIndexes, shapes.size());
        long[] cells = new long[countCells(shapes, rowsOfShape, header.rawBytes())];
        Tags tags = Tags.readFrom(unpacker, header.spans());
        long[] stamps = new long[rowCount];
        Origins origins = StampColumns.read(stamps, tags, unpacker);
        int maxReplaced = header.rawBytes() / Replacements.ENTRY_BYTES;
        Replacements replacements = new ReplacedColumns(tags, rowsOfShape).read(unpacker, names, maxReplaced);
        TextReader reader = new TextReader(text, literals, origins, unpacker);
        for (Column column : new Layout(shapes, shapeIndexes, rowsOfShape).columns) {
            long[] values = column.holdsIds ? IdColumn.read(column.rows, reader) : reader.read(column.rows);
            for (int i = 0; i < values.length; i++) {
                cells[column.cells[i]] = values[i];
            }
        }
        return new Batch(tags, stamps, shapes, shapeIndexes, replacements, text, cells);
    }

    private static List<Shape> readShapes(Names names, int rowCount) {
        List<Shape> shapes = new ArrayList<>();
        for (long left = names.in.upTo(rowCount); left > 0; left--) {
            shapes.add(Shape.readFrom(names));
        }
        return List.copyOf(shapes);
    }

    private static int countCells(List<Shape> shapes, int[][] rowsOfShape, int rawBytes) {
        long cells = 0;
        for (int shape = 0; shape < shapes.size(); shape++) {
            MalformedException.unless(rowsOfShape[shape].length > 0, "a shape is not used");
            cells += (1L + shapes.get(shape).names().size()) * rowsOfShape[shape].length;
        }
        MalformedException.unless(cells * Batch.FIELD_BYTES <= rawBytes, "more fields than the block declares");
        return (int) cells;
    }
}
