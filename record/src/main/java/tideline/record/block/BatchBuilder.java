package tideline.record.block;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import tideline.clock.Clock;
import tideline.clock.MalformedException;
import tideline.record.Field;
import tideline.record.Replaced;
import tideline.record.Write;

/** Gathers the writes of one block, from objects or from the rows of other blocks, and says when it is full. */
final class BatchBuilder {
    /** Text may not compress at all, and a link can send nothing else, heartbeats included, until a block is through. */
    private static final int FULL_TEXT_BYTES = 3 << 20;

    /** A third of the most that a reader takes, since a character of a name may take three bytes. */
    private static final int FULL_RAW_BYTES = Block.MAX_BYTES / 3;

    /** How many shapes a write is compared with before one is made for it to look up. */
    private static final int SHAPES_TO_TRY = 6;

    private static final byte[] REMOVAL = {};

    private final Tags.Builder tags;
    private final long[] stamps;
    private final int[] shapeIndexes;
    private final int[] firstReplaced;
    private final List<Replaced> replaced = new ArrayList<>();
    private final List<Shape> shapes = new ArrayList<>();
    private final Map<Shape, Integer> indexOfShape = new HashMap<>();
    private final Longs cells;
    private byte[] text;
    private int size;
    private int textBytes;
    private long rawBytes;
    private long listedNames;

    /** The batch whose rows are being added, and where each of its shapes is here, plus one. */
    private @Nullable Batch source;

    private int[] shapeNumbers = {};

    /** @param writesLeft at least as many as will be added */
    BatchBuilder(long writesLeft) {
        int capacity = (int) Math.min(writesLeft, Block.MAX_WRITES);
        tags = new Tags.Builder(capacity);
        stamps = new long[capacity];
        shapeIndexes = new int[capacity];
        firstReplaced = new int[capacity + 1];
        cells = new Longs(5 * capacity);
        text = new byte[48 * capacity + Slices.SLACK];
    }

    /** False if there is no room. There always is for a first write. */
    boolean offer(Write write) {
        if (!makeRoom(rawBytesOf(write))) {
            return false;
        }
        addRow(write.tag().clock(), write.tag().tick(), write.stamp(), shapeOf(write), write.replaces());
        addCell(Names.utf8(write.key().id()));
        for (Field field : write.fields()) {
            byte[] json = field.json();
            MalformedException.unless(json == null || json.length > 0, "empty value");
            addCell(json == null ? REMOVAL : json);
        }
        return true;
    }

    @SuppressWarnings("ReferenceEquality")
    boolean offer(Batch batch, int row) {
        if (!makeRoom(batch.rawBytes(row))) {
            return false;
        }
        if (batch != source) {
            source = batch;
            shapeNumbers = new int[batch.shapes().size()];
        }
        int shape = batch.shapeIndex(row);
        if (shapeNumbers[shape] == 0) {
            shapeNumbers[shape] = indexOf(batch.shape(row)) + 1;
        }
        addRow(batch.clock(row), batch.tick(row), batch.stamp(row), shapeNumbers[shape] - 1, batch.replaced(row));
        for (int cell = batch.firstCells[row]; cell < batch.firstCells[row + 1]; cell++) {
            long slice = batch.cells[cell];
            int at = claimCell(Slices.length(slice));
            Slices.copy(batch.text(), slice, text, at);
        }
        return true;
    }

    Batch build(LongFunction<Clock> openingOf) {
        return new Batch(
                tags.build(openingOf),
                stamps,
                shapes,
                Arrays.copyOf(shapeIndexes, size),
                new Replacements(firstReplaced, replaced.toArray(Replaced[]::new)),
                text,
                cells.toArray());
    }

    private boolean makeRoom(long moreRawBytes) {
        boolean fits = size < stamps.length
                && textBytes < FULL_TEXT_BYTES
                && rawBytes + moreRawBytes <= FULL_RAW_BYTES
                && listedNames + moreRawBytes / Batch.FIELD_BYTES <= Names.MAX_LISTED;
        rawBytes += moreRawBytes;
        return fits || size == 0;
    }

    /** As {@link Batch#rawBytes(int)}, but with the id counted in characters, which is near enough. */
    private static long rawBytesOf(Write write) {
        long total = (long) Batch.ROW_BYTES
                + write.key().collection().length()
                + write.key().id().length();
        for (Field field : write.fields()) {
            total +=
                    Batch.FIELD_BYTES + field.name().length() + (field.json() instanceof byte[] json ? json.length : 0);
        }
        for (Replaced entry : write.replaces()) {
            total += Replacements.rawBytes(entry);
        }
        return total;
    }

    private void addRow(long clock, long tick, long stamp, int shape, List<Replaced> replaces) {
        tags.add(clock, tick);
        stamps[size] = stamp;
        shapeIndexes[size] = shape;
        for (int i = 0; i < replaces.size(); i++) {
            Replaced entry = replaces.get(i);
            replaced.add(entry);
            listedNames += entry.fields().size();
        }
        firstReplaced[++size] = replaced.size();
    }

    private void addCell(byte[] bytes) {
        int at = claimCell(bytes.length);
        System.arraycopy(bytes, 0, text, at, bytes.length);
    }

    private int claimCell(int length) {
        if (text.length - Slices.SLACK - textBytes < length) {
            text = Arrays.copyOf(text, Math.max(2 * text.length, textBytes + length + Slices.SLACK));
        }
        cells.add(Slices.of(textBytes, length));
        textBytes += length;
        return textBytes - length;
    }

    private int shapeOf(Write write) {
        for (int shape = 0; shape < Math.min(shapes.size(), SHAPES_TO_TRY); shape++) {
            if (shapes.get(shape).describes(write)) {
                return shape;
            }
        }
        return indexOf(Shape.of(write));
    }

    private int indexOf(Shape shape) {
        return indexOfShape.computeIfAbsent(shape, _ -> {
            shapes.add(shape);
            listedNames += shape.names().size();
            return shapes.size() - 1;
        });
    }
}
