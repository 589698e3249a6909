package tideline.record.block;

import java.util.Arrays;
import java.util.function.LongFunction;
import tideline.clock.Clock;
import tideline.clock.TickRanges;
import tideline.record.column.BitPacker;
import tideline.record.column.BitUnpacker;
import tideline.record.column.FrequencyRanking;
import tideline.record.column.NumberReader;

/**
 * The tags of a sparse block's rows. Each row names its span, and says how many of that clock's ticks it skips. A scope's
 * rows come from few of the writers, so a first column says roughly how many rows each has, and the busy get short codes.
 */
final class SparseTags implements BlockBuilder.Tags {
    private static final int MAGNITUDES = 16;

    private final TickRanges ranges;
    private final int[] spanOfRow;
    private final int[] placeInSpan;
    private int size;

    /** For rows that all lie within the ranges. */
    SparseTags(TickRanges ranges, int capacity) {
        this.ranges = ranges;
        spanOfRow = new int[capacity];
        placeInSpan = new int[capacity];
    }

    @Override
    public void add(long clock, long tick) {
        int span = ranges.indexOf(clock);
        spanOfRow[size] = span;
        placeInSpan[size++] = (int) (tick - ranges.firstTick(span));
    }

    /** The ranges have the openings already. */
    @Override
    public RowTags build(LongFunction<Clock> openingOf) {
        return new RowTags(ranges, Arrays.copyOf(spanOfRow, size), Arrays.copyOf(placeInSpan, size));
    }

    static void write(RowTags tags, BitPacker packer) {
        int[] rowsOfSpan = new int[tags.ranges.size()];
        int[] nextPlaces = new int[tags.ranges.size()];
        int[] skips = new int[tags.size()];
        for (int row = 0; row < skips.length; row++) {
            int span = tags.spanOfRow[row];
            rowsOfSpan[span]++;
            skips[row] = tags.placeInSpan[row] - nextPlaces[span];
            nextPlaces[span] = tags.placeInSpan[row] + 1;
        }
        int[] magnitudes = Arrays.stream(rowsOfSpan)
                .map(rows -> (Integer.SIZE - Integer.numberOfLeadingZeros(rows) + 1) / 2)
                .toArray();
        int[] busiest = busiestFirst(magnitudes);
        int[] rankOfSpan = new int[busiest.length];
        for (int rank = 0; rank < busiest.length; rank++) {
            rankOfSpan[busiest[rank]] = rank;
        }
        packer.numbers(magnitudes);
        packer.numbers(
                Arrays.stream(tags.spanOfRow).map(span -> rankOfSpan[span]).toArray());
        packer.numbers(skips);
    }

    static RowTags read(BitUnpacker unpacker, TickRanges ranges, int rows) {
        int[] busiest = busiestFirst(unpacker.numbers(ranges.size()).allBelow(MAGNITUDES));
        int[] spanOfRow = unpacker.numbers(rows).allBelow(ranges.size());
        NumberReader skips = unpacker.numbers(rows);
        int[] nextPlaces = new int[ranges.size()];
        int[] placeInSpan = new int[rows];
        for (int row = 0; row < rows; row++) {
            int span = busiest[spanOfRow[row]];
            spanOfRow[row] = span;
            placeInSpan[row] = nextPlaces[span] + skips.below((int) RowTags.length(ranges, span) - nextPlaces[span]);
            nextPlaces[span] = placeInSpan[row] + 1;
        }
        return new RowTags(ranges, spanOfRow, placeInSpan);
    }

    private static int[] busiestFirst(int[] magnitudes) {
        return FrequencyRanking.of(
                Arrays.stream(magnitudes).map(each -> 1 << each).toArray());
    }
}
