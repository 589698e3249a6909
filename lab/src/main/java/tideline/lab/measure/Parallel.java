package tideline.lab.measure;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Does one slow thing to many replicas at once. */
public final class Parallel {
    public interface Task<T, R> {
        R apply(T item) throws IOException, InterruptedException;
    }

    public interface Action<T> {
        void apply(T item) throws IOException, InterruptedException;
    }

    private Parallel() {}

    /** Fails as soon as any has, and interrupts the rest. */
    public static <T, R> List<R> map(List<T> items, Task<T, R> task) throws IOException, InterruptedException {
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            CompletionService<R> ended = new ExecutorCompletionService<>(threads);
            List<Future<R>> running = items.stream()
                    .map(item -> ended.submit(() -> task.apply(item)))
                    .toList();
            for (int left = running.size(); left > 0; left--) {
                await(ended.take());
            }
            return running.stream().map(Future::resultNow).toList();
        } finally {
            threads.shutdownNow();
        }
    }

    public static <T> void forEach(List<T> items, Action<T> action) throws IOException, InterruptedException {
        map(items, item -> {
            action.apply(item);
            return item;
        });
    }

    /** Starts the work on a thread of its own. */
    public static <R> Future<R> start(Callable<R> work) {
        FutureTask<R> task = new FutureTask<>(work);
        Thread.ofPlatform().daemon().start(task);
        return task;
    }

    public static Future<?> startJob(Job job) {
        return start(() -> {
            job.run();
            return true;
        });
    }

    /** The result, or the failure as it was thrown. */
    public static <R> R await(Future<R> running) throws IOException, InterruptedException {
        try {
            return running.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException unchecked) {
                throw unchecked;
            }
            throw new IOException(String.valueOf(e.getCause()), e);
        }
    }
}
