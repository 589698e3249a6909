package tideline.record.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import tideline.clock.MalformedException;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;

/**
 * The writes of one block, decoded into a few flat arrays, so that a bulk reader allocates nothing for each.
 *
 * <p>Immutable. A <i>row</i> is a write's place in log order, and rows may be read in any order. Ids and values are
 * slices of {@link #text}.
 */
public final class Batch {
    /** Roughly what each part takes in memory, for {@link Block#rawBytes}. Part of the format. */
    static final int ROW_BYTES = 44;

    static final int FIELD_BYTES = 8;
    static final int REPLACED_BYTES = 56;

    private final int size;
    private final long[] clocks;
    private final long[] ticks;
    private final long[] stamps;
    private final List<Shape> shapes;
    private final int[] shapeIndexes;
    private final List<List<Replaced>> replaced;

    /** A row has a cell for its id and then one for each value. */
    private final Texts cells;

    private final int[] firstCells;

    Batch(
            long[] clocks,
            long[] ticks,
            long[] stamps,
            List<Shape> shapes,
            int[] shapeIndexes,
            List<List<Replaced>> replaced,
            Texts cells) {
        this.size = replaced.size();
        this.clocks = clocks;
        this.ticks = ticks;
        this.stamps = stamps;
        this.shapes = shapes;
        this.shapeIndexes = shapeIndexes;
        this.replaced = replaced;
        this.cells = cells;
        this.firstCells = new int[size];
        for (int row = 1; row < size; row++) {
            firstCells[row] = firstCells[row - 1] + 1 + shape(row - 1).names().size();
        }
    }

    public int size() {
        return size;
    }

    public long clock(int row) {
        return clocks[row];
    }

    public long tick(int row) {
        return ticks[row];
    }

    public long stamp(int row) {
        return stamps[row];
    }

    public List<Shape> shapes() {
        return shapes;
    }

    /** The place of the row's shape in {@link #shapes}. */
    public int shapeIndex(int row) {
        return shapeIndexes[row];
    }

    public Shape shape(int row) {
        return shapes.get(shapeIndexes[row]);
    }

    /** The UTF-8 of every id and value. Not a copy. */
    public byte[] text() {
        return cells.bytes();
    }

    public int idOffset(int row) {
        return cells.offset(firstCells[row]);
    }

    public int idLength(int row) {
        return cells.length(firstCells[row]);
    }

    /** Fields count from 0, in the order of the shape's names. */
    public int valueOffset(int row, int field) {
        return cells.offset(firstCells[row] + 1 + field);
    }

    /** 0 where a patch removes the field, since no JSON is empty. */
    public int valueLength(int row, int field) {
        return cells.length(firstCells[row] + 1 + field);
    }

    public List<Replaced> replaced(int row) {
        return replaced.get(row);
    }

    public Write write(int row) {
        Shape shape = shape(row);
        Field[] fields = new Field[shape.names().size()];
        for (int i = 0; i < fields.length; i++) {
            int from = valueOffset(row, i);
            int to = from + valueLength(row, i);
            fields[i] = new Field(shape.names().get(i), from == to ? null : Arrays.copyOfRange(text(), from, to));
        }
        Key key = new Key(shape.collection(), new String(text(), idOffset(row), idLength(row), UTF_8));
        Tag tag = new Tag(clocks[row], ticks[row]);
        return new Write(tag, stamps[row], shape.op(), shape.merge(), key, List.of(fields), replaced(row));
    }

    long highestStamp() {
        return Arrays.stream(stamps, 0, size).max().orElse(0);
    }

    long rawBytes() {
        long[] ofShape = shapes.stream().mapToLong(Shape::rawBytes).toArray();
        long total = 0;
        for (int row = 0; row < size; row++) {
            total += ofShape[shapeIndexes[row]] + rawBytesOf(replaced(row));
        }
        for (int cell = 0; cell < cells.size(); cell++) {
            total += cells.length(cell);
        }
        return total;
    }

    static long rawBytesOf(List<Replaced> replaced) {
        long total = 0;
        for (int i = 0; i < replaced.size(); i++) {
            total += REPLACED_BYTES + rawBytesOfNames(replaced.get(i).fields());
        }
        return total;
    }

    static long rawBytesOfNames(List<String> names) {
        long total = 0;
        for (int i = 0; i < names.size(); i++) {
            total += FIELD_BYTES + names.get(i).length();
        }
        return total;
    }

    /** Throws {@link MalformedException} unless a client could have made every one of these writes. */
    void check() {
        shapes.forEach(Shape::check);
        for (int row = 0; row < size; row++) {
            MalformedException.unless(Stamps.isLegal(stamps[row]), "illegal stamp");
            int idLength = idLength(row);
            MalformedException.unless(idLength > 0 && idLength <= Key.MAX_ID_BYTES, "id is empty or too long");
            MalformedException.unless(Syntax.isUtf8(text(), idOffset(row), idLength), "id is not UTF-8");
            Shape shape = shape(row);
            for (int field = 0; field < shape.names().size(); field++) {
                int length = valueLength(row, field);
                MalformedException.unless(
                        length == 0 ? shape.op() == Op.PATCH : Syntax.isJson(text(), valueOffset(row, field), length),
                        "value is not one line of JSON");
            }
        }
    }
}
