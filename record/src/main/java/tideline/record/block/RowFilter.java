package tideline.record.block;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tideline.record.range.RangeSet;
import tideline.record.range.RecordRange;

/** Finds the rows of a block that lie within some ranges, and allocates nothing for a row. Immutable. */
public final class RowFilter {
    private static final byte[][] NO_BOUNDS = {};

    /** Above every id, since UTF-8 has no such byte. */
    private static final byte[] AFTER_ALL_IDS = {(byte) 0xff};

    private final boolean takesAll;

    /** For each collection, in order, the id at which each of its ranges starts and the id before which it ends. */
    private final Map<String, byte[][]> bounds = new HashMap<>();

    private RowFilter(RangeSet ranges) {
        takesAll = ranges.isAll();
        Map<String, List<byte[]>> lists = new HashMap<>();
        for (RecordRange range : takesAll ? List.<RecordRange>of() : ranges.ranges()) {
            byte[] from = idOf(range.fromKey(), range);
            byte[] until = idOf(range.untilKey(), range);
            lists.computeIfAbsent(range.collection(), _ -> new ArrayList<>())
                    .addAll(List.of(from, until.length == 0 ? AFTER_ALL_IDS : until));
        }
        lists.forEach((collection, list) -> bounds.put(collection, list.toArray(byte[][]::new)));
    }

    public static RowFilter of(RangeSet ranges) {
        return new RowFilter(ranges);
    }

    /** In ascending order. */
    public int[] rowsOf(DecodedBlock block) {
        if (takesAll) {
            return IntStream.range(0, block.size()).toArray();
        }
        byte[][][] boundsOfShape = block.shapes().stream()
                .map(shape -> bounds.getOrDefault(shape.collection(), NO_BOUNDS))
                .toArray(byte[][][]::new);
        int[] rows = new int[block.size()];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            int from = block.idOffset(row);
            if (isWithin(boundsOfShape[block.shapeIndex(row)], block.text(), from, from + block.idLength(row))) {
                rows[count++] = row;
            }
        }
        return Arrays.copyOf(rows, count);
    }

    /** An id is within a range if an odd number of bounds are at or below it. */
    private static boolean isWithin(byte[][] bounds, byte[] text, int from, int to) {
        int low = 0;
        for (int high = bounds.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (Arrays.compareUnsigned(text, from, to, bounds[middle], 0, bounds[middle].length) < 0) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low % 2 == 1;
    }

    private static byte[] idOf(byte[] key, RecordRange range) {
        return Arrays.copyOfRange(key, range.collection().length() + 1, key.length);
    }
}
