package tideline.record.block;

import static java.nio.charset.StandardCharsets.UTF_8;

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

    final Tags tags;
    final long[] stamps;
    final int[] shapeIndexes;
    final Replacements replacements;

    /** {@link Slices} of the text: for each row its id, and then its values. */
    final long[] cells;

    /** For each row, and for the one after the last, where its cells begin. */
    final int[] firstCells;

    private final List<Shape> shapes;
    private final long[] rawBytesOfShape;
    private final byte[] text;

    Batch(
            Tags tags,
            long[] stamps,
            List<Shape> shapes,
            int[] shapeIndexes,
            Replacements replacements,
            byte[] text,
            long[] cells) {
        this.tags = tags;
        this.stamps = stamps;
        this.shapes = shapes;
        this.shapeIndexes = shapeIndexes;
        this.replacements = replacements;
        this.rawBytesOfShape = new long[shapes.size()];
        Arrays.setAll(rawBytesOfShape, shape -> shapes.get(shape).rawBytes());
        this.text = text;
        this.cells = cells;
        this.firstCells = new int[size() + 1];
        int[] widths = new int[shapes.size()];
        Arrays.setAll(widths, shape -> 1 + shapes.get(shape).names().size());
        for (int row = 0; row < size(); row++) {
            firstCells[row + 1] = firstCells[row] + widths[shapeIndexes[row]];
        }
    }

    public int size() {
        return tags.size();
    }

    public long clock(int row) {
        return tags.clock(row);
    }

    public long tick(int row) {
        return tags.tick(row);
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
        return Slices.offset(cells[firstCells[row]]);
    }

    public int idLength(int row) {
        return Slices.length(cells[firstCells[row]]);
    }

    /** Fields count from 0, in the order of the shape's names. */
    public int valueOffset(int row, int field) {
        return Slices.offset(cells[firstCells[row] + 1 + field]);
    }

    /** 0 where a patch removes the field, since no JSON is empty. */
    public int valueLength(int row, int field) {
        return Slices.length(cells[firstCells[row] + 1 + field]);
    }

    public List<Replaced> replaced(int row) {
        return replacements.of(row);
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
        Tag tag = new Tag(clock(row), tick(row));
        return new Write(tag, stamps[row], shape.op(), shape.merge(), key, List.of(fields), replaced(row));
    }

    long highestStamp() {
        long highest = 0;
        for (int row = 0; row < size(); row++) {
            highest = Math.max(highest, stamps[row]);
        }
        return highest;
    }

    long rawBytes() {
        long total = Slices.totalLength(cells) + replacements.rawBytes();
        for (int shape : shapeIndexes) {
            total += rawBytesOfShape[shape];
        }
        return total;
    }

    long rawBytes(int row) {
        long total = rawBytesOfShape[shapeIndexes[row]];
        for (int cell = firstCells[row]; cell < firstCells[row + 1]; cell++) {
            total += Slices.length(cells[cell]);
        }
        for (int i = replacements.firsts()[row]; i < replacements.firsts()[row + 1]; i++) {
            total += Replacements.rawBytes(replacements.entries()[i]);
        }
        return total;
    }

    /** Throws {@link MalformedException} unless, given legal shapes, a replica could have made every one of these. */
    void check() {
        for (int row = 0; row < size(); row++) {
            MalformedException.unless(Stamps.isLegal(stamps[row]), "illegal stamp");
            MalformedException.unless(isId(cells[firstCells[row]]), "illegal id");
            for (int cell = firstCells[row] + 1; cell < firstCells[row + 1]; cell++) {
                boolean removal = Slices.length(cells[cell]) == 0;
                MalformedException.unless(
                        removal ? shape(row).op() == Op.PATCH : isValue(cells[cell]), "illegal value");
            }
        }
        for (Replaced entry : replacements.entries()) {
            long tick = entry.tag().tick();
            MalformedException.unless(tick > 0 && tick <= ByteReader.MAX_TICK, "replaces an illegal tick");
        }
    }

    private boolean isId(long id) {
        return Slices.length(id) > 0
                && Slices.length(id) <= Key.MAX_ID_BYTES
                && (Slices.isAscii(text, id) || Syntax.isUtf8(text, Slices.offset(id), Slices.length(id)));
    }

    private boolean isValue(long value) {
        int start = Slices.offset(value);
        boolean plainNumber = text[start] != '0' && Digits.end(text, start, Slices.end(value)) == Slices.end(value);
        return plainNumber || Syntax.isJson(text, start, Slices.length(value));
    }
}
