package tideline.server.api.admin;

import java.math.BigDecimal;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;

/** How long this replica's clients waited for their writes to be saved. For any thread. */
public final class WriteLatencies {
    private static final long[] BOUNDS_MILLIS = {1, 2, 5, 10, 25, 50, 100, 250, 1_000, 5_000};

    private final AtomicLongArray requests = new AtomicLongArray(BOUNDS_MILLIS.length + 1);
    private final LongAdder totalNanos = new LongAdder();
    private final LongAdder writes = new LongAdder();

    public void record(long nanos, int writeCount) {
        int bucket = 0;
        while (bucket < BOUNDS_MILLIS.length && nanos > BOUNDS_MILLIS[bucket] * 1_000_000) {
            bucket++;
        }
        requests.incrementAndGet(bucket);
        totalNanos.add(nanos);
        writes.add(writeCount);
    }

    void writeTo(Exposition out) {
        out.counter("local_writes_total", "Writes that clients saved here.", writes.sum());
        out.family("write_seconds", "histogram", "Time from a request's edits being read to their being saved.");
        long count = 0;
        for (int bucket = 0; bucket < requests.length(); bucket++) {
            count += requests.get(bucket);
            String bound = bucket < BOUNDS_MILLIS.length
                    ? BigDecimal.valueOf(BOUNDS_MILLIS[bucket], 3)
                            .stripTrailingZeros()
                            .toPlainString()
                    : "+Inf";
            out.sample("write_seconds_bucket", "le", bound, count);
        }
        out.sample("write_seconds_sum", totalNanos.sum() / 1e9);
        out.sample("write_seconds_count", count);
    }
}
