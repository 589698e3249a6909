package tideline.base.budget;

import java.util.SequencedMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a map within a size, by evicting its first entries: the oldest of a linked map, or the lowest of a sorted one.
 * Unlike a library's cache it samples nothing and has no threads, so a simulation repeats exactly. Not thread-safe.
 */
public final class WeightedCache<K, V> {
    private final SequencedMap<K, V> entries;
    private final long maxBytes;
    private final ToLongFunction<V> weigher;
    private long sizeBytes;

    /**
     * @param entries empty. Its owner may go on reading it, but must change it only through this
     * @param weigher gives the same size for a value every time
     */
    public WeightedCache(SequencedMap<K, V> entries, long maxBytes, ToLongFunction<V> weigher) {
        this.entries = entries;
        this.maxBytes = maxBytes;
        this.weigher = weigher;
    }

    public @Nullable V get(K key) {
        return entries.get(key);
    }

    /** A key that was there already counts as new. */
    public void put(K key, V value) {
        remove(key);
        entries.put(key, value);
        sizeBytes += weigher.applyAsLong(value);
        while (sizeBytes > maxBytes) {
            sizeBytes -= weigher.applyAsLong(entries.pollFirstEntry().getValue());
        }
    }

    public void remove(K key) {
        V gone = entries.remove(key);
        if (gone != null) {
            sizeBytes -= weigher.applyAsLong(gone);
        }
    }

    public void clear() {
        entries.clear();
        sizeBytes = 0;
    }
}
