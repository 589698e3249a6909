package tideline.record.block;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tideline.record.column.TextSlices;
import tideline.record.range.RangeSet;
import tideline.record.range.RecordRange;

/**
 * Finds the rows of a block that lie within some ranges. A depot runs this over its whole log for each scoped train, so it
 * allocates nothing for a row, and goes by an id's first eight bytes unless they leave the matter open. Immutable.
 */
public final class RowFilter {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** Above every id, since UTF-8 has no such byte. */
    private static final byte[] AFTER_ALL_IDS = {(byte) 0xff};

    /** In order, the id at which each of a collection's ranges starts and the id before which it ends. */
    private static final class Bounds {
        static final Bounds NONE = new Bounds(List.of());

        private final byte[][] ids;

        /** Filled up to a power of two, with at least one that is above them all. */
        private final long[] words;

        Bounds(List<byte[]> ids) {
            this.ids = ids.toArray(byte[][]::new);
            words = new long[Integer.highestOneBit(2 * ids.size() + 1)];
            Arrays.fill(words, Long.MAX_VALUE);
            for (int i = 0; i < ids.size(); i++) {
                words[i] = firstWord(Arrays.copyOf(ids.get(i), Long.BYTES), 0, Long.BYTES);
            }
        }

        /** An id is within a range if this is odd. */
        int countAtOrBelow(byte[] text, int from, int length) {
            long word = firstWord(text, from, length);
            int count = 0;
            // By arithmetic, since ids come in no order and a branch would be mispredicted half of the time.
            for (int step = words.length >> 1; step > 0; step >>= 1) {
                count += step & (int) ((words[count + step - 1] - word) >> (Long.SIZE - 1));
            }
            while (words[count] == word
                    && count < ids.length
                    && Arrays.compareUnsigned(ids[count], 0, ids[count].length, text, from, from + length) <= 0) {
                count++;
            }
            return count;
        }

        /** Without its last bit, so that it is not negative. The text must have {@link TextSlices#SLACK}. */
        private static long firstWord(byte[] text, int from, int length) {
            return ((long) WORDS.get(text, from) & -1L << (Byte.SIZE * Math.max(0, Long.BYTES - length))) >>> 1;
        }
    }

    private final boolean takesAll;
    private final Map<String, Bounds> bounds = new HashMap<>();

    private RowFilter(RangeSet ranges) {
        takesAll = ranges.isAll();
        Map<String, List<byte[]>> lists = new HashMap<>();
        for (RecordRange range : takesAll ? List.<RecordRange>of() : ranges.ranges()) {
            byte[] from = idOf(range.fromKey(), range);
            byte[] until = idOf(range.untilKey(), range);
            lists.computeIfAbsent(range.collection(), _ -> new ArrayList<>())
                    .addAll(List.of(from, until.length == 0 ? AFTER_ALL_IDS : until));
        }
        lists.forEach((collection, ids) -> bounds.put(collection, new Bounds(ids)));
    }

    public static RowFilter of(RangeSet ranges) {
        return new RowFilter(ranges);
    }

    /** In ascending order. */
    public int[] rowsOf(DecodedBlock block) {
        if (takesAll) {
            return IntStream.range(0, block.size()).toArray();
        }
        Bounds[] ofShape = block.shapes().stream()
                .map(shape -> bounds.getOrDefault(shape.collection(), Bounds.NONE))
                .toArray(Bounds[]::new);
        int[] rows = new int[block.size()];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            rows[count] = row;
            count += 1
                    & ofShape[block.shapeIndex(row)].countAtOrBelow(
                            block.text(), block.idOffset(row), block.idLength(row));
        }
        return Arrays.copyOf(rows, count);
    }

    private static byte[] idOf(byte[] key, RecordRange range) {
        return Arrays.copyOfRange(key, range.collection().length() + 1, key.length);
    }
}
