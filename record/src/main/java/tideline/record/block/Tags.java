package tideline.record.block;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import tideline.clock.Clock;
import tideline.clock.LongTable;
import tideline.clock.MalformedException;
import tideline.clock.Spans;

/** The tag of every row. Ticks need no storing: a clock's rows count up from the first tick of its span. */
final class Tags {
    private static final int MAGNITUDES = Bits.widthOf(Block.MAX_WRITES);

    final Spans spans;
    final int[] spanOfRow;
    private final int[] placeInSpan;

    /** There must be as many rows as ticks in the spans, so that if no span overflows then each is exactly filled. */
    private Tags(Spans spans, int[] spanOfRow) {
        this.spans = spans;
        this.spanOfRow = spanOfRow;
        this.placeInSpan = new int[spanOfRow.length];
        int[] seen = new int[spans.size()];
        for (int row = 0; row < spanOfRow.length; row++) {
            placeInSpan[row] = seen[spanOfRow[row]]++;
        }
        for (int span = 0; span < seen.length; span++) {
            MalformedException.unless(seen[span] == length(spans, span), "rows do not match the spans");
        }
    }

    int size() {
        return spanOfRow.length;
    }

    long clock(int row) {
        return spans.clock(spanOfRow[row]);
    }

    long tick(int row) {
        return spans.firstTick(spanOfRow[row]) + placeInSpan[row];
    }

    void writeTo(Packer packer) {
        int[] busiest = busiestFirst(spans);
        long[] rankOfSpan = new long[busiest.length];
        for (int rank = 0; rank < busiest.length; rank++) {
            rankOfSpan[busiest[rank]] = rank;
        }
        Series.write(Groups.pick(rankOfSpan, spanOfRow), Groups.all(size()), Origins.unknown(size()), packer);
    }

    static Tags readFrom(Unpacker unpacker, Spans spans) {
        int size = (int) spans.writeCount();
        long[] ranks = Series.read(Groups.all(size), Origins.unknown(size), unpacker);
        return new Tags(spans, Groups.pick(busiestFirst(spans), Unpacker.below(spans.size(), ranks)));
    }

    /** The spans by falling magnitude of their length, which gives busy writers the short codes. */
    private static int[] busiestFirst(Spans spans) {
        int[] idleness = new int[spans.size()];
        Arrays.setAll(idleness, span -> MAGNITUDES - Bits.widthOf(length(spans, span)));
        int[] order = new int[idleness.length];
        int size = 0;
        for (int[] group : Groups.of(idleness, MAGNITUDES)) {
            System.arraycopy(group, 0, order, size, group.length);
            size += group.length;
        }
        return order;
    }

    private static long length(Spans spans, int span) {
        return spans.lastTick(span) - spans.firstTick(span) + 1;
    }

    /** Numbers clocks as they appear, and puts them in order at the end. */
    static final class Builder {
        private final LongTable numbers;
        private final Longs clocks = new Longs(4);
        private final Longs firstTicks = new Longs(4);
        private final int[] counts;
        private final int[] placeOfRow;
        private int size;

        Builder(int capacity) {
            numbers = new LongTable(Math.min(capacity, 4_000));
            counts = new int[capacity];
            placeOfRow = new int[capacity];
        }

        void add(long clock, long tick) {
            int place = (int) numbers.get(clock) - 1;
            if (place < 0) {
                place = clocks.size();
                clocks.add(clock);
                firstTicks.add(tick);
                numbers.raise(clock, clocks.size());
            }
            MalformedException.unless(tick == firstTicks.get(place) + counts[place]++, "ticks are not consecutive");
            placeOfRow[size++] = place;
        }

        Tags build(LongFunction<Clock> openingOf) {
            long[] sorted = clocks.toArray();
            Arrays.sort(sorted);
            long[] firsts = new long[sorted.length];
            long[] lasts = new long[sorted.length];
            int[] spanOfPlace = new int[sorted.length];
            for (int span = 0; span < sorted.length; span++) {
                int place = (int) numbers.get(sorted[span]) - 1;
                spanOfPlace[place] = span;
                firsts[span] = firstTicks.get(place);
                lasts[span] = firsts[span] + counts[place] - 1;
            }
            List<Clock> openings = new ArrayList<>();
            for (int place = 0; place < sorted.length; place++) {
                if (firstTicks.get(place) == 1) {
                    openings.add(openingOf.apply(clocks.get(place)));
                }
            }
            Spans spans = new Spans(sorted, firsts, lasts, openings);
            return new Tags(spans, Groups.pick(spanOfPlace, Arrays.copyOf(placeOfRow, size)));
        }
    }
}
