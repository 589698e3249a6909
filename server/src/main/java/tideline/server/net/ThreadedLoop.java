package tideline.server.net;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.sync.host.Lane;
import tideline.sync.host.Loop;

/**
 * The loop on a real thread and real time, with a pool for each lane. The pools follow the machine's cores, never the
 * fleet's size. No thread is ever interrupted, since that would close the file that it is using.
 */
@SuppressWarnings("FutureReturnValueIgnored") // every task reports its own failure
public final class ThreadedLoop implements Loop, Executor {
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    private volatile @Nullable Thread owner;
    private final long originNanos = System.nanoTime();
    private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(
            1, task -> owner = named("loop").newThread(task), new ThreadPoolExecutor.DiscardPolicy());
    private final Map<Lane, ExecutorService> lanes = new EnumMap<>(Lane.class);
    private final ExecutorService apart = pool("apart", 1);
    private final Consumer<Throwable> onFailure;
    private volatile boolean halted;

    /** @param onFailure hears of an exception that escaped a task; by then the loop has halted */
    public ThreadedLoop(Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
        thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        for (Lane lane : Lane.values()) {
            lanes.put(lane, pool(lane.name(), lane.isSerial() ? 1 : Math.clamp(CORES, 2, lane == Lane.BULK ? 16 : 4)));
        }
    }

    @Override
    public long nowMillis() {
        return (System.nanoTime() - originNanos) / 1_000_000;
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    /** From any thread. */
    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
        thread.schedule(() -> guard(task), delayMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public <T> void offload(Lane lane, Supplier<T> work, Consumer<T> then) {
        lanes.getOrDefault(lane, thread)
                .execute(() -> guard(() -> {
                    T result = work.get();
                    execute(() -> then.accept(result));
                }));
    }

    /** For work that must not queue behind a lane's, of which peers can cause any amount. It ends with the loop. */
    public void repeatApart(long pauseMillis, Runnable work) {
        apart.execute(() -> guard(() -> {
            work.run();
            schedule(pauseMillis, () -> repeatApart(pauseMillis, work));
        }));
    }

    @Override
    public void requireCurrent() {
        if (!Thread.currentThread().equals(owner)) {
            throw new IllegalStateException("only the loop may do this, and not " + Thread.currentThread());
        }
    }

    public boolean isHalted() {
        return halted;
    }

    /** Starts nothing more. Returns whether what was running has finished, so that its files can be closed. */
    public boolean halt(Duration timeout) throws InterruptedException {
        halted = true;
        thread.shutdown();
        lanes.values().forEach(ExecutorService::shutdown);
        apart.shutdown();
        long deadline = System.nanoTime() + timeout.toNanos();
        boolean finished = thread.awaitTermination(timeout.toNanos(), TimeUnit.NANOSECONDS);
        for (ExecutorService lane : lanes.values()) {
            finished &= lane.awaitTermination(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
        return apart.awaitTermination(deadline - System.nanoTime(), TimeUnit.NANOSECONDS) && finished;
    }

    /** Up to so many threads, which end when there is nothing to do. */
    static ExecutorService pool(String name, int threads) {
        var pool = new ThreadPoolExecutor(
                threads,
                threads,
                30,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                named(name),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    static ThreadFactory named(String name) {
        return Thread.ofPlatform().daemon().name(name + "-", 1).factory();
    }

    private void guard(Runnable task) {
        if (halted) {
            return;
        }
        try {
            task.run();
        } catch (RuntimeException | Error failure) {
            halted = true;
            onFailure.accept(failure);
        }
    }
}
