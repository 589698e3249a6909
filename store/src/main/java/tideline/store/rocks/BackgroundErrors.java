package tideline.store.rocks;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.rocksdb.Options;
import tideline.store.api.StoreDamagedException;

/**
 * Keeps RocksDB going when a compaction fails. Left to itself it recovers only from ENOSPC, and after a quota's error, or
 * a bad block, it refuses every flush until it is opened again. A compaction that failed has changed nothing, so that
 * error is cleared, which only the C API can do. Thread-safe, for as long as its options are open.
 */
final class BackgroundErrors {
    private static final int COMPACTION = 1;

    // What RocksDB's threads leave for this object, in native memory.
    private static final long FAILED_COMPACTIONS = 0;
    private static final long STOPPED = Long.BYTES;

    private static final long ON_ERROR =
            RocksCApi.pointerTo(MethodHandles.lookup(), "onError", long.class, int.class, long.class);

    private static final long ON_COMPACTED =
            RocksCApi.pointerTo(MethodHandles.lookup(), "onCompacted", long.class, long.class, long.class);
    private static final Map<Long, Runnable> AFTER_COMPACTIONS = new ConcurrentHashMap<>();

    /** By the address of their state, which is all that RocksDB's threads are given. */
    private static final Map<Long, Consumer<StoreDamagedException>> LISTENERS = new ConcurrentHashMap<>();

    private final long state;

    BackgroundErrors(Options options) {
        state = (long) RocksCApi.call(RocksCApi.function("calloc", 2), 2L, (long) Long.BYTES);
        // Each event needs a function, and this one does nothing with its arguments.
        long ignore = RocksCApi.addressOf("getpid");
        List<Object> arguments = new ArrayList<>(List.of(state, RocksCApi.addressOf("free")));
        arguments.addAll(List.of(ignore, ignore, ignore, ON_COMPACTED, ignore, ignore, ignore));
        arguments.addAll(List.of(ON_ERROR, ignore, ignore));
        Object listener = RocksCApi.call(
                RocksCApi.function("rocksdb_eventlistener_create", arguments.size()), arguments.toArray());
        RocksCApi.call(
                RocksCApi.procedure("rocksdb_options_add_eventlistener", 2), options.getNativeHandle(), listener);
    }

    /** The listener is told, on RocksDB's thread, of each bad table that a compaction meets. It must not throw. */
    void onDamage(Consumer<StoreDamagedException> listener) {
        LISTENERS.put(state, listener);
    }

    /** Likewise, once the list of tables has the outcome of each compaction. */
    void afterCompactions(Runnable listener) {
        AFTER_COMPACTIONS.put(state, listener);
    }

    /** Before its options are closed. */
    void stopListening() {
        AFTER_COMPACTIONS.remove(state);
        LISTENERS.remove(state);
    }

    /** RocksDB tries each again a second later. */
    long failedCompactions() {
        return RocksCApi.MEMORY.get(JAVA_LONG, state + FAILED_COMPACTIONS);
    }

    /** Whether it has met an error that it will not recover from, such as in writing its MANIFEST. */
    boolean hasStopped() {
        return RocksCApi.MEMORY.get(JAVA_LONG, state + STOPPED) != 0;
    }

    static long onError(long state, int reason, long status) {
        String message = messageOf(status);
        // By RocksDB's own words for it, which come before the system's.
        if (message.contains("No space left") || message.contains("Space limit")) {
            return 0;
        }
        if (LISTENERS.get(state) instanceof Consumer<StoreDamagedException> listener
                && RocksFailures.damageBehind(message) instanceof StoreDamagedException damage) {
            listener.accept(damage);
        }
        if (reason == COMPACTION) {
            RocksCApi.call(RocksCApi.procedure("rocksdb_reset_status", 1), status);
        }
        long counter = state + (reason == COMPACTION ? FAILED_COMPACTIONS : STOPPED);
        RocksCApi.MEMORY.set(JAVA_LONG, counter, RocksCApi.MEMORY.get(JAVA_LONG, counter) + 1);
        return 0;
    }

    static long onCompacted(long state, long database, long compaction) {
        if (AFTER_COMPACTIONS.get(state) instanceof Runnable listener) {
            listener.run();
        }
        return 0;
    }

    private static String messageOf(long status) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment place = arena.allocate(JAVA_LONG);
            RocksCApi.call(RocksCApi.procedure("rocksdb_status_ptr_get_error", 2), status, place.address());
            long text = place.get(JAVA_LONG, 0);
            String message = text == 0 ? "" : RocksCApi.MEMORY.getString(text);
            RocksCApi.call(RocksCApi.procedure("rocksdb_free", 1), text);
            return message;
        }
    }
}
