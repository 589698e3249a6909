package tideline.server.api.call;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.HeapShare;
import tideline.query.scan.ScanHelpers;
import tideline.store.api.View;
import tideline.store.work.ThreadPriority;

/** Read ahead for long scans, however many there are. Their priority is low, so they take the cores that writes leave. */
final class HelperThreads {
    private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

    /** A batch's array may be twice what it holds. */
    private static final int PLACES =
            (int) Math.min(4L * THREADS, HeapShare.SCANS.bytes() / (2 * ScanHelpers.PART_BYTES));

    private final Semaphore places = new Semaphore(PLACES);
    private final ThreadPoolExecutor threads;
    private final BooleanSupplier mustYield;

    /** @param mustYield whether other work of low priority needs the cores, as a catch-up does */
    HelperThreads(BooleanSupplier mustYield) {
        this.mustYield = mustYield;
        ThreadFactory named = Thread.ofPlatform().daemon().name("scan-", 1).factory();
        ThreadFactory lowered = work -> named.newThread(() -> {
            ThreadPriority.lower();
            work.run();
        });
        threads = new ThreadPoolExecutor(THREADS, THREADS, 30, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), lowered);
        threads.allowCoreThreadTimeOut(true);
    }

    /** Null on a machine that is too small to gain. A read that waits for its client leaves some places to the others. */
    @Nullable
    ScanHelpers lendTo(View view, Runnable checkpoint, LongConsumer foresee) {
        return THREADS < 2 || PLACES < 3
                ? null
                : new ScanHelpers(
                        view,
                        threads,
                        places,
                        () -> mustYield.getAsBoolean() ? 0 : PLACES * 2 / 3,
                        checkpoint,
                        foresee);
    }
}
