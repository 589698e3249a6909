package tideline.server.api.rules;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tideline.record.Key;

/**
 * Lets one request at a time check and write a record, in the order of their coming. A request queues for all its records at
 * one instant, so no two can wait for each other. Thread-safe.
 */
final class RecordTurns {
    interface Turn extends AutoCloseable {
        @Override
        void close();
    }

    private final Map<Key, CompletableFuture<Boolean>> lastInLine = new HashMap<>();

    Turn await(Set<Key> keys) {
        var over = new CompletableFuture<Boolean>();
        List<CompletableFuture<Boolean>> ahead = new ArrayList<>();
        synchronized (lastInLine) {
            for (Key key : keys) {
                if (lastInLine.put(key, over) instanceof CompletableFuture<Boolean> other) {
                    ahead.add(other);
                }
            }
        }
        ahead.forEach(CompletableFuture::join);
        return () -> {
            synchronized (lastInLine) {
                keys.forEach(key -> lastInLine.remove(key, over));
            }
            over.complete(true);
        };
    }
}
