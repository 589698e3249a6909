package tideline.record.block;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tideline.record.range.RangeSet;
import tideline.record.range.RecordRange;

/** Finds the rows of a block that lie within some ranges. Immutable. */
public final class RowFilter {
    /** Above every id, since UTF-8 has no such byte. */
    private static final byte[] AFTER_ALL_IDS = {(byte) 0xff};

    private final RangeSet ranges;

    /** In order, the id at which each of a collection's ranges starts and the id before which it ends. */
    private final Map<String, IdBounds> bounds = new HashMap<>();

    private RowFilter(RangeSet ranges) {
        this.ranges = ranges;
        Map<String, List<byte[]>> lists = new HashMap<>();
        for (RecordRange range : ranges.isAll() ? List.<RecordRange>of() : ranges.ranges()) {
            byte[] from = idOf(range.fromKey(), range);
            byte[] until = idOf(range.untilKey(), range);
            lists.computeIfAbsent(range.collection(), _ -> new ArrayList<>())
                    .addAll(List.of(from, until.length == 0 ? AFTER_ALL_IDS : until));
        }
        lists.forEach((collection, ids) -> bounds.put(collection, new IdBounds(ids)));
    }

    public static RowFilter of(RangeSet ranges) {
        return new RowFilter(ranges);
    }

    /** In ascending order. */
    public int[] rowsOf(DecodedBlock block) {
        if (ranges.isAll()) {
            return IntStream.range(0, block.size()).toArray();
        }
        IdBounds[] ofShape = block.shapes().stream()
                .map(shape -> bounds.getOrDefault(shape.collection(), IdBounds.NONE))
                .toArray(IdBounds[]::new);
        int[] rows = new int[block.size()];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            rows[count] = row;
            count += 1 & ofShape[block.shapeIndex(row)].countAtOrBelow(block, row);
        }
        return Arrays.copyOf(rows, count);
    }

    /** False only if {@link #rowsOf} would find none of the part's rows. */
    public boolean touches(KeySplit.Part part) {
        return ranges.isAll()
                || ranges.ranges().stream()
                        .anyMatch(range -> Arrays.compareUnsigned(range.fromKey(), part.untilKey()) < 0
                                && Arrays.compareUnsigned(part.fromKey(), range.untilKey()) < 0);
    }

    private static byte[] idOf(byte[] key, RecordRange range) {
        return Arrays.copyOfRange(key, range.collection().length() + 1, key.length);
    }
}
