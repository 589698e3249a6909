package tideline.record.block;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tideline.clock.MalformedException;
import tideline.record.Field;
import tideline.record.Replaced;
import tideline.record.Write;

/** Gathers the writes of one block. */
final class BatchBuilder {
    private static final byte[] REMOVAL = {};

    private final long[] clocks;
    private final long[] ticks;
    private final long[] stamps;
    private final int[] shapeIndexes;
    private final List<List<Replaced>> replaced;
    private final Texts cells;
    private final List<Shape> shapes = new ArrayList<>();
    private final Map<Shape, Integer> indexOfShape = new HashMap<>();

    BatchBuilder(int capacity) {
        clocks = new long[capacity];
        ticks = new long[capacity];
        stamps = new long[capacity];
        shapeIndexes = new int[capacity];
        replaced = new ArrayList<>(capacity);
        cells = new Texts(5 * capacity, 48 * capacity);
    }

    void add(Write write) {
        int last = size() == 0 ? -1 : shapeIndexes[size() - 1];
        int shape = last >= 0 && shapes.get(last).describes(write) ? last : indexOf(Shape.of(write));
        addRow(write.tag().clock(), write.tag().tick(), write.stamp(), shape, write.replaces());
        byte[] id = Shape.utf8(write.key().id());
        cells.add(id, 0, id.length);
        for (Field field : write.fields()) {
            byte[] json = field.json();
            MalformedException.unless(json == null || json.length > 0, "empty value");
            cells.add(json == null ? REMOVAL : json, 0, json == null ? 0 : json.length);
        }
    }

    int size() {
        return replaced.size();
    }

    int textBytes() {
        return cells.usedBytes();
    }

    Batch build() {
        return new Batch(clocks, ticks, stamps, shapes, shapeIndexes, replaced, cells);
    }

    private void addRow(long clock, long tick, long stamp, int shape, List<Replaced> replaces) {
        int row = size();
        clocks[row] = clock;
        ticks[row] = tick;
        stamps[row] = stamp;
        shapeIndexes[row] = shape;
        replaced.add(replaces);
    }

    private int indexOf(Shape shape) {
        return indexOfShape.computeIfAbsent(shape, _ -> {
            shapes.add(shape);
            return shapes.size() - 1;
        });
    }
}
