package tideline.record.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Replaced;
import tideline.record.Write;

/**
 * The writes of one block, decoded into a few flat arrays, so that a bulk reader allocates nothing for each.
 *
 * <p>Immutable. A <i>row</i> is a write's place in log order, and rows may be read in any order. Its <i>cells</i> are
 * its id, its values and its author if it has one, and all cells lie end to end in {@link #text}.
 */
public final class DecodedBlock {
    /** Roughly what each part takes in memory, for {@link Block#rawBytes}. Part of the format. */
    static final int ROW_BYTES = 44;

    static final int FIELD_BYTES = 8;

    final RowTags tags;
    final long[] stamps;
    final BlockLayout layout;
    final ReplacedLists replacements;

    /** For each cell, and for the one after the last, where its text begins. */
    final int[] offsets;

    private final byte[] text;
    private final int[] firstCells;

    DecodedBlock(
            RowTags tags, long[] stamps, BlockLayout layout, ReplacedLists replacements, byte[] text, int[] offsets) {
        this.tags = tags;
        this.stamps = stamps;
        this.layout = layout;
        this.replacements = replacements;
        this.text = text;
        this.offsets = offsets;
        this.firstCells = layout.firstCells;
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

    public List<WriteShape> shapes() {
        return layout.shapes;
    }

    /** The place of the row's shape in {@link #shapes}. */
    public int shapeIndex(int row) {
        return layout.shapeOfRow[row];
    }

    public WriteShape shape(int row) {
        return shapes().get(shapeIndex(row));
    }

    /** The UTF-8 of every id and value. Not a copy. */
    public byte[] text() {
        return text;
    }

    public int idOffset(int row) {
        return offsets[firstCells[row]];
    }

    public int idLength(int row) {
        return lengthOf(firstCells[row]);
    }

    /** Fields count from 0, in the order of the shape's names. The one after the last is where the values end. */
    public int valueOffset(int row, int field) {
        return offsets[firstCells[row] + 1 + field];
    }

    /** 0 where a patch removes the field, since no JSON is empty. */
    public int valueLength(int row, int field) {
        return lengthOf(firstCells[row] + 1 + field);
    }

    /** Of all the row's cells. */
    public int textBytes(int row) {
        return offsets[firstCells[row + 1]] - idOffset(row);
    }

    public int authorOffset(int row) {
        return offsets[firstCells[row + 1] - 1];
    }

    /** Only for a row whose shape {@linkplain WriteShape#hasAuthor has one}. */
    public int authorLength(int row) {
        return lengthOf(firstCells[row + 1] - 1);
    }

    public List<Replaced> replaced(int row) {
        return replacements.of(row);
    }

    /** Of every row. */
    public List<Replaced> allReplaced() {
        return Arrays.asList(replacements.entries());
    }

    public Write write(int row) {
        WriteShape shape = shape(row);
        Field[] fields = new Field[shape.names().size()];
        for (int i = 0; i < fields.length; i++) {
            int from = valueOffset(row, i);
            int to = from + valueLength(row, i);
            fields[i] = new Field(shape.names().get(i), from == to ? null : Arrays.copyOfRange(text(), from, to));
        }
        Key key = new Key(shape.collection(), new String(text(), idOffset(row), idLength(row), UTF_8));
        Tag tag = new Tag(clock(row), tick(row));
        String author = shape.hasAuthor() ? new String(text(), authorOffset(row), authorLength(row), UTF_8) : null;
        return new Write(
                tag,
                stamps[row],
                shape.op(),
                shape.merge(),
                key,
                List.of(fields),
                replaced(row),
                shape.isSparing(),
                author);
    }

    long highestStamp() {
        long highest = 0;
        for (int row = 0; row < size(); row++) {
            highest = Math.max(highest, stamps[row]);
        }
        return highest;
    }

    ClockMap lastUserChanges() {
        if (shapes().stream().noneMatch(shape -> shape.collection().equals(Key.USERS))) {
            return ClockMap.EMPTY;
        }
        return ClockMap.of(IntStream.range(0, size())
                .filter(row -> shape(row).collection().equals(Key.USERS))
                .mapToObj(row -> new Tag(clock(row), tick(row)))
                .toList());
    }

    int textBytes() {
        return offsets[firstCells[size()]];
    }

    long rawBytes() {
        return textBytes() + layout.rawBytes() + replacements.rawBytes();
    }

    long rawBytes(int row) {
        long total = layout.rawBytesOfShape[shapeIndex(row)] + textBytes(row);
        for (int i = replacements.firsts()[row]; i < replacements.firsts()[row + 1]; i++) {
            total += ReplacedLists.rawBytes(replacements.entries()[i]);
        }
        return total;
    }

    int lengthOf(int cell) {
        return offsets[cell + 1] - offsets[cell];
    }
}
