package tideline.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tideline.client.Sync;

@Timeout(120)
class BatchReaderTest {
    @Test
    void eachBatchThatIsWrittenLetsAnotherBeRead() throws InterruptedException {
        var count = new AtomicLong();
        try (var reader = new BatchReader(
                () -> Optional.of(new Sync.Removed("notes", "N" + count.incrementAndGet())), () -> {})) {
            long perBatch = reader.next().count();
            for (int written = 1; written < 5; written++) {
                // The queue's 32, and one that waits for a place in it.
                while (count.get() < (written + 33) * perBatch) {
                    Thread.sleep(10);
                }
                assertEquals((written + 33) * perBatch, count.get());
                reader.next();
            }
        }
    }

    @Test
    void checkpointsThatCameBeforeAFailureAreNotLostWithIt() throws InterruptedException {
        Iterator<Sync.Checkpoint> events = List.of(
                        new Sync.Checkpoint("first", "current", 1), new Sync.Checkpoint("last", "current", 2))
                .iterator();
        var hasFailed = new CountDownLatch(1);
        try (var reader = new BatchReader(
                () -> {
                    if (!events.hasNext()) {
                        hasFailed.countDown();
                    }
                    return Optional.of(events.next());
                },
                () -> {})) {
            hasFailed.await();

            assertEquals("last", reader.next().checkpoint().text());
            assertThrows(NoSuchElementException.class, reader::next);
        }
    }
}
