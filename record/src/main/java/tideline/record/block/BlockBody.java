package tideline.record.block;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.Stamps;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.UserName;
import tideline.record.block.BlockLayout.Column;
import tideline.record.column.AuthorColumn;
import tideline.record.column.BitPacker;
import tideline.record.column.BitUnpacker;
import tideline.record.column.IdColumn;
import tideline.record.column.IdColumnWriter;
import tideline.record.column.RowOrigins;
import tideline.record.column.TextBuffer;
import tideline.record.column.TextCells;
import tideline.record.column.TextColumn;
import tideline.record.column.TextReader;
import tideline.record.column.TextSlices;
import tideline.record.column.TextWriter;
import tideline.record.column.ValueKind;

/**
 * Turns a {@link DecodedBlock} into columns and back. In order: the literals, each row's shape, clock and stamp, what the
 * rows replace, and then the columns of the {@link BlockLayout}. See docs/formats.md.
 */
final class BlockBody {
    private BlockBody() {}

    static void write(DecodedBlock decoded, BitPacker packer) {
        ByteWriter literals = new ByteWriter(128 + decoded.size());
        ByteWriter columns = new ByteWriter(128 + 16 * decoded.size());
        try (BitPacker columnPacker = new BitPacker(columns)) {
            writeColumns(decoded, columnPacker, literals);
        }
        packer.out.varLong(literals.size()).varLong(decoded.textBytes());
        packer.bytes(literals.buffer(), literals.size());
        packer.out.raw(columns.buffer(), 0, columns.size());
    }

    /** Returns only legal writes. What it allocates is bounded, whatever the body claims. */
    static DecodedBlock read(BlockHeader header, BitUnpacker unpacker) {
        // A character of a name counts once in rawBytes, and may take three bytes. With no rows there is still a count.
        int maxLiteralBytes = (int) Math.min(1 + 3L * header.rawBytes(), Block.MAX_BYTES);
        TextReader reader = new TextReader(unpacker, maxLiteralBytes, header.rawBytes(), new TextBuffer());
        FieldNameLists names = new FieldNameLists(reader.literalText, reader.literals);
        BlockLayout layout = readLayout(names, header.rows(), unpacker);
        MalformedException.unless(layout.rawBytes() <= header.rawBytes(), "more fields than the block declares");
        RowTags tags = header.isSparse()
                ? SparseTags.read(unpacker, header.ranges(), header.rows())
                : RowTags.readFrom(unpacker, header.ranges());
        long[] stamps = StampColumns.read(tags, unpacker);
        int maxReplaced = header.rawBytes() / ReplacedLists.ENTRY_BYTES;
        ReplacedLists replacements = new ReplacedColumns(tags, layout).read(unpacker, names, maxReplaced);
        reader.origins = originsOf(tags, stamps);
        TextColumn[][] columnsOfShape = openColumns(layout, reader);
        reader.literals.expectEnd();
        unpacker.in.expectEnd();
        int[] offsets = new int[layout.firstCells[tags.size()] + 1];
        for (int row = 0; row < tags.size(); row++) {
            readRow(row, columnsOfShape[layout.shapeOfRow[row]], layout, reader, offsets);
        }
        var decoded = new DecodedBlock(tags, stamps, layout, replacements, reader.text, offsets);
        if (layout.shapes.stream().anyMatch(WriteShape::hasAuthor)) {
            checkAuthors(decoded);
        }
        return decoded;
    }

    private static void writeColumns(DecodedBlock decoded, BitPacker packer, ByteWriter literals) {
        BlockLayout layout = decoded.layout;
        FieldNameLists.Writer names = new FieldNameLists.Writer(literals.varLong(layout.shapes.size()));
        layout.shapes.forEach(shape -> shape.writeTo(names));
        packer.numbers(layout.shapeOfRow);
        if (decoded.tags.isSparse) {
            SparseTags.write(decoded.tags, packer);
        } else {
            decoded.tags.writeTo(packer);
        }
        StampColumns.write(decoded.stamps, decoded.tags, packer);
        new ReplacedColumns(decoded.tags, layout).write(decoded.replacements, packer, names);
        TextWriter writer = new TextWriter(decoded.text(), originsOf(decoded.tags, decoded.stamps), packer, literals);
        TextCells[] cells = cellsByColumn(decoded);
        for (Column column : layout.columns) {
            if (column.holdsIds) {
                IdColumnWriter.write(cells[column.number], writer);
            } else if (column.holdsAuthors) {
                AuthorColumn.write(cells[column.number], writer);
            } else {
                writer.write(cells[column.number]);
            }
        }
    }

    private static TextCells[] cellsByColumn(DecodedBlock decoded) {
        BlockLayout layout = decoded.layout;
        TextCells[] cells = new TextCells[layout.columns.size()];
        Arrays.setAll(cells, column -> new TextCells(layout.columns.get(column).size));
        for (int row = 0, cell = 0; row < decoded.size(); row++) {
            for (Column column : layout.columnsOfShape[layout.shapeOfRow[row]]) {
                cells[column.number].add(TextSlices.of(decoded.offsets[cell], decoded.lengthOf(cell++)), row);
            }
        }
        return cells;
    }

    private static RowOrigins originsOf(RowTags tags, long[] stamps) {
        return new RowOrigins(tags.ranges.size(), tags.spanOfRow, stamps, Stamps.COUNTER_BITS);
    }

    private static BlockLayout readLayout(FieldNameLists names, int rowCount, BitUnpacker unpacker) {
        List<WriteShape> shapes = new ArrayList<>();
        for (long left = names.in.upTo(rowCount); left > 0; left--) {
            shapes.add(WriteShape.readFrom(names));
        }
        return new BlockLayout(shapes, unpacker.numbers(rowCount).allBelow(shapes.size()));
    }

    private static TextColumn[][] openColumns(BlockLayout layout, TextReader reader) {
        TextColumn[] opened = new TextColumn[layout.columns.size()];
        for (Column column : layout.columns) {
            opened[column.number] = open(column, reader);
        }
        TextColumn[][] ofShape = new TextColumn[layout.shapes.size()][];
        for (int shape = 0; shape < ofShape.length; shape++) {
            Column[] columns = layout.columnsOfShape[shape];
            ofShape[shape] = new TextColumn[columns.length];
            Arrays.setAll(ofShape[shape], cell -> opened[columns[cell].number]);
        }
        return ofShape;
    }

    private static TextColumn open(Column column, TextReader reader) {
        if (column.holdsIds) {
            return IdColumn.open(column.size, reader);
        }
        return column.holdsAuthors ? AuthorColumn.open(column.size, reader) : reader.open(column.size, ValueKind.JSON);
    }

    private static void readRow(int row, TextColumn[] columns, BlockLayout layout, TextReader reader, int[] offsets) {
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

    private static void checkAuthors(DecodedBlock decoded) {
        for (int row = 0; row < decoded.size(); row++) {
            MalformedException.unless(
                    !decoded.shape(row).hasAuthor()
                            || UserName.isLegal(decoded.text(), decoded.authorOffset(row), decoded.authorLength(row)),
                    "illegal author");
        }
    }
}
