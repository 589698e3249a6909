package tideline.record.block;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.clock.MalformedException;

/**
 * The rows' shapes, and what follows from them: where each row's cells are, and which column each belongs to. A
 * collection's ids are a column, and so is each of its fields, whatever shapes it occurs in.
 */
final class Layout {
    /** @param field null for the ids */
    private record Heading(String collection, @Nullable String field) {}

    static final class Column {
        final int number;
        final boolean holdsIds;
        int size;

        private Column(int number, boolean holdsIds) {
            this.number = number;
            this.holdsIds = holdsIds;
        }
    }

    final List<Shape> shapes;
    final int[] shapeOfRow;

    /** How many rows each shape has. */
    final int[] rowsOfShape;

    final long[] rawBytesOfShape;

    /** For each row, and for the one after the last, where its cells begin. */
    final int[] firstCells;

    /** In order of first mention among the shapes. */
    final List<Column> columns = new ArrayList<>();

    final Column[][] columnsOfShape;

    /** How many rows of each shape are still to be placed. */
    private final int[] unplaced;

    /** The rows must then be given to {@link #place} in order. */
    Layout(List<Shape> shapes, int[] rowsOfShape, int rowCount) {
        this.shapes = List.copyOf(shapes);
        this.rowsOfShape = rowsOfShape;
        this.unplaced = rowsOfShape.clone();
        this.shapeOfRow = new int[rowCount];
        this.firstCells = new int[rowCount + 1];
        this.rawBytesOfShape = new long[shapes.size()];
        this.columnsOfShape = new Column[shapes.size()][];
        Map<Heading, Column> byHeading = new HashMap<>();
        for (int shape = 0; shape < shapes.size(); shape++) {
            rawBytesOfShape[shape] = shapes.get(shape).rawBytes();
            columnsOfShape[shape] = columnsOf(shapes.get(shape), byHeading);
            for (Column column : columnsOfShape[shape]) {
                column.size += rowsOfShape[shape];
            }
        }
    }

    static Layout of(List<Shape> shapes, int[] shapeOfRow, int rowCount) {
        int[] rowsOfShape = new int[shapes.size()];
        for (int row = 0; row < rowCount; row++) {
            rowsOfShape[shapeOfRow[row]]++;
        }
        Layout layout = new Layout(shapes, rowsOfShape, rowCount);
        for (int row = 0; row < rowCount; row++) {
            layout.place(row, shapeOfRow[row]);
        }
        return layout;
    }

    void place(int row, int shape) {
        MalformedException.unless(unplaced[shape]-- > 0, "a shape has too many rows");
        shapeOfRow[row] = shape;
        firstCells[row + 1] = firstCells[row] + columnsOfShape[shape].length;
    }

    int cellCount() {
        return columns.stream().mapToInt(column -> column.size).sum();
    }

    /** What the shapes add to {@link Block#rawBytes}. Unless that is within bounds, the cells may have overflowed. */
    long rawBytes() {
        long total = 0;
        for (int shape = 0; shape < rowsOfShape.length; shape++) {
            total += rowsOfShape[shape] * rawBytesOfShape[shape];
        }
        return total;
    }

    private Column[] columnsOf(Shape shape, Map<Heading, Column> byHeading) {
        Column[] found = new Column[1 + shape.names().size()];
        for (int cell = 0; cell < found.length; cell++) {
            String field = cell == 0 ? null : shape.names().get(cell - 1);
            found[cell] = byHeading.computeIfAbsent(new Heading(shape.collection(), field), _ -> {
                columns.add(new Column(columns.size(), field == null));
                return columns.getLast();
            });
        }
        return found;
    }
}
