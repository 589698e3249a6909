package tideline.store.snapshot;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Threads of one snapshot's own. Its tasks run for seconds, and in a shared pool would hold up folds and flushes. */
final class Crew implements AutoCloseable {
    /** A task needs some tens of megabytes, and a quarter of the cores are left for clients and live streams. */
    static final int SIZE = Math.clamp(
            Runtime.getRuntime().maxMemory() / (96 << 20),
            1,
            Math.max(1, Runtime.getRuntime().availableProcessors() * 3 / 4));

    private final ExecutorService threads = Executors.newFixedThreadPool(
            SIZE, Thread.ofPlatform().name("snapshot-", 1).daemon().factory());

    <T> CompletableFuture<T> start(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, threads);
    }

    CompletableFuture<?> run(Runnable task) {
        return CompletableFuture.runAsync(task, threads);
    }

    /** Throws whatever the task did. */
    static <T> T await(CompletableFuture<T> task) {
        try {
            return task.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Whether a task may as well stop. */
    boolean isDismissed() {
        return threads.isShutdown();
    }

    /** Returns once no task is running. */
    @Override
    public void close() {
        threads.close();
    }
}
