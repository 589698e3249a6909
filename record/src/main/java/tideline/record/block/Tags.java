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
    final Spans spans;
    final int[] spanOfRow;
    private final int[] placeInSpan;

    private Tags(Spans spans, int[] spanOfRow, int[] placeInSpan) {
        this.spans = spans;
        this.spanOfRow = spanOfRow;
        this.placeInSpan = placeInSpan;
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

    /** Busy writers get the short codes. */
    void writeTo(Packer packer) {
        int[] busiest = Ranking.of(lengthsOf(spans));
        int[] rankOfSpan = new int[busiest.length];
        for (int rank = 0; rank < busiest.length; rank++) {
            rankOfSpan[busiest[rank]] = rank;
        }
        long[] ranks = new long[size()];
        for (int row = 0; row < ranks.length; row++) {
            ranks[row] = rankOfSpan[spanOfRow[row]];
        }
        Series.write(ranks, Origins.allRows(size()), Origins.unknown(spanOfRow), packer);
    }

    private static int[] lengthsOf(Spans spans) {
        int[] lengths = new int[spans.size()];
        for (int span = 0; span < lengths.length; span++) {
            lengths[span] = (int) (spans.lastTick(span) - spans.firstTick(span) + 1);
        }
        return lengths;
    }

    static final class Reader {
        final Tags tags;
        private final int[] lengths;
        private final int[] busiest;
        private final int[] seen;
        private final Series ranks;

        Reader(Spans spans, Unpacker unpacker) {
            int size = (int) spans.writeCount();
            tags = new Tags(spans, new int[size], new int[size]);
            lengths = lengthsOf(spans);
            busiest = Ranking.of(lengths);
            seen = new int[lengths.length];
            ranks = new Series(size, Origins.unknown(tags.spanOfRow), unpacker);
        }

        /** There are as many rows as ticks in the spans, so if no span overflows then each is exactly filled. */
        void read(int fromRow, int toRow) {
            for (int row = fromRow; row < toRow; row++) {
                int span = busiest[Numbers.below(busiest.length, ranks.next(row))];
                MalformedException.unless(seen[span] < lengths[span], "rows do not match the spans");
                tags.spanOfRow[row] = span;
                tags.placeInSpan[row] = seen[span]++;
            }
        }
    }

    /** Numbers clocks as they appear, and puts them in order at the end. */
    static final class Builder {
        private final LongTable numbers;
        private final Longs clocks = new Longs(4);
        private final Longs firstTicks = new Longs(4);
        private final int[] counts;
        private final int[] placeOfRow;
        private final int[] placeInSpan;
        private int size;

        Builder(int capacity) {
            numbers = new LongTable(Math.min(capacity, 4_000));
            counts = new int[capacity];
            placeOfRow = new int[capacity];
            placeInSpan = new int[capacity];
        }

        void add(long clock, long tick) {
            int place = (int) numbers.get(clock) - 1;
            if (place < 0) {
                place = clocks.size();
                clocks.add(clock);
                firstTicks.add(tick);
                numbers.raise(clock, clocks.size());
            }
            MalformedException.unless(tick == firstTicks.get(place) + counts[place], "ticks are not consecutive");
            placeInSpan[size] = counts[place]++;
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
            int[] spanOfRow = new int[size];
            for (int row = 0; row < size; row++) {
                spanOfRow[row] = spanOfPlace[placeOfRow[row]];
            }
            return new Tags(spans, spanOfRow, placeInSpan);
        }
    }
}
