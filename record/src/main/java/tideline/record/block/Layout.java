package tideline.record.block;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which cells make up each column of text. A collection's ids are a column, and so is each of its fields, whatever
 * shapes it occurs in. It all follows from the rows' shapes, so none of it is stored.
 */
final class Layout {
    /** @param field null for the ids */
    private record Heading(String collection, @Nullable String field) {}

    static final class Column {
        final boolean holdsIds;
        int[] rows = {};

        /** Places among the {@link Batch}'s cells. */
        int[] cells = {};

        private int size;

        private Column(Heading heading) {
            holdsIds = heading.field() == null;
        }
    }

    /** In order of first mention among the shapes. */
    final List<Column> columns = new ArrayList<>();

    private final Map<Heading, Column> byHeading = new HashMap<>();

    /** @param rowsOfShape the rows grouped by {@code shapeIndexes} */
    Layout(List<Shape> shapes, int[] shapeIndexes, int[][] rowsOfShape) {
        Column[][] columnsOfShape = new Column[shapes.size()][];
        for (int shape = 0; shape < shapes.size(); shape++) {
            columnsOfShape[shape] = columnsOf(shapes.get(shape));
            for (Column column : columnsOfShape[shape]) {
                column.size += rowsOfShape[shape].length;
            }
        }
        for (Column column : columns) {
            column.rows = new int[column.size];
            column.cells = new int[column.size];
            column.size = 0;
        }
        for (int row = 0, cell = 0; row < shapeIndexes.length; row++) {
            for (Column column : columnsOfShape[shapeIndexes[row]]) {
                column.rows[column.size] = row;
                column.cells[column.size++] = cell++;
            }
        }
    }

    private Column[] columnsOf(Shape shape) {
        Column[] found = new Column[1 + shape.names().size()];
        for (int cell = 0; cell < found.length; cell++) {
            Heading heading = new Heading(
                    shape.collection(), cell == 0 ? null : shape.names().get(cell - 1));
            found[cell] = byHeading.computeIfAbsent(heading, _ -> {
                columns.add(new Column(heading));
                return columns.getLast();
            });
        }
        return found;
    }
}
