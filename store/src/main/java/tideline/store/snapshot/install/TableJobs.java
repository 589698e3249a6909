package tideline.store.snapshot.install;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import tideline.store.work.WorkerPool;

/** Writes staged files on other cores, with a bound on how many may be waiting. For one thread at a time. */
final class TableJobs implements AutoCloseable {
    private record Job(Runnable write, CompletableFuture<?> done) {}

    private final WorkerPool workers;
    private final Deque<Job> jobs = new ArrayDeque<>();

    TableJobs(WorkerPool workers) {
        this.workers = workers;
    }

    /** @param write may be run again, if it fails */
    void start(Runnable write) {
        jobs.addLast(new Job(write, workers.run(write)));
    }

    /** Throws what an earlier job did. */
    void awaitRoom() {
        await(2 * workers.count());
    }

    void awaitAll() {
        await(0);
    }

    @Override
    public void close() {
        workers.close();
    }

    private void await(int mayRemain) {
        while (jobs.size() > mayRemain) {
            Job job = jobs.removeFirst();
            try {
                WorkerPool.await(job.done());
            } catch (RuntimeException e) {
                // Its rows must never go missing. If the disk was full it may yet succeed, and otherwise fails again.
                jobs.addFirst(new Job(job.write(), workers.run(job.write())));
                throw e;
            }
        }
    }
}
