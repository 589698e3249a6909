package tideline.record.block;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;

/**
 * The rows' shapes, and what follows from them: where each row's cells are, and which column each belongs to. A
 * collection's ids are a column, and so is each of its fields, whatever shapes it occurs in. All the authors are one column.
 */
final class BlockLayout {
    /** @param field null for the ids */
    private record Heading(String collection, @Nullable String field) {}

    private static final Heading AUTHORS = new Heading("", "");

    static final class Column {
        final int number;

        final boolean holdsIds;
        final boolean holdsAuthors;
        int size;

        private Column(int number, Heading heading) {
            this.number = number;

            this.holdsIds = heading.field() == null;
            this.holdsAuthors = heading.equals(AUTHORS);
        }
    }

    final List<WriteShape> shapes;
    final int[] shapeOfRow;

    /** How many rows each shape has. */
    final int[] rowsOfShape;

    final long[] rawBytesOfShape;

    /** For each row, and for the one after the last, where its cells begin. */
    final int[] firstCells;

    /** In order of first mention among the shapes. */
    final List<Column> columns = new ArrayList<>();

    final Column[][] columnsOfShape;

    BlockLayout(List<WriteShape> shapes, int[] shapeOfRow) {
        this.shapes = List.copyOf(shapes);
        this.shapeOfRow = shapeOfRow;
        this.rowsOfShape = new int[shapes.size()];
        this.rawBytesOfShape = new long[shapes.size()];
        this.firstCells = new int[shapeOfRow.length + 1];
        this.columnsOfShape = new Column[shapes.size()][];
        Map<Heading, Column> byHeading = new HashMap<>();
        for (int shape = 0; shape < shapes.size(); shape++) {
            columnsOfShape[shape] = columnsOf(shapes.get(shape), byHeading);
            rawBytesOfShape[shape] = shapes.get(shape).rawBytes();
        }
        placeRows();
        for (int shape = 0; shape < shapes.size(); shape++) {
            MalformedException.unless(rowsOfShape[shape] > 0, "a shape is not used");
            for (Column column : columnsOfShape[shape]) {
                column.size += rowsOfShape[shape];
            }
        }
    }

    /** What the shapes add to {@link Block#rawBytes}. Unless that is within bounds, the cells may have overflowed. */
    long rawBytes() {
        long total = 0;
        for (int shape = 0; shape < rowsOfShape.length; shape++) {
            total += rowsOfShape[shape] * rawBytesOfShape[shape];
        }
        return total;
    }

    private void placeRows() {
        for (int row = 0, cell = 0; row < shapeOfRow.length; row++) {
            rowsOfShape[shapeOfRow[row]]++;
            cell += columnsOfShape[shapeOfRow[row]].length;
            firstCells[row + 1] = cell;
        }
    }

    private Column[] columnsOf(WriteShape shape, Map<Heading, Column> byHeading) {
        int fields = shape.names().size();
        Column[] found = new Column[1 + fields + (shape.hasAuthor() ? 1 : 0)];
        for (int cell = 0; cell < found.length; cell++) {
            Heading heading = cell > fields
                    ? AUTHORS
                    : new Heading(
                            shape.collection(), cell == 0 ? null : shape.names().get(cell - 1));
            found[cell] = byHeading.computeIfAbsent(heading, _ -> {
                columns.add(new Column(columns.size(), heading));
                return columns.getLast();
            });
        }
        return found;
    }
}
