package tideline.lab.measure;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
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

    public static <T, R> List<R> map(List<T> items, Task<T, R> task) throws IOException, InterruptedException {
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            List<Future<R>> running = items.stream()
                    .map(item -> threads.submit(() -> task.apply(item)))
                    .toList();
            List<R> results = new ArrayList<>();
            for (Future<R> each : running) {
                results.add(await(each));
            }
            return results;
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
