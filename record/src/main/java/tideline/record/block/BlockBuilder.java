package tideline.record.block;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.Stamps;
import tideline.clock.TickRanges;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.UserName;
import tideline.record.Write;
import tideline.record.column.TextSlices;
import tideline.record.column.ValueSyntax;

/** Gathers the writes of one block, from objects or from the rows of other blocks, and says when it is full. */
final class BlockBuilder {
    /** Beyond this a block saves few bytes, and packing it takes a lot of memory. */
    private static final int FULL_TEXT_BYTES = 6 << 20;

    /** A third of the most that a reader takes, since a character of a name may take three bytes. */
    static final int FULL_RAW_BYTES = Block.MAX_BYTES / 3;

    /** A reader takes some 200 bytes for each distinct name, so a block of half a million would take 100 MB. */
    private static final int FULL_DISTINCT_NAMES = 1 << 15;

    /** How many shapes a write is compared with before one is made for it to look up. */
    private static final int SHAPES_TO_TRY = 6;

    private static final byte[] TOMBSTONE = {};

    /** Takes the rows' tags, in order. */
    interface Tags {
        void add(long clock, long tick);

        RowTags build(LongFunction<Clock> openingOf);
    }

    private final Tags tags;
    private final long[] stamps;
    private final int[] shapeIndexes;
    private final int[] firstReplaced;
    private final List<Replaced> replaced = new ArrayList<>();
    private final List<WriteShape> shapes = new ArrayList<>();
    private final Map<WriteShape, Integer> indexOfShape = new HashMap<>();
    private final Set<String> distinctNames = new HashSet<>();
    private int[] offsets;
    private byte[] text;
    private int size;
    private int cellCount;
    private int textBytes;
    private long rawBytes;
    private long listedNames;

    /** The batch whose rows are being added, and where each of its shapes is here, plus one. */
    private @Nullable DecodedBlock source;

    private int[] shapeNumbers = {};

    /** @param writesLeft the most that it will take */
    BlockBuilder(long writesLeft) {
        this((int) Math.min(writesLeft, Block.MAX_WRITES), RowTags.Builder::new);
    }

    /** For a sparse block, all of whose rows lie within these ranges. */
    BlockBuilder(int capacity, TickRanges ranges) {
        this(capacity, _ -> new SparseTags(ranges, capacity));
    }

    private BlockBuilder(int capacity, IntFunction<Tags> tagsOfCapacity) {
        tags = tagsOfCapacity.apply(capacity);
        stamps = new long[capacity];
        shapeIndexes = new int[capacity];
        firstReplaced = new int[capacity + 1];
        offsets = new int[5 * capacity + 1];
        text = new byte[48 * capacity + TextSlices.SLACK];
    }

    /** Whether no choice of their rows has too many names for a block. */
    static boolean haveFewNames(List<DecodedBlock> blocks) {
        return blocks.stream()
                        .flatMap(block -> block.shapes().stream())
                        .flatMap(shape -> shape.names().stream())
                        .distinct()
                        .limit(FULL_DISTINCT_NAMES)
                        .count()
                < FULL_DISTINCT_NAMES;
    }

    /** Whether there is room for any such rows that {@link #haveFewNames}, be their raw bytes all text or all lists of names. */
    static boolean surelyHolds(long rows, long rawBytes) {
        long mostBytes = Math.min(FULL_TEXT_BYTES, FieldNameLists.MAX_LISTED * DecodedBlock.FIELD_BYTES);
        return rows <= Block.MAX_WRITES && rawBytes - (rows - 1) * DecodedBlock.ROW_BYTES < mostBytes;
    }

    /**
     * False if there is no room. There always is for a first write.
     *
     * @throws MalformedException if peers would refuse the write for anything but its shape
     */
    boolean offer(Write write) {
        if (!makeRoom(rawBytesOf(write))) {
            return false;
        }
        MalformedException.unless(Stamps.isLegal(write.stamp()), "illegal stamp");
        addRow(write.tag().clock(), write.tag().tick(), write.stamp(), shapeOf(write), write.replaces());
        byte[] id = FieldNameLists.utf8(write.key().id());
        MalformedException.unless(id.length > 0 && id.length <= Key.MAX_ID_BYTES, "illegal id");
        addCell(id);
        for (Field field : write.fields()) {
            byte[] json = field.json();
            int start = textBytes;
            addCell(json == null ? TOMBSTONE : json);
            boolean legal = json == null ? write.op() == Op.PATCH : ValueSyntax.isJson(text, start, json.length);
            MalformedException.unless(legal, "illegal value");
        }
        if (write.author() instanceof String author) {
            MalformedException.unless(UserName.isLegal(author), "illegal author");
            addCell(FieldNameLists.utf8(author));
        }
        return true;
    }

    @SuppressWarnings("ReferenceEquality")
    boolean offer(DecodedBlock decoded, int row) {
        if (decoded != source) {
            source = decoded;
            shapeNumbers = new int[decoded.shapes().size()];
        }
        return offer(decoded, row, shapeNumbers);
    }

    /** @param shapeNumbers for rows of several batches in turn, each batch's own. At first all are 0 */
    boolean offer(DecodedBlock decoded, int row, int[] shapeNumbers) {
        if (!makeRoom(decoded.rawBytes(row))) {
            return false;
        }
        int shape = decoded.shapeIndex(row);
        if (shapeNumbers[shape] == 0) {
            shapeNumbers[shape] = indexOf(decoded.shape(row)) + 1;
        }
        addRow(
                decoded.clock(row),
                decoded.tick(row),
                decoded.stamp(row),
                shapeNumbers[shape] - 1,
                decoded.replaced(row));
        int first = decoded.layout.firstCells[row];
        int cells = decoded.layout.firstCells[row + 1] - first;
        addText(decoded.text(), decoded.offsets[first], decoded.offsets[first + cells] - decoded.offsets[first], cells);
        for (int cell = first; cell < first + cells; cell++) {
            endCell(decoded.lengthOf(cell));
        }
        return true;
    }

    DecodedBlock build(LongFunction<Clock> openingOf) {
        return new DecodedBlock(
                tags.build(openingOf),
                stamps,
                new BlockLayout(shapes, Arrays.copyOf(shapeIndexes, size)),
                new ReplacedLists(firstReplaced, replaced.toArray(Replaced[]::new)),
                text,
                offsets);
    }

    DecodedBlock buildSparse() {
        return build(_ -> {
            throw new IllegalStateException("the ranges have the openings");
        });
    }

    private boolean makeRoom(long moreRawBytes) {
        boolean fits = size < stamps.length
                && textBytes < FULL_TEXT_BYTES
                && distinctNames.size() < FULL_DISTINCT_NAMES
                && rawBytes + moreRawBytes <= FULL_RAW_BYTES
                && listedNames + moreRawBytes / DecodedBlock.FIELD_BYTES <= FieldNameLists.MAX_LISTED;
        rawBytes += moreRawBytes;
        return fits || size == 0;
    }

    /** As {@link DecodedBlock#rawBytes(int)}, but with the id counted in characters, which is near enough. */
    private static long rawBytesOf(Write write) {
        long total = (long) DecodedBlock.ROW_BYTES
                + write.key().collection().length()
                + write.key().id().length()
                + (write.author() instanceof String author ? DecodedBlock.FIELD_BYTES + author.length() : 0);
        for (Field field : write.fields()) {
            total += DecodedBlock.FIELD_BYTES
                    + field.name().length()
                    + (field.json() instanceof byte[] json ? json.length : 0);
        }
        for (Replaced entry : write.replaces()) {
            total += ReplacedLists.rawBytes(entry);
        }
        return total;
    }

    private void addRow(long clock, long tick, long stamp, int shape, List<Replaced> replaces) {
        tags.add(clock, tick);
        stamps[size] = stamp;
        shapeIndexes[size] = shape;
        for (int i = 0; i < replaces.size(); i++) {
            Replaced entry = replaces.get(i);
            replaced.add(ReplacedLists.checked(entry));
            listedNames += entry.fields().size();
        }
        firstReplaced[++size] = replaced.size();
    }

    private void addCell(byte[] bytes) {
        addText(bytes, 0, bytes.length, 1);
        endCell(bytes.length);
    }

    private void addText(byte[] from, int offset, int length, int cells) {
        if (text.length - TextSlices.SLACK - textBytes < length) {
            text = Arrays.copyOf(text, Math.max(2 * text.length, textBytes + length + TextSlices.SLACK));
        }
        if (offsets.length <= cellCount + cells) {
            offsets = Arrays.copyOf(offsets, 2 * (cellCount + cells));
        }
        System.arraycopy(from, offset, text, textBytes, length);
    }

    private void endCell(int length) {
        textBytes += length;
        offsets[++cellCount] = textBytes;
    }

    private int shapeOf(Write write) {
        for (int shape = 0; shape < Math.min(shapes.size(), SHAPES_TO_TRY); shape++) {
            if (shapes.get(shape).describes(write)) {
                return shape;
            }
        }
        return indexOf(WriteShape.of(write));
    }

    private int indexOf(WriteShape shape) {
        return indexOfShape.computeIfAbsent(shape, _ -> {
            shapes.add(shape);
            listedNames += shape.names().size();
            distinctNames.addAll(shape.names());
            return shapes.size() - 1;
        });
    }
}
