package tideline.lab.rig.host;

import java.io.IOException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import tideline.lab.measure.Job;

/** Tasks on virtual threads, for one owning thread. The first to fail fails the wait, and closing interrupts the rest. */
final class TaskGroup implements AutoCloseable {

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final CompletionService<Boolean> ended = new ExecutorCompletionService<>(threads);
    private int unfinished;

    /** Starts a task that {@link #await()} waits for. */
    void start(Job task) {
        unfinished++;
        startEndless(task);
    }

    /** Starts a task that runs until it is interrupted. */
    void startEndless(Job task) {
        var _ = ended.submit(() -> {
            task.run();
            return true;
        });
    }

    void await() throws IOException, InterruptedException {
        try {
            for (; unfinished > 0; unfinished--) {
                ended.take().get();
            }
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }
}
