package tideline.record.block;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.MalformedException;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.block.Layout.Column;

/**
 * Opens all the columns that a {@link BodyWriter} wrote, and reads them side by side into a {@link Batch}. It makes only
 * legal writes that match the header, and what it allocates is bounded, whatever the body claims.
 */
final class BodyReader {
    /** Few enough that what one step makes is still in the nearest cache for the next. */
    private static final int ROWS_AT_A_TIME = 256;

    private final Header header;
    private final TextReader texts;
    private final Layout layout;
    private final Numbers shapes;
    private final Tags.Reader tags;
    private final StampColumns stamps;
    private final Replacements replacements;
    private final ReplacedColumns.@Nullable Reader replaced;
    private final TextColumn[][] columnsOfShape;
    private final int[] offsets;

    BodyReader(Header header, Unpacker unpacker) {
        this.header = header;
        int rowCount = (int) header.spans().writeCount();
        // A character of a name counts once in rawBytes, and may take three bytes.
        texts = new TextReader(unpacker, (int) Math.min(3L * header.rawBytes(), Block.MAX_BYTES), header.rawBytes());
        Names names = new Names(texts.literalText, texts.literals);
        layout = readLayout(names, rowCount, unpacker);
        MalformedException.unless(layout.rawBytes() <= header.rawBytes(), "more fields than the block declares");
        shapes = unpacker.numbers(rowCount);
        tags = new Tags.Reader(header.spans(), unpacker);
        stamps = new StampColumns(tags.tags, unpacker);
        int entries = (int) unpacker.in.upTo(header.rawBytes() / Replacements.ENTRY_BYTES);
        replacements = new Replacements(new int[rowCount + 1], new Replaced[entries]);
        replaced =
                entries == 0 ? null : new ReplacedColumns(tags.tags, layout).new Reader(replacements, unpacker, names);
        texts.origins = BodyWriter.originsOf(tags.tags, stamps.stamps);
        columnsOfShape = openColumns(layout, texts);
        offsets = new int[layout.cellCount() + 1];
        texts.literals.expectEnd();
        unpacker.in.expectEnd();
    }

    Batch read() {
        int rowCount = tags.tags.size();
        for (int row = 0; row < rowCount; row += ROWS_AT_A_TIME) {
            int toRow = Math.min(rowCount, row + ROWS_AT_A_TIME);
            readShapes(row, toRow);
            tags.read(row, toRow);
            stamps.read(row, toRow);
            if (replaced != null) {
                replaced.read(row, toRow);
            }
            warmIds(row, toRow);
            readCells(row, toRow);
        }
        Batch batch = new Batch(tags.tags, stamps.stamps, layout, replacements, texts.text, offsets);
        MalformedException.unless(batch.rawBytes() == header.rawBytes(), "size does not match the header");
        MalformedException.unless(stamps.highest() == header.highestStamp(), "stamps do not match the header");
        return batch;
    }

    private void readShapes(int fromRow, int toRow) {
        for (int row = fromRow; row < toRow; row++) {
            layout.place(row, shapes.below(columnsOfShape.length));
        }
    }

    private void warmIds(int fromRow, int toRow) {
        for (int row = fromRow; row < toRow; row++) {
            if (columnsOfShape[layout.shapeOfRow[row]][0] instanceof IdColumn ids) {
                ids.warm(row);
            }
        }
    }

    private void readCells(int fromRow, int toRow) {
        int cell = layout.firstCells[fromRow];
        for (int row = fromRow; row < toRow; row++) {
            TextColumn[] columns = columnsOfShape[layout.shapeOfRow[row]];
            int idLength = readCell(columns[0], row, cell++);
            MalformedException.unless(idLength > 0 && idLength <= Key.MAX_ID_BYTES, "illegal id");
            for (int field = 1; field < columns.length; field++) {
                if (readCell(columns[field], row, cell++) == 0) {
                    Op op = layout.shapes.get(layout.shapeOfRow[row]).op();
                    MalformedException.unless(op == Op.PATCH, "only a patch can remove a field");
                }
            }
        }
    }

    /** Returns its length. */
    private int readCell(TextColumn column, int row, int cell) {
        column.append(row);
        offsets[cell + 1] = texts.end();
        return offsets[cell + 1] - offsets[cell];
    }

    /** The first shape has the rows that the others leave. */
    private static Layout readLayout(Names names, int rowCount, Unpacker unpacker) {
        List<Shape> shapes = new ArrayList<>();
        int[] rowsOfShape = new int[1 + Numbers.below(rowCount, names.in.varLong() - 1)];
        rowsOfShape[0] = rowCount;
        shapes.add(Shape.readFrom(names));
        for (int shape = 1; shape < rowsOfShape.length; shape++) {
            shapes.add(Shape.readFrom(names));
            rowsOfShape[shape] = 1 + Numbers.below(rowsOfShape[0] - 1, unpacker.in.varLong() - 1);
            rowsOfShape[0] -= rowsOfShape[shape];
        }
        return new Layout(shapes, rowsOfShape, rowCount);
    }

    private static TextColumn[][] openColumns(Layout layout, TextReader texts) {
        TextColumn[] opened = new TextColumn[layout.columns.size()];
        for (Column column : layout.columns) {
            opened[column.number] =
                    column.holdsIds ? IdColumn.open(column.size, texts) : texts.open(column.size, Content.JSON);
        }
        TextColumn[][] ofShape = new TextColumn[layout.shapes.size()][];
        for (int shape = 0; shape < ofShape.length; shape++) {
            Column[] columns = layout.columnsOfShape[shape];
            ofShape[shape] = new TextColumn[columns.length];
            Arrays.setAll(ofShape[shape], cell -> opened[columns[cell].number]);
        }
        return ofShape;
    }
}
