package tideline.query.scan;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.record.Key;
import tideline.record.merge.RecordState;
import tideline.store.api.RecordCursor;

/**
 * Some keys that a helper reads ahead. It does only what is easy, and leaves the rest to the reader, which can pause, wait
 * for memory and report a failure. So a helper never waits, and a reader never depends on one.
 */
final class ScanPart implements Runnable {
    /** Merging a larger record can take long, and much memory. */
    private static final int SMALL_RECORD_BYTES = Thresholds.of(16 << 10, 300);

    /** Helpers have a low priority, so a busy machine may not run them for a long time. */
    private static final long PATIENCE_MILLIS = 100;

    /**
     * @param readThrough the batch has every record of the part up to this key
     * @param next the first key after that, or null if the whole scan has no more
     */
    record Result(
            RecordSink.Batch batch,
            Key readThrough,
            @Nullable Key next) {}

    final Key after;
    final Key last;

    private final Function<Key, RecordCursor> cursorAfter;
    private final RecordSink.Batch batch;
    private final AtomicBoolean isTaken = new AtomicBoolean();
    private final CompletableFuture<@Nullable Result> result = new CompletableFuture<>();
    private volatile boolean isCancelled;

    /** @param last inclusive */
    ScanPart(Key after, Key last, Function<Key, RecordCursor> cursorAfter, RecordSink.Batch batch) {
        this.after = after;
        this.last = last;
        this.cursorAfter = cursorAfter;
        this.batch = batch;
    }

    @Override
    public void run() {
        if (isTaken.compareAndSet(false, true)) {
            try {
                result.complete(read());
            } catch (RuntimeException _) {
                // The reader reads the part itself, and meets the same failure if it gets that far.
            } finally {
                result.complete(null);
            }
        }
    }

    /** Null if the reader must read all of it. */
    @Nullable
    Result take() {
        Result inTime = result.copy()
                .completeOnTimeout(null, PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                .join();
        return inTime != null ? inTime : stop();
    }

    /** Returns once no helper is using the view for it, which is within one record. */
    @Nullable
    Result stop() {
        cancel();
        return result.join();
    }

    void cancel() {
        isCancelled = true;
        if (isTaken.compareAndSet(false, true)) {
            result.complete(null);
        }
    }

    private Result read() {
        Key readThrough = after;
        try (RecordCursor records = cursorAfter.apply(after)) {
            while (records.next()) {
                Key key = records.key();
                if (Key.ORDER.compare(key, last) > 0
                        || isCancelled
                        || batch.heapBytes() >= ScanHelpers.PART_BYTES
                        || !(records.stored() instanceof RecordState stored)
                        || stored.sizeBytes() > SMALL_RECORD_BYTES) {
                    return new Result(batch, readThrough, key);
                }
                batch.add(key, stored);
                readThrough = key;
            }
        }
        return new Result(batch, readThrough, null);
    }
}
