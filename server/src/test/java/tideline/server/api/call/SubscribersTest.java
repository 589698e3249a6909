package tideline.server.api.call;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.TestServer;
import tideline.store.RocksStore;
import tideline.store.memtable.StoreChanges;

@Timeout(60)
class SubscribersTest {
    @Test
    void theStoreSaysWhichCollectionsAWriteChanged(@TempDir Path dir) throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            StoreChanges changes = ((RocksStore) depot.storage().store()).changes();
            depot.put("/v1/records/b/1", "{}").expect(200);
            long before = changes.shownStep();
            String line = "{\"op\":\"put\",\"collection\":\"%s\",\"id\":\"1\",\"body\":{}}\n";
            depot.call("POST", "/v1/batch", line.formatted("a") + line.formatted("c"))
                    .expect(200);

            assertTrue(changes.mayHaveChanged("a", before));
            assertFalse(changes.mayHaveChanged("b", before));
            assertTrue(changes.mayHaveChanged("c", before));
            assertFalse(changes.mayHaveChanged("c", changes.shownStep()));
        }
    }

    /** One that merely slept until its time was up would not be asked again. */
    @Test
    void aWriteHasEverySleeperAskedWhetherItIsDue(@TempDir Path dir) throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            var subscribers = Subscribers.to(((RocksStore) depot.storage().store()).changes());
            var isAskedByARound = new AtomicBoolean();
            var sleeping = new CompletableFuture<Void>();
            Thread.ofPlatform().start(() -> {
                Thread sleeper = Thread.currentThread();
                try {
                    while (!isAskedByARound.get()) {
                        subscribers
                                .feeds()
                                .sleep(() ->
                                        !Thread.currentThread().equals(sleeper) && !isAskedByARound.getAndSet(true));
                    }
                    sleeping.complete(null);
                } catch (Exception e) {
                    sleeping.completeExceptionally(e);
                }
            });
            while (!sleeping.isDone()) {
                depot.put("/v1/records/c/1", "{}").expect(200);
            }
            sleeping.get();
            assertTrue(isAskedByARound.get());
        }
    }
}
