package tideline.cli.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Passes whole lines to a stream on a thread of its own, so that a collector which stops reading holds up nothing else.
 * Lines that find the queue full are dropped, and a later line says how many. Thread-safe.
 */
final class QueuedLog extends OutputStream {
    static final int MAX_QUEUED_BYTES = 1 << 20;
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final PrintStream target;
    private final ExecutorService writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("log").factory());
    private final AtomicLong queuedBytes = new AtomicLong();
    private final ByteArrayOutputStream line = new ByteArrayOutputStream();
    private long droppedLines;

    QueuedLog(PrintStream target) {
        this.target = target;
    }

    @Override
    public synchronized void write(int value) {
        line.write(value);
        if (value == '\n') {
            if (queuedBytes.get() >= MAX_QUEUED_BYTES) {
                droppedLines++;
            } else {
                reportDropped();
                queue(line.toByteArray());
            }
            line.reset();
        }
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        for (int i = offset; i < offset + length; i++) {
            write(bytes[i]);
        }
    }

    /** Waits until the lines so far are written, but only briefly, since nobody may be reading them. */
    void drain() {
        reportDropped();
        CompletableFuture.runAsync(target::flush, writer)
                .completeOnTimeout(null, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private synchronized void reportDropped() {
        if (droppedLines > 0) {
            queue("tideline: %d lines of this log were dropped, because nothing was reading it%n"
                    .formatted(droppedLines)
                    .getBytes(UTF_8));
            droppedLines = 0;
        }
    }

    private void queue(byte[] bytes) {
        queuedBytes.addAndGet(bytes.length);
        writer.execute(() -> {
            target.write(bytes, 0, bytes.length);
            queuedBytes.addAndGet(-bytes.length);
        });
    }
}
