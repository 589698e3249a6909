package tideline.record.block;

import java.util.Arrays;
import java.util.List;
import tideline.clock.TickRanges;

/** Rows of several decoded blocks, each with its place in a stretch of log of fewer than 2^24 writes. */
final class PlacedRows {
    private static final int ROW_BITS = Integer.numberOfTrailingZeros(Block.MAX_WRITES);
    private static final int SOURCE_BITS = 23;
    private static final int FETCHED_AT_ONCE = 32;

    private final List<DecodedBlock> sources;

    /** From the top: the place, the source and the row. */
    private long[] entries = new long[64];

    private int size;

    /** Only so that the loads are not optimised away. */
    @SuppressWarnings("UnusedVariable")
    private long fetched;

    PlacedRows(List<DecodedBlock> sources) {
        this.sources = sources;
    }

    void add(int place, int source, int row) {
        if (size == entries.length) {
            entries = Arrays.copyOf(entries, 2 * size);
        }
        entries[size++] = ((long) place << SOURCE_BITS | source) << ROW_BITS | row;
    }

    int size() {
        return size;
    }

    int place(int index) {
        return (int) (entries[index] >>> (SOURCE_BITS + ROW_BITS));
    }

    void sortByPlace() {
        Arrays.sort(entries, 0, size);
    }

    /** As many as fit a sparse block with these ranges, from one of them on. */
    DecodedBlock gather(int first, TickRanges ranges) {
        var builder = new BlockBuilder(Math.min(size - first, Block.MAX_WRITES), ranges);
        int[][] shapeNumbers = new int[sources.size()][];
        for (int i = first; i < size; i++) {
            if ((i - first) % FETCHED_AT_ONCE == 0) {
                fetchAhead(i);
            }
            int source = sourceOf(i);
            DecodedBlock block = sources.get(source);
            if (shapeNumbers[source] == null) {
                shapeNumbers[source] = new int[block.shapes().size()];
            }
            if (!builder.offer(block, rowOf(i), shapeNumbers[source])) {
                break;
            }
        }
        return builder.buildSparse();
    }

    private int sourceOf(int index) {
        return (int) (entries[index] >>> ROW_BITS) & ((1 << SOURCE_BITS) - 1);
    }

    private int rowOf(int index) {
        return (int) entries[index] & (Block.MAX_WRITES - 1);
    }

    /** The rows lie far apart. In so short a loop their misses overlap, while copying would wait for each in turn. */
    private void fetchAhead(int from) {
        int to = Math.min(size, from + FETCHED_AT_ONCE);
        long sum = 0;
        for (int i = from; i < to; i++) {
            DecodedBlock block = sources.get(sourceOf(i));
            int row = rowOf(i);
            sum += block.idOffset(row)
                    + block.shapeIndex(row)
                    + block.stamp(row)
                    + block.tick(row)
                    + block.replacements.count(row);
        }
        for (int i = from; i < to; i++) {
            DecodedBlock block = sources.get(sourceOf(i));
            sum += block.text()[block.idOffset(rowOf(i))];
        }
        fetched += sum;
    }
}
