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

    /** These two leave the last write more room than any client can use. */
    private static final int FULL_RAW_BYTES = 12 << 20;

    private static final int FULL_NAMES = Names.MAX_LISTED / 4;

    /** How many shapes a write is compared with before one is made for it to look up. */
    private static final int SHAPES_TO_TRY = 6;

    private static final byte[] REMOVAL = {};

private final Tags.Builder tags;
    private final long[] stamps;
    private final int[] shapeIndexes;
    private final int[] firstReplaced;
private final List<Replaced> replaced = new ArrayList<>();
    private final List<Shape> shapes = new ArrayList<>();
    private final Longs rawBytesOfShape = new Longs(4);
    private final Map<Shape, Integer> indexOfShape = new HashMap<>();
    private final Longs cells;
    private byte[] text;
private int size;
private int textBytes;
    private long rawBytesBesideText;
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
        text = new byte[48 * capacity + Slice.SLACK];
    }

    void add(Write write) {
        addRow(write.tag().clock(), write.tag().tick(), write.stamp(), shapeOf(write), write.replaces());
        addCell(Names.utf8(write.key().id()));
        for (Field field : write.fields()) {
            byte[] json = field.json();
            MalformedException.unless(json == null || json.length > 0, "empty value");
            addCell(json == null ? REMOVAL : json);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    void add(Batch batch, int row) {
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
            int at = claimCell(Slice.length(slice));
            Slice.copy(batch.text(), slice, text, at);
        }
    }

    boolean isFull() {
        return size == stamps.length
                || textBytes >= FULL_TEXT_BYTES
                || textBytes + rawBytesBesideText >= FULL_RAW_BYTES
                || listedNames >= FULL_NAMES;
    }

    Batch build(LongFunction<Clock> openingOf) {
        MalformedException.unless(listedNames <= Names.MAX_LISTED, "a write names too many fields");
        return new Batch(tags.build(openingOf), stamps, shapes, Arrays.copyOf(shapeIndexes, size), new Replacements(firstReplaced, replaced.toArray(Replaced[]::new)), text, cells.toArray());
    }

    private void addRow(long clock, long tick, long stamp, int shape, List<Replaced> replaces) {
        tags.add(clock, tick);
        stamps[size] = stamp;
        shapeIndexes[size] = shape;
        rawBytesBesideText += rawBytesOfShape.get(shape);
        for (int i = 0; i < replaces.size(); i++) {
            Replaced entry = replaces.get(i);
            replaced.add(entry);
            rawBytesBesideText += Replacements.rawBytes(entry);
            listedNames += entry.fields().size();
        }
        firstReplaced[++size] = replaced.size();
    }

    private void addCell(byte[] bytes) {
        int at = claimCell(bytes.length);
        System.arraycopy(bytes, 0, text, at, bytes.length);
    }

    private int claimCell(int length) {
        if (text.length - Slice.SLACK - textBytes < length) {
            text = Arrays.copyOf(text, Math.max(2 * text.length, textBytes + length + Slice.SLACK));
        }
        cells.add(Slice.of(textBytes, length));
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
            rawBytesOfShape.add(shape.rawBytes());
            listedNames += shape.names().size();
            return shapes.size() - 1;
        });
    }
}
