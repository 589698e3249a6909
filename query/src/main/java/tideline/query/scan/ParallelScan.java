package tideline.query.scan;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.record.Key;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;

/**
 * Gives a sink the records between two keys, in order. It begins on the reader's thread alone. Once it has proved long, it
 * cuts what lies ahead into {@linkplain ScanPart parts} for helpers, and takes their results in turn. For one use.
 */
public final class ParallelScan {
    /** Above every record's key. */
    public static final Key END = new Key("\u007f", "");

    private static final int RECORDS_ALONE = Thresholds.of(2_000, 5);

    /** Of compressed files. Such a part takes a few milliseconds, and its text usually fits a batch. */
    private static final long MOST_PART_BYTES = Thresholds.of(256 << 10, 1);

    private static final int CUTS_AT_A_TIME = 64;

    /** The first parts say little of the speed. */
    private static final long FORESEE_AFTER_NANOS = 100_000_000;

    private final View view;
    private final @Nullable ScanHelpers helpers;
    private final @Nullable String collection;
    private final Key last;
    private final RecordSink sink;

    /** Consecutive, and each holds one of the helpers' places. */
    private final Deque<ScanPart> parts = new ArrayDeque<>();

    /** Those beyond the parts. */
    private final Deque<Key> cuts = new ArrayDeque<>();

    private long partBytes = MOST_PART_BYTES;

    /** The sink has had every record up to this key. */
    private Key readThrough;

    /** The first key after that, or null if there is none. */
    private @Nullable Key next;

    /**
     * @param view which may pause its reader
     * @param helpers null to read alone
     * @param collection null for all of them
     * @param after exclusive
     * @param last inclusive
     */
    public ParallelScan(
            View view,
            @Nullable ScanHelpers helpers,
            @Nullable String collection,
            Key after,
            Key last,
            RecordSink sink) {
        this.view = view;
        this.helpers = helpers;
        this.collection = collection;
        this.readThrough = after;
        this.last = last;
        this.sink = sink;
    }

    public void run() {
        readAlone(last, helpers == null ? Long.MAX_VALUE : RECORDS_ALONE);
        if (helpers != null) {
            try {
                runWith(helpers);
            } finally {
                parts.forEach(ScanPart::cancel);
                while (!parts.isEmpty()) {
                    dropFirstPart(helpers);
                }
            }
        }
    }

    private void runWith(ScanHelpers helpers) {
        Key first = readThrough;
        long startNanos = System.nanoTime();
        boolean mayForesee = sink.wantsAll();
        while (next instanceof Key ahead && Key.ORDER.compare(ahead, last) <= 0 && sink.wantsMore()) {
            helpers.checkpoint().run();
            // A view of some ranges may have nothing for a long way.
            while (parts.peek() instanceof ScanPart passed && Key.ORDER.compare(passed.last, ahead) < 0) {
                dropFirstPart(helpers);
            }
            startParts(helpers, ahead);
            if (parts.peek() instanceof ScanPart part) {
                finish(part);
                dropFirstPart(helpers);
            } else {
                readAlone(last, RECORDS_ALONE);
            }
            long spentNanos = System.nanoTime() - startNanos;
            if (mayForesee && spentNanos > FORESEE_AFTER_NANOS) {
                mayForesee = false;
                double doneBytes = Math.max(MOST_PART_BYTES, view.layout().bytesBetween(first, readThrough));
                helpers.foresee()
                        .accept((long) (spentNanos * (view.layout().bytesBetween(readThrough, last) / doneBytes)));
            }
        }
    }

    private void startParts(ScanHelpers helpers, Key ahead) {
        Function<Key, RecordCursor> cursorAfter = key -> helpers.view().after(collection, key);
        Key from = parts.isEmpty() ? readThrough : parts.getLast().last;
        while (parts.size() < helpers.mostPlaces().getAsInt()
                && Key.ORDER.compare(from, last) < 0
                && helpers.places().availablePermits() > 0) {
            Key until = cutAfter(parts.isEmpty() ? ahead : from);
            var part = new ScanPart(from, until, cursorAfter, sink.newBatch());
            if (helpers.places().tryAcquire()) {
                parts.add(part);
                helpers.threads().execute(part);
                from = until;
            }
        }
    }

    private Key cutAfter(Key key) {
        while (cuts.peek() instanceof Key cut && Key.ORDER.compare(cut, key) <= 0) {
            cuts.remove();
        }
        if (cuts.isEmpty()) {
            cuts.addAll(view.layout().cutsAfter(key, partBytes, CUTS_AT_A_TIME));
        }
        return cuts.peek() instanceof Key cut && Key.ORDER.compare(cut, last) < 0 ? cut : last;
    }

    private void finish(ScanPart part) {
        if (part.take() instanceof ScanPart.Result(var batch, var through, var beyond)) {
            if (batch.heapBytes() >= ScanHelpers.PART_BYTES) {
                partBytes = Math.max(MOST_PART_BYTES / 16, partBytes * 7 / 8);
            }
            batch.deliver();
            readThrough = through;
            next = beyond;
        }
        if (next instanceof Key ahead && Key.ORDER.compare(ahead, part.last) <= 0) {
            readAlone(part.last, Long.MAX_VALUE);
        }
    }

    private void dropFirstPart(ScanHelpers helpers) {
        parts.remove().stop();
        helpers.places().release();
    }

    private void readAlone(Key until, long mostRecords) {
        try (RecordCursor records = view.after(collection, readThrough)) {
            for (long count = 0; sink.wantsMore() && records.next(); count++) {
                Key key = records.key();
                if (count == mostRecords || Key.ORDER.compare(key, until) > 0) {
                    next = key;
                    return;
                }
                sink.accept(key, records.stored());
                readThrough = key;
            }
            next = null;
        }
    }
}
