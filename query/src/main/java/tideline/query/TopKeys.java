package tideline.query;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The first keys after a bookmark, out of any number that are offered in any order. It is bounded in bytes as well as
 * in count, so with very long sort values it keeps fewer than were asked for, and the caller goes round again.
 */
public final class TopKeys {
    private final Sort sort;
    private final @Nullable SortKey after;
    private final int maxCount;
    private final long maxBytes;
    private final NavigableSet<SortKey> kept;
    private long sizeBytes;

    /** The first key that was dropped for want of room. Nothing beyond it may be kept, or the result would have a gap. */
    private @Nullable SortKey firstDropped;

    TopKeys(Sort sort, @Nullable SortKey after, int maxCount, long maxBytes) {
        this.sort = sort;
        this.after = after;
        this.maxCount = maxCount;
        this.maxBytes = maxBytes;
        this.kept = new TreeSet<>(sort);
    }

    /** The bookmark, exclusive. */
    public @Nullable SortKey after() {
        return after;
    }

    /** A key from which on no more are wanted, or null while all are. Having one proves that the result goes on. */
    public @Nullable SortKey cutoff() {
        return firstDropped;
    }

    public boolean wants(SortKey key) {
        return (after == null || sort.compare(key, after) > 0)
                && (firstDropped == null || sort.compare(key, firstDropped) < 0);
    }

    void offer(SortKey key) {
        if (wants(key) && kept.add(key)) {
            sizeBytes += key.sizeBytes();
            while (kept.size() > maxCount || (sizeBytes > maxBytes && kept.size() > 1)) {
                firstDropped = kept.removeLast();
                sizeBytes -= firstDropped.sizeBytes();
            }
        }
    }

    List<SortKey> inOrder() {
        return List.copyOf(kept);
    }
}
