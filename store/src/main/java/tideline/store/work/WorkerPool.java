package tideline.store.work;

import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Threads for heavy work, which come when there is some and go when there is none. They run at a low priority, so that
 * a catch-up can take every core and a client's request still finds one free.
 */
public final class WorkerPool implements AutoCloseable {
    public static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final long IDLE_SECONDS = 5;

    private final ExecutorService pool;
    private final int count;

    /** Takes over a pool of so many threads. */
    public WorkerPool(ExecutorService pool, int count) {
        this.pool = pool;
        this.count = count;
    }

    public WorkerPool(String name, int count) {
        this(lowPriorityPool(name, count), count);
    }

    private static ExecutorService lowPriorityPool(String name, int count) {
        ThreadFactory factory = Thread.ofPlatform().name(name + "-", 1).daemon().factory();
        var pool = new ThreadPoolExecutor(
                count,
                count,
                IDLE_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                work -> factory.newThread(() -> {
                    ThreadPriority.lower();
                    work.run();
                }));
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    /** Throws whatever the task did. */
    public static <T> T await(CompletableFuture<T> task) {
        try {
            return task.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    public <T> CompletableFuture<T> supply(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, pool);
    }

    public CompletableFuture<?> run(Runnable task) {
        return CompletableFuture.runAsync(task, pool);
    }

    public <T, R> List<R> map(List<T> items, Function<T, R> task) {
        List<CompletableFuture<R>> tasks =
                items.stream().map(item -> supply(() -> task.apply(item))).toList();
        return tasks.stream().map(WorkerPool::await).toList();
    }

    /** Throws only once no task is running, so that the caller may clean up after them. */
    public <T> void forEach(List<T> items, Consumer<T> task) {
        await(CompletableFuture.allOf(
                items.stream().map(item -> run(() -> task.accept(item))).toArray(CompletableFuture<?>[]::new)));
    }

    /** As {@link #forEach}, on no more than so many threads. */
    public <T> void forEach(List<T> items, int threads, Consumer<T> task) {
        Queue<T> left = new ConcurrentLinkedQueue<>(items);
        forEach(Collections.nCopies(Math.min(threads, items.size()), left), queue -> {
            for (T item = queue.poll(); item != null; item = queue.poll()) {
                task.accept(item);
            }
        });
    }

    public int count() {
        return count;
    }

    /** Whether a task may as well stop. */
    public boolean isClosing() {
        return pool.isShutdown();
    }

    /** Returns once no task is running. */
    @Override
    public void close() {
        pool.close();
    }
}
