package tideline.client;

import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * When each of the latest idempotency keys was first sent. A replica on a new disk cannot tell a new key from a retry of
 * what its old disk saved, but the sender can. There is one for the process, since a retry may go through a new client.
 * Thread-safe.
 */
final class SentKeys {
    static final SentKeys OF_PROCESS = new SentKeys();

    /** Of each kind. A replica keeps about as many. */
    private static final int MOST = 10_000;

    /** @param diskId of the only disk that can have got the key, if that is known */
    record FirstSend(Instant wall, long nanos, @Nullable String diskId) {
        /** The steady clock stops while the machine sleeps, and the wall clock may be set back. */
        Duration age() {
            Duration steady = Duration.ofNanos(System.nanoTime() - nanos);
            Duration byWall = Duration.between(wall, Instant.now());
            return steady.compareTo(byWall) > 0 ? steady : byWall;
        }

        FirstSend onlyTo(String disk) {
            return new FirstSend(wall, nanos, disk);
        }
    }

    private final Map<String, FirstSend> unsaved = latest();

    /** Kept apart, so that a stream of writes does not push out the few that will be retried. */
    private final Map<String, FirstSend> saved = latest();

    synchronized @Nullable FirstSend find(String key) {
        return unsaved.getOrDefault(key, saved.get(key));
    }

    /**
     * Returns the key's first sending, which is this one unless another is known.
     *
     * @param diskId of a disk that was there before now
     */
    synchronized FirstSend noteSent(IdempotencyKey key, @Nullable String diskId) {
        FirstSend first = find(key.text());
        if (first == null) {
            first = key.created() == null
                    ? new FirstSend(Instant.now(), System.nanoTime(), diskId)
                    : new FirstSend(key.created(), System.nanoTime(), null);
            unsaved.put(key.text(), first);
        }
        return first;
    }

    synchronized void update(String key, FirstSend first) {
        unsaved.put(key, first);
    }

    synchronized void noteSaved(String key) {
        FirstSend first = unsaved.remove(key);
        if (first != null) {
            saved.put(key, first);
        }
    }

    private static Map<String, FirstSend> latest() {
        return new LinkedHashMap<>(16, 0.75f, true) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<String, FirstSend> eldest) {
                return size() > MOST;
            }
        };
    }
}
