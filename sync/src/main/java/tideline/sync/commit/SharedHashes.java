package tideline.sync.commit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tideline.sync.wire.Message.CompareWrites;

/**
 * The hashes of a depot's own writes, while its links compare them. After a restart every other depot is asked about the same
 * writes, which lie scattered over minutes of the log. Reading those once for each of 59 links held all of them up for a minute.
 * Thread-safe.
 */
public final class SharedHashes {
    private static final int MOST_QUESTIONS = 64;

    private volatile Map<TickSpan, List<Long>> bySpan = new HashMap<>();

    /** The hashes for one question about the start of a span. Blocks while any thread is reading them. */
    public synchronized List<Long> ofFirst(TickSpan span, Function<TickSpan, List<Long>> read) {
        Map<TickSpan, List<Long>> known = bySpan;
        if (known.size() > MOST_QUESTIONS) {
            known.clear();
        }
        // A read that was refused may work the next time.
        known.values().removeIf(List::isEmpty);
        return known.computeIfAbsent(span.through(span.afterTick() + CompareWrites.MOST_HASHES), read);
    }

    /** Does not block. */
    public void clear() {
        bySpan = new HashMap<>();
    }
}
