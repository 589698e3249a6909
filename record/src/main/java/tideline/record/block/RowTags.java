package tideline.record.block;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.agrona.collections.LongArrayList;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.LongTable;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.record.column.BitPacker;
import tideline.record.column.BitUnpacker;
import tideline.record.column.FrequencyRanking;
import tideline.record.column.NumberReader;
import tideline.record.column.NumberSeries;
import tideline.record.column.RowOrigins;

/**
 * The tag of every row. Ticks need no storing, since a clock's rows count up from the first tick of its span. For a block in
 * which they do not, see {@link SparseTags}.
 */
final class RowTags {
    final TickRanges ranges;
    final int[] spanOfRow;
    final int[] placeInSpan;
    final boolean isSparse;

    /** For a sparse block. */
    RowTags(TickRanges ranges, int[] spanOfRow, int[] placeInSpan) {
        this.ranges = ranges;
        this.spanOfRow = spanOfRow;
        this.placeInSpan = placeInSpan;
        this.isSparse = true;
    }

    /** There must be as many rows as ticks in the spans, so that if no span overflows then each is exactly filled. */
    RowTags(TickRanges ranges, int[] spanOfRow) {
        this.ranges = ranges;
        this.spanOfRow = spanOfRow;
        this.placeInSpan = new int[spanOfRow.length];
        this.isSparse = false;
        int[] seen = new int[ranges.size()];
        for (int row = 0; row < spanOfRow.length; row++) {
            placeInSpan[row] = seen[spanOfRow[row]]++;
        }
        for (int span = 0; span < seen.length; span++) {
            MalformedException.unless(seen[span] == length(ranges, span), "rows do not match the spans");
        }
    }

    int size() {
        return spanOfRow.length;
    }

    long clock(int row) {
        return ranges.clock(spanOfRow[row]);
    }

    long tick(int row) {
        return ranges.firstTick(spanOfRow[row]) + placeInSpan[row];
    }

    /** A block that is packed again lists its clocks in the order of its rows, whatever its header said before. */
    void requireParentsFirst() {

        Map<Long, Clock> openings = new HashMap<>();
        ranges.openings().forEach(opening -> openings.put(opening.id(), opening));
        int[] seen = new int[ranges.size()];
        for (int row = 0; row < size(); row++) {
            if (tick(row) == 1 && openings.get(clock(row)) instanceof Clock opening) {
                for (Tag parent : opening.parents()) {
                    int span = ranges.indexOf(parent.clock());
                    MalformedException.unless(
                            span < 0 || parent.tick() < ranges.firstTick(span) + seen[span],
                            "a clock opens before its parent's write");
                }
            }
            seen[spanOfRow[row]]++;
        }
    }

    void writeTo(BitPacker packer) {
        int[] busiest = busiestFirst(ranges);
        int[] rankOfSpan = new int[busiest.length];
        for (int rank = 0; rank < busiest.length; rank++) {
            rankOfSpan[busiest[rank]] = rank;
        }
        long[] ranks = new long[size()];
        for (int row = 0; row < ranks.length; row++) {
            ranks[row] = rankOfSpan[spanOfRow[row]];
        }
        NumberSeries.write(ranks, RowOrigins.allRows(size()), RowOrigins.unknown(spanOfRow), packer);
    }

    static RowTags readFrom(BitUnpacker unpacker, TickRanges ranges) {
        int[] busiest = busiestFirst(ranges);
        int[] spanOfRow = new int[(int) ranges.writeCount()];
        NumberSeries ranks = new NumberSeries(spanOfRow.length, RowOrigins.unknown(spanOfRow), unpacker);
        for (int row = 0; row < spanOfRow.length; row++) {
            spanOfRow[row] = busiest[NumberReader.below(busiest.length, ranks.next(row))];
        }
        return new RowTags(ranges, spanOfRow);
    }

    /** The spans by falling magnitude of their length, which gives busy writers the short codes. */
    private static int[] busiestFirst(TickRanges ranges) {
        int[] lengths = new int[ranges.size()];
        for (int span = 0; span < lengths.length; span++) {
            lengths[span] = (int) length(ranges, span);
        }
        return FrequencyRanking.of(lengths);
    }

    static long length(TickRanges ranges, int span) {
        return ranges.lastTick(span) - ranges.firstTick(span) + 1;
    }

    /** Numbers clocks as they appear, and puts them in order at the end. */
    static final class Builder implements BlockBuilder.Tags {
        private final LongTable numbers;
        private final LongArrayList clocks = new LongArrayList(4, LongArrayList.DEFAULT_NULL_VALUE);
        private final LongArrayList firstTicks = new LongArrayList(4, LongArrayList.DEFAULT_NULL_VALUE);
        private final int[] counts;
        private final int[] placeOfRow;
        private int size;

        Builder(int capacity) {
            numbers = new LongTable(Math.min(capacity, 4_000));
            counts = new int[capacity];
            placeOfRow = new int[capacity];
        }

        @Override
        public void add(long clock, long tick) {
            int place = (int) numbers.get(clock) - 1;
            if (place < 0) {
                place = clocks.size();
                clocks.addLong(clock);
                firstTicks.addLong(tick);
                numbers.raise(clock, clocks.size());
            }
            MalformedException.unless(tick == firstTicks.getLong(place) + counts[place]++, "ticks are not consecutive");
            placeOfRow[size++] = place;
        }

        @Override
        public RowTags build(LongFunction<Clock> openingOf) {
            long[] sorted = clocks.toLongArray();
            Arrays.sort(sorted);
            long[] firsts = new long[sorted.length];
            long[] lasts = new long[sorted.length];
            int[] spanOfPlace = new int[sorted.length];
            for (int span = 0; span < sorted.length; span++) {
                int place = (int) numbers.get(sorted[span]) - 1;
                spanOfPlace[place] = span;
                firsts[span] = firstTicks.getLong(place);
                lasts[span] = firsts[span] + counts[place] - 1;
            }
            List<Clock> openings = new ArrayList<>();
            for (int place = 0; place < sorted.length; place++) {
                if (firstTicks.getLong(place) == 1) {
                    openings.add(openingOf.apply(clocks.getLong(place)));
                }
            }
            TickRanges ranges = new TickRanges(sorted, firsts, lasts, openings);
            int[] spanOfRow = new int[size];
            for (int row = 0; row < size; row++) {
                spanOfRow[row] = spanOfPlace[placeOfRow[row]];
            }
            return new RowTags(ranges, spanOfRow);
        }
    }
}
