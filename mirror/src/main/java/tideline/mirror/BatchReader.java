package tideline.mirror;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Supplier;
import tideline.client.Sync;

/** Reads a sync on a thread of its own, so that parsing goes on while the database works. It reads a bounded way ahead. */
final class BatchReader implements AutoCloseable {
    private static final int BATCH_CHARS = 2 << 20;
    private static final int MOST_BATCHES = 32;

    private final Sync sync;
    private final BlockingQueue<Supplier<RowBatch>> read = new ArrayBlockingQueue<>(MOST_BATCHES);
    private final List<RowBatch> taken = new ArrayList<>();
    private final Thread thread;

    /** Takes over the sync. */
    BatchReader(Sync sync) {
        this.sync = sync;
        this.thread = Thread.ofPlatform().daemon().name("sync-reader").start(this::run);
    }

    /**
     * Waits for a batch. If several checkpoints have come, it reaches to the last, so a database that has fallen behind writes
     * each busy record once for all of them. Throws what the sync threw.
     */
    RowBatch next() throws InterruptedException {
        if (taken.isEmpty()) {
            List<Supplier<RowBatch>> ready = new ArrayList<>(List.of(read.take()));
            read.drainTo(ready);
            ready.forEach(batch -> taken.add(batch.get()));
        }
        RowBatch joined = taken.removeFirst();
        while (taken.stream().anyMatch(batch -> batch.checkpoint() != null)) {
            joined.append(taken.removeFirst());
        }
        return joined;
    }

    @Override
    public void close() {
        sync.close();
        thread.interrupt();
    }

    private void run() {
        try {
            try {
                readAll();
            } catch (RuntimeException | Error failure) {
                read.put(() -> {
                    throw failure;
                });
            }
        } catch (InterruptedException _) {
            // It has been closed.
        }
    }

    private void readAll() throws InterruptedException {
        var batch = new RowBatch();
        while (sync.next().orElse(null) instanceof Sync.Event event) {
            batch.add(event);
            if (batch.checkpoint() != null || batch.sizeChars() >= BATCH_CHARS) {
                RowBatch full = batch;
                read.put(() -> full);
                batch = new RowBatch();
            }
        }
    }
}
