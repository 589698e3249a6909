package tideline.record.block;

import tideline.clock.MalformedException;
import tideline.clock.Spans;
import tideline.clock.Stamps;

/** Each row's clock and stamp. Ticks cost nothing: a clock's rows count up from the first tick of its span. */
final class TagColumns {
    private static final long COUNTER_MASK = (1L << Stamps.COUNTER_BITS) - 1;
    private static final int MAGNITUDES = Bits.widthOf(Block.MAX_WRITES);

    private TagColumns() {}

    static void writeSpanOfRow(int[] spanOfRow, Spans spans, Packer packer) {
        int[] busiest = busiestFirst(spans);
        long[] rankOfSpan = new long[busiest.length];
        for (int rank = 0; rank < busiest.length; rank++) {
            rankOfSpan[busiest[rank]] = rank;
        }
        int rowCount = spanOfRow.length;
        Series.write(Groups.pick(rankOfSpan, spanOfRow), Groups.all(rowCount), Origins.unknown(rowCount), packer);
    }

    static int[] readSpanOfRow(int rowCount, Spans spans, Unpacker unpacker) {
        long[] ranks = Series.read(Groups.all(rowCount), Origins.unknown(rowCount), unpacker);
        return Groups.pick(busiestFirst(spans), Unpacker.below(spans.size(), ranks));
    }

    /** There are as many rows as ticks in the spans, so if no span overflows then each is exactly filled. */
    static long[] ticks(int[] spanOfRow, Spans spans) {
        int[] seen = new int[spans.size()];
        long[] ticks = new long[spanOfRow.length];
        for (int row = 0; row < ticks.length; row++) {
            int span = spanOfRow[row];
            ticks[row] = spans.firstTick(span) + seen[span]++;
            MalformedException.unless(ticks[row] <= spans.lastTick(span), "a write lies outside the spans");
        }
        return ticks;
    }

    static Origins writeStamps(long[] stamps, int[] spanOfRow, Spans spans, Packer packer) {
        long[] millis = new long[spanOfRow.length];
        long[] counters = new long[millis.length];
        long[] lastStamps = new long[spans.size()];
        for (int row = 0; row < millis.length; row++) {
            millis[row] = Stamps.millis(stamps[row]);
            counters[row] = (stamps[row] - leastStamp(millis[row], lastStamps[spanOfRow[row]])) & COUNTER_MASK;
            lastStamps[spanOfRow[row]] = stamps[row];
        }
        int[] rows = Groups.all(millis.length);
        Series.write(millis, rows, new Origins(spans.size(), spanOfRow, new long[rows.length]), packer);
        Origins origins = new Origins(spans.size(), spanOfRow, millis);
        Series.write(counters, rows, origins, packer);
        return origins;
    }

    /** Fills in {@code stamps}. */
    static Origins readStamps(long[] stamps, int[] spanOfRow, Spans spans, Unpacker unpacker) {
        int[] rows = Groups.all(stamps.length);
        long[] millis = Series.read(rows, new Origins(spans.size(), spanOfRow, new long[rows.length]), unpacker);
        Origins origins = new Origins(spans.size(), spanOfRow, millis);
        long[] counters = Series.read(rows, origins, unpacker);
        long[] lastStamps = new long[spans.size()];
        for (int row = 0; row < stamps.length; row++) {
            long counter = (counters[row] + leastStamp(millis[row], lastStamps[spanOfRow[row]])) & COUNTER_MASK;
            stamps[row] = millis[row] << Stamps.COUNTER_BITS | counter;
            lastStamps[spanOfRow[row]] = stamps[row];
        }
        return origins;
    }

    /** What the stamp is unless another writer's pushed it up, so that the stored counter is nearly always 0. */
    private static long leastStamp(long millis, long writersLast) {
        return Math.max(millis << Stamps.COUNTER_BITS, writersLast + 1);
    }

    /** The spans by falling magnitude of their length, which gives busy writers the short codes. */
    private static int[] busiestFirst(Spans spans) {
        int[] idleness = new int[spans.size()];
        for (int span = 0; span < idleness.length; span++) {
            idleness[span] = MAGNITUDES - Bits.widthOf(spans.lastTick(span) - spans.firstTick(span) + 1);
        }
        int[] order = new int[idleness.length];
        int size = 0;
        for (int[] group : Groups.of(idleness, MAGNITUDES)) {
            System.arraycopy(group, 0, order, size, group.length);
            size += group.length;
        }
        return order;
    }
}
