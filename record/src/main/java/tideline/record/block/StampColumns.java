package tideline.record.block;

import tideline.base.bytes.MalformedException;
import tideline.clock.Stamps;
import tideline.record.column.BitPacker;
import tideline.record.column.BitUnpacker;
import tideline.record.column.NumberSeries;
import tideline.record.column.RowOrigins;

/** Each row's stamp, as a series of milliseconds and one of counters. */
final class StampColumns {
    private static final long COUNTER_MASK = (1L << Stamps.COUNTER_BITS) - 1;

    private StampColumns() {}

    static void write(long[] stamps, RowTags tags, BitPacker packer) {
        long[] millis = new long[tags.size()];
        long[] counters = new long[tags.size()];
        long[] lastStamps = new long[tags.ranges.size()];
        for (int row = 0; row < tags.size(); row++) {
            int span = tags.spanOfRow[row];
            millis[row] = Stamps.millis(stamps[row]);
            counters[row] = (stamps[row] - leastStamp(millis[row], lastStamps[span])) & COUNTER_MASK;
            lastStamps[span] = stamps[row];
        }
        int[] rows = RowOrigins.allRows(tags.size());
        RowOrigins origins = RowOrigins.untimed(tags.ranges.size(), tags.spanOfRow);
        NumberSeries.write(millis, rows, origins, packer);
        NumberSeries.write(counters, rows, origins, packer);
    }

    static long[] read(RowTags tags, BitUnpacker unpacker) {
        long[] stamps = new long[tags.size()];
        RowOrigins origins = RowOrigins.untimed(tags.ranges.size(), tags.spanOfRow);
        NumberSeries millisColumn = new NumberSeries(stamps.length, origins, unpacker);
        NumberSeries counters = new NumberSeries(stamps.length, origins, unpacker);
        long[] lastStamps = new long[tags.ranges.size()];
        for (int row = 0; row < stamps.length; row++) {
            int span = tags.spanOfRow[row];
            long millis = millisColumn.next(row);
            long counter = (counters.next(row) + leastStamp(millis, lastStamps[span])) & COUNTER_MASK;
            stamps[row] = lastStamps[span] = millis << Stamps.COUNTER_BITS | counter;
            MalformedException.unless(Stamps.isLegal(stamps[row]), "illegal stamp");
        }
        return stamps;
    }

    /** What the stamp is unless another writer's pushed it up, so that the stored counter is nearly always 0. */
    private static long leastStamp(long millis, long writersLast) {
        return Math.max(millis << Stamps.COUNTER_BITS, writersLast + 1);
    }
}
