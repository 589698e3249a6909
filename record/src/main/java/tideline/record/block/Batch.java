package tideline.record.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tideline.clock.ByteReader;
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

    private final byte[] text;

    /** {@link Slice}s of the text: for each row its id, and then its values. */
    private final long[] cells;

    private final int[] firstCells;

    Batch(
            long[] clocks,
            long[] ticks,
            long[] stamps,
            List<Shape> shapes,
            int[] shapeIndexes,
            List<List<Replaced>> replaced,
            byte[] text,
            long[] cells) {
        this.size = replaced.size();
        this.clocks = clocks;
        this.ticks = ticks;
        this.stamps = stamps;
        this.shapes = shapes;
        this.shapeIndexes = shapeIndexes;
        this.replaced = replaced;
        this.text = text;
        this.cells = cells;
        this.firstCells = new int[size + 1];
        int[] widths = new int[shapes.size()];
        Arrays.setAll(widths, shape -> 1 + shapes.get(shape).names().size());
        for (int row = 0; row < size; row++) {
            firstCells[row + 1] = firstCells[row] + widths[shapeIndexes[row]];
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
        return text;
    }

    public int idOffset(int row) {
        return Slice.offset(cells[firstCells[row]]);
    }

    public int idLength(int row) {
        return Slice.length(cells[firstCells[row]]);
    }

    /** Fields count from 0, in the order of the shape's names. */
    public int valueOffset(int row, int field) {
        return Slice.offset(cells[firstCells[row] + 1 + field]);
    }

    /** 0 where a patch removes the field, since no JSON is empty. */
    public int valueLength(int row, int field) {
        return Slice.length(cells[firstCells[row] + 1 + field]);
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

    long[] cells() {
        return cells;
    }

    /** Also takes the row after the last. */
    int firstCell(int row) {
        return firstCells[row];
    }

    List<Tag> tags() {
        List<Tag> tags = new ArrayList<>(size);
        for (int row = 0; row < size; row++) {
            tags.add(new Tag(clocks[row], ticks[row]));
        }
        return tags;
    }

    long highestStamp() {
        long highest = 0;
        for (int row = 0; row < size; row++) {
            highest = Math.max(highest, stamps[row]);
        }
        return highest;
    }

    /** Stops counting once past {@link Block#MAX_BYTES}, since long lists of names can be shared many times over. */
    long rawBytes() {
        long[] ofShape = new long[shapes.size()];
        Arrays.setAll(ofShape, shape -> shapes.get(shape).rawBytes());
        long total = Slice.totalLength(cells);
        for (int row = 0; row < size && total <= Block.MAX_BYTES; row++) {
            total += ofShape[shapeIndexes[row]] + rawBytesOf(replaced(row));
        }
        return total;
    }

    static long rawBytesOf(List<Replaced> replaced) {
        long total = 0;
        for (int i = 0; i < replaced.size() && total <= Block.MAX_BYTES; i++) {
            total += REPLACED_BYTES + Names.rawBytes(replaced.get(i).fields());
        }
        return total;
    }

    /** Throws {@link MalformedException} unless every row, given a legal shape, is one that a replica could have made. */
    void check() {
        for (int row = 0; row < size; row++) {
            MalformedException.unless(Stamps.isLegal(stamps[row]), "illegal stamp");
            int idLength = idLength(row);
            MalformedException.unless(idLength > 0 && idLength <= Key.MAX_ID_BYTES, "id is empty or too long");
            MalformedException.unless(Syntax.isUtf8(text, idOffset(row), idLength), "id is not UTF-8");
            for (int cell = firstCells[row] + 1; cell < firstCells[row + 1]; cell++) {
                int length = Slice.length(cells[cell]);
                MalformedException.unless(
                        length == 0
                                ? shape(row).op() == Op.PATCH
                                : Syntax.isJson(text, Slice.offset(cells[cell]), length),
                        "value is not one line of JSON");
            }
            List<Replaced> entries = replaced(row);
            for (int i = 0; i < entries.size(); i++) {
                long tick = entries.get(i).tag().tick();
                MalformedException.unless(tick > 0 && tick <= ByteReader.MAX_TICK, "replaces an illegal tick");
            }
        }
    }
}
