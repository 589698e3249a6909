package tideline.server.api.call;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.HeapShare;
import tideline.query.ViewSource;
import tideline.query.scan.ScanHelpers;
import tideline.record.range.RangeSet;
import tideline.server.http.Request;
import tideline.server.http.SpoolSpace;
import tideline.server.http.SpooledOutput;
import tideline.store.api.View;

/**
 * Runs the reads that may be large or long, so that however many there are and however slow their clients, they take
 * bounded memory and hold up no write.
 *
 * <p>An ordinary view keeps the store's newest writes on the heap, so it must not stay open for a client. A read is
 * therefore first tried <em>buffered</em>: its whole answer goes into a spool at the store's speed, and the view is
 * closed before any is sent. One that proves too long starts again <em>streamed</em>, from a view that holds only
 * disk. It then works in slices, and between them holds neither a permit nor a cursor.
 *
 * <p>Both run on platform threads, which the kernel pre-empts. Writes share a few carrier threads, which it does not.
 */
public final class ReadScheduler {
    static final int MAX_STREAMED = 64;

    private static final long MAX_BUFFERED_NANOS = Duration.ofSeconds(1).toNanos();
    private static final Duration LONGEST_YIELD = Duration.ofMillis(200);
    private static final long MAX_BUFFERED_BYTES = 64 << 20;
    private static final long SLICE_NANOS = Duration.ofMillis(100).toNanos();

    /** Enough for a query to find a wide record and then write it, without queueing twice. */
    private static final int STEPS_PER_WIDE_TURN = 4;

    private static final long SHARE_BYTES_PER_READER = 30 << 20;

    /** Long work on a request's text runs on no more threads than this. */
    private static final int MAX_ASIDE = 4;

    /** They take turns, a record at a time. */
    private static final int MAX_SLOW = 2;

    /** Half of the share is divided evenly among the streamed reads. One that keeps more queues for the other half. */
    private static final int LARGE_KEPT_BYTES = Math.clamp(HeapShare.PAUSED_QUERIES.bytes() / 2, 1, Integer.MAX_VALUE);

    /** Makes an answer from one instant of the store. It may be abandoned part-way, and run again. */
    public interface Reading {
        void write(ViewSource views, OutputStream out) throws IOException;

        /** The same reading, to which no record outside some ranges exists. */
        default Reading within(RangeSet ranges) {
            return (views, out) -> write(new RangeViews(views, ranges), out);
        }

        /** For a reading to which any instant will do. */
        static Reading ofView(ViewReading reading) {
            return (views, out) -> {
                try (View view = views.paced(views.open())) {
                    reading.write(view, out);
                }
            };
        }
    }

    public interface ViewReading {
        void write(View view, OutputStream out) throws IOException;
    }

    public interface Work<T> {
        T run() throws IOException;
    }

    private final Supplier<View> views;
    private final Supplier<View> lastingViews;
    private final SpoolSpace spools;
    private final Readers buffering;
    private final Semaphore slices;

    /** Buffered reads by id have readers of their own, so that they never queue behind queries. */
    private final Readers singleRecords;

    private final Semaphore streams = new Semaphore(MAX_STREAMED, true);
    private final Semaphore largeKept = new Semaphore(LARGE_KEPT_BYTES, true);

    /** Takes the place of a slice's permit for a record that will take seconds, so that other reads do not wait for it. */
    private final Semaphore wideWindow = new Semaphore(1, true);

    private final Semaphore slowReads = new Semaphore(MAX_SLOW, true);
    private final Semaphore slowSlices = new Semaphore(1, true);

    private final Semaphore aside = new Semaphore(MAX_ASIDE, true);
    private final HelperThreads helperThreads;
    private final Executor threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("read-", 1).factory());

    public ReadScheduler(
            Supplier<View> views, Supplier<View> lastingViews, BooleanSupplier isTakingBacklog, SpoolSpace spools) {
        int readers = Math.clamp(
                HeapShare.READERS.bytes() / SHARE_BYTES_PER_READER,
                1,
                Runtime.getRuntime().availableProcessors());
        this.views = views;
        this.lastingViews = lastingViews;
        this.spools = spools;
        this.helperThreads = new HelperThreads(isTakingBacklog);
        this.buffering = new Readers("read-short-", readers);
        this.singleRecords = new Readers("read-by-id-", Math.ceilDiv(readers, 2));
        this.slices = new Semaphore(Math.ceilDiv(readers, 2), true);
    }

    /** For a read that is usually short. */
    public void run(Reading reading, Request request, OutputStream client) throws IOException {
        run(reading, 0, request, client);
    }

    /** @param keptBytes the most that the read keeps on the heap between one record and the next */
    public void run(Reading reading, long keptBytes, Request request, OutputStream client) throws IOException {
        if (!tryBuffered(reading, buffering, request, client)) {
            stream(reading, keptBytes, slices, request, client);
        }
    }

    /** For a read of one record. */
    public void runById(Reading reading, Request request, OutputStream client) throws IOException {
        if (!tryBuffered(reading, singleRecords, request, client)) {
            stream(reading, 0, slices, request, client);
        }
    }

    /**
     * For a read that may spend minutes on one record, where it cannot pause. If it is not over at once, it queues with
     * its like for a reader of their own, and meanwhile holds nothing that other reads need.
     */
    public void runSlow(Reading reading, long keptBytes, Request request, OutputStream client) throws IOException {
        if (tryBuffered(reading, buffering, request, client)) {
            return;
        }
        try {
            request.acquire(slowReads);
            stream(reading, keptBytes, slowSlices, request, client);
        } finally {
            request.release(slowReads);
        }
    }

    /** For work that reads no records, but would keep a carrier thread from writes for milliseconds. */
    public <T> T aside(Work<T> work, Request request) throws IOException {
        try {
            request.acquire(aside);
            return onPlatformThread(work);
        } finally {
            request.release(aside);
        }
    }

    /** Waits briefly, until the short reads that are queued now have begun. */
    public void awaitQueued() {
        buffering.awaitQueued(LONGEST_YIELD);
    }

    /** For a read that is usually long. */
    public void stream(Reading reading, Request request, OutputStream client) throws IOException {
        stream(reading, 0, slices, request, client);
    }

    private void stream(Reading reading, long keptBytes, Semaphore turns, Request request, OutputStream client)
            throws IOException {
        try (var out = SpooledOutput.streaming(spools, request, client)) {
            if (keptBytes > LARGE_KEPT_BYTES / MAX_STREAMED) {
                request.acquire(largeKept, (int) Math.min(keptBytes, LARGE_KEPT_BYTES));
            }
            request.acquire(streams);
            try {
                read(reading, new PacedViews(lastingViews, new Slicing(turns, request, out)), out);
            } finally {
                request.release(turns);
                request.release(wideWindow);
            }
            out.drain();
        } finally {
            request.release(streams);
            request.release(largeKept);
        }
    }

    private boolean tryBuffered(Reading reading, Readers readers, Request request, OutputStream client)
            throws IOException {
        try (var out = SpooledOutput.withheld(spools, request, client)) {
            runOn(readers, () -> {
                request.requireClient();
                reading.write(new PacedViews(views, new Buffering(out)), out);
                return true;
            });
            out.drain();
            return true;
        } catch (SpooledOutput.OverflowException _) {
            return false;
        }
    }

    private void read(Reading reading, PacedViews paced, OutputStream out) throws IOException {
        onPlatformThread(() -> {
            reading.write(paced, out);
            return true;
        });
    }

    /** For a caller that itself sees to it that there is little such work at a time. */
    public <T> T onPlatformThread(Work<T> work) throws IOException {
        return runOn(threads, work);
    }

    private static <T> T runOn(Executor threads, Work<T> work) throws IOException {
        var done = new CompletableFuture<T>();
        threads.execute(() -> {
            try {
                done.complete(work.run());
            } catch (IOException | RuntimeException | Error failure) {
                done.completeExceptionally(failure);
            }
        });
        try {
            return done.join();
        } catch (CompletionException e) {
            switch (e.getCause()) {
                case Interruption interruption -> throw interruption.reason();
                case IOException failure -> throw failure;
                case RuntimeException failure -> throw failure;
                case null, default -> throw e;
            }
        }
    }

    private final class PacedViews implements ViewSource {
        private final Supplier<View> views;
        private final PacedView.Pace pace;
        private @Nullable PacedView latest;

        PacedViews(Supplier<View> views, PacedView.Pace pace) {
            this.views = views;
            this.pace = pace;
        }

        @Override
        public View open() {
            return views.get();
        }

        @Override
        public View paced(View view) {
            latest = new PacedView(view, pace);
            return latest;
        }

        @Override
        public @Nullable ScanHelpers helpers() {
            return Objects.requireNonNull(latest).helpersFrom(helperThreads);
        }

        @Override
        public void checkpoint() {
            Objects.requireNonNull(latest).pauseIfDue();
        }

        @Override
        public void requireWanted() {
            Objects.requireNonNull(latest).requireWanted();
        }

        @Override
        public <T> T withoutPausing(Supplier<T> work) {
            return Objects.requireNonNull(latest).withoutPausing(work);
        }
    }

    /**
     * A buffered read never pauses. It is abandoned instead. Its time runs from its first check, since one that has merely
     * waited for an index would gain nothing by starting again, and would have the store flushed.
     */
    private static final class Buffering implements PacedView.Pace {
        private final SpooledOutput out;
        private boolean hasBegun;
        private long startNanos;

        Buffering(SpooledOutput out) {
            this.out = out;
        }

        @Override
        public void requireWanted() throws IOException {
            startNanos = hasBegun ? startNanos : System.nanoTime();
            hasBegun = true;
            if (out.spooledBytes() > MAX_BUFFERED_BYTES || System.nanoTime() - startNanos > MAX_BUFFERED_NANOS) {
                throw new SpooledOutput.OverflowException();
            }
        }

        @Override
        public void foresee(long nanos) throws IOException {
            if (nanos > MAX_BUFFERED_NANOS) {
                throw new SpooledOutput.OverflowException();
            }
        }
    }

    /** A streamed read pauses for a client that is behind and for other reads, and waits for its first permit likewise. */
    private final class Slicing implements PacedView.Pace {
        private final Semaphore turns;
        private final Request request;
        private final SpooledOutput out;
        private long startNanos = System.nanoTime();
        private boolean isSliceOver;
        private boolean hasBegun;
        private int wideStepsLeft;

        Slicing(Semaphore turns, Request request, SpooledOutput out) {
            this.turns = turns;
            this.request = request;
            this.out = out;
        }

        @Override
        public void requireWanted() throws IOException {
            if (System.nanoTime() - startNanos > SLICE_NANOS) {
                request.requireClient();
                startNanos = System.nanoTime();
                isSliceOver = true;
            }
        }

        @Override
        public void pauseIfDue(Runnable beforePausing) throws IOException {
            boolean isTurnOver = wideStepsLeft > 0 ? --wideStepsLeft == 0 : isSliceOver && turns.hasQueuedThreads();
            if (!hasBegun || out.isClientBehind() || isTurnOver) {
                beforePausing.run();
                request.release(turns);
                request.release(wideWindow);
                wideStepsLeft = 0;
                out.drain();
                request.acquire(turns);
                startNanos = System.nanoTime();
                isSliceOver = false;
                hasBegun = true;
            }
        }

        @Override
        public boolean awaitWideWindow() throws IOException {
            // There is only one, and a slow read would keep it from the others.
            if (turns.equals(slowSlices)) {
                return false;
            }
            if (wideStepsLeft == 0) {
                request.release(turns);
                request.acquire(wideWindow);
                wideStepsLeft = STEPS_PER_WIDE_TURN;
            }
            return true;
        }
    }
}
