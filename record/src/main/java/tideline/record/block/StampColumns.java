package tideline.record.block;

import tideline.clock.Stamps;

/** Each row's stamp, as a series of milliseconds and one of counters. Both calls return what later columns go by. */
final class StampColumns {
    private static final long COUNTER_MASK = (1L << Stamps.COUNTER_BITS) - 1;

    private StampColumns() {}

    static Origins write(long[] stamps, Tags tags, Packer packer) {
        long[] millis = new long[tags.size()];
        long[] counters = new long[tags.size()];
        long[] lastStamps = new long[tags.spans.size()];
        for (int row = 0; row < tags.size(); row++) {
            int span = tags.spanOfRow[row];
            millis[row] = Stamps.millis(stamps[row]);
            counters[row] = (stamps[row] - leastStamp(millis[row], lastStamps[span])) & COUNTER_MASK;
            lastStamps[span] = stamps[row];
        }
        int[] rows = Groups.all(tags.size());
        Series.write(millis, rows, Origins.untimed(tags), packer);
        Origins origins = Origins.of(tags, millis);
        Series.write(counters, rows, origins, packer);
        return origins;
    }

    /** Fills in {@code stamps}. */
    static Origins read(long[] stamps, Tags tags, Unpacker unpacker) {
        int[] rows = Groups.all(tags.size());
        long[] millis = Series.read(rows, Origins.untimed(tags), unpacker);
        Origins origins = Origins.of(tags, millis);
        long[] counters = Series.read(rows, origins, unpacker);
        long[] lastStamps = new long[tags.spans.size()];
        for (int row = 0; row < stamps.length; row++) {
            int span = tags.spanOfRow[row];
            long counter = (counters[row] + leastStamp(millis[row], lastStamps[span])) & COUNTER_MASK;
            stamps[row] = (millis[row] << Stamps.COUNTER_BITS) | counter;
            lastStamps[span] = stamps[row];
        }
        return origins;
    }

    /** What the stamp is unless another writer's pushed it up, so that the stored counter is nearly always 0. */
    private static long leastStamp(long millis, long writersLast) {
        return Math.max(millis << Stamps.COUNTER_BITS, writersLast + 1);
    }
}
