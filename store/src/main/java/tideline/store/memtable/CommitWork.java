package tideline.store.memtable;

import java.util.HashMap;
import java.util.Map;
import tideline.record.Key;
import tideline.record.origin.RecordEdits;
import tideline.store.api.TooHeavyException;

/** Counts the reading that one commit's edits need, before it is done, since all other writes wait for it. Thread-safe. */
final class CommitWork {
    /** To look up a field that an edit names takes about as long as to read so many bytes of its record. */
    private static final int FIELD_BYTES = 64;

    /** A byte of marks counts for this many that are read, which also keeps a commit's writes far smaller than a block. */
    private static final int MADE_WEIGHT = 8;

    private final Map<Key, Long> weights = new HashMap<>();
    private long leftBytes;

    CommitWork(long maxBytes) {
        leftBytes = maxBytes;
    }

    void add(RecordEdits record, long readBytes) {
        add(record.key(), readBytes + FIELD_BYTES * record.fields());
    }

    void addMade(Key key, long bytes) {
        add(key, MADE_WEIGHT * bytes);
    }

    synchronized void add(Key key, long bytes) {
        weights.merge(key, bytes, Long::sum);
        leftBytes -= bytes;
        if (leftBytes < 0) {
            throw refusal();
        }
    }

    synchronized TooHeavyException refusal() {
        return new TooHeavyException(new HashMap<>(weights));
    }
}
