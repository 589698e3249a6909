package tideline.mirror;

import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Supplier;
import tideline.client.Sync;

/** Reads a sync on a thread of its own, so that parsing goes on while the database works. It reads a bounded way ahead. */
final class BatchReader implements AutoCloseable {
    private static final int BATCH_CHARS = 2 << 20;
    private static final int MOST_BATCHES = 32;

    /** @param batch throws, if the sync has failed here */
    private record Read(Supplier<RowBatch> batch, boolean hasCheckpoint) {}

    private final Supplier<Optional<Sync.Event>> events;
    private final Runnable endSync;
    private final BlockingQueue<Read> read = new ArrayBlockingQueue<>(MOST_BATCHES);
    private final Thread thread;

    /** Takes over the sync. */
    BatchReader(Sync sync) {
        this(sync::next, sync::close);
    }

    BatchReader(Supplier<Optional<Sync.Event>> events, Runnable endSync) {
        this.events = events;
        this.endSync = endSync;
        this.thread = Thread.ofPlatform().daemon().name("sync-reader").start(this::run);
    }

    /**
     * Waits for a batch. If several checkpoints have come, it reaches to the last, so a database that has fallen behind writes
     * each busy record once for all of them. Otherwise it takes one, so that reading never pauses
     * for long, since a replica hangs up on a client that reads nothing. Throws what the sync threw.
     */
    RowBatch next() throws InterruptedException {
        RowBatch joined = read.take().batch().get();
        int more = read.stream().map(Read::hasCheckpoint).toList().lastIndexOf(true) + 1;
        for (int i = 0; i < more; i++) {
            joined.append(read.take().batch().get());
        }
        return joined;
    }

    @Override
    public void close() {
        endSync.run();
        thread.interrupt();
    }

    private void run() {
        try {
            try {
                readAll();
            } catch (RuntimeException | Error failure) {
                Supplier<RowBatch> failing = () -> {
                    throw failure;
                };
                read.put(new Read(failing, false));
            }
        } catch (InterruptedException _) {
            // It has been closed.
        }
    }

    private void readAll() throws InterruptedException {
        var batch = new RowBatch();
        while (events.get().orElse(null) instanceof Sync.Event event) {
            batch.add(event);
            if (batch.checkpoint() != null || batch.sizeChars() >= BATCH_CHARS) {
                RowBatch full = batch;
                read.put(new Read(() -> full, full.checkpoint() != null));
                batch = new RowBatch();
            }
        }
    }
}
