package tideline.query;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tideline.record.Key;

/**
 * The first keys after a bookmark, out of any number that are offered in any order. A sort value may be a megabyte, so
 * only its start is kept. In the rare case that two starts are equal, their records are read again.
 */
public final class TopKeys {
    /** More than an index keeps of a value, so that an entry and a {@link #cutoff} can be compared as they are. */
    private static final int KEPT_BYTES = 256;

    /** The objects around each key. */
    private static final int OVERHEAD_BYTES = 100;

    private final Sort sort;
    private final @Nullable SortKey after;
    private final int maxCount;
    private final UnaryOperator<SortKey> readWhole;
    private final NavigableSet<SortKey> kept = new TreeSet<>(this::compare);
    private @Nullable SortKey firstDropped;

    /** It is compared with a dozen others on its way in, so it is not read again for each. */
    private @Nullable SortKey lastOffered;

    /** @param readWhole gives back the values that were cut short */
    TopKeys(Sort sort, @Nullable SortKey after, int maxCount, UnaryOperator<SortKey> readWhole) {
        this.sort = sort;
        this.after = after;
        this.maxCount = maxCount;
        this.readWhole = readWhole;
    }

    static long mostBytes(Sort sort, int maxCount) {
        return (long) maxCount
                * (OVERHEAD_BYTES + Key.MAX_ID_BYTES + sort.fields().size() * (KEPT_BYTES + 24L));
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
                && (firstDropped == null || compare(key, firstDropped) < 0);
    }

    void offer(SortKey key) {
        if (wants(key)) {
            lastOffered = key;
            kept.add(cutShort(key));
            lastOffered = null;
            if (kept.size() > maxCount) {
                firstDropped = kept.removeLast();
            }
        }
    }

    List<String> ids() {
        return kept.stream().map(SortKey::idText).toList();
    }

    /** Where the next page starts, or null if there is none. */
    @Nullable
    Bookmark bookmark() {
        return firstDropped == null ? null : Bookmark.at(whole(kept.getLast()));
    }

    private int compare(SortKey one, SortKey other) {
        for (int i = 0; i < one.values().size(); i++) {
            byte[] mine = one.values().get(i);
            byte[] theirs = other.values().get(i);
            int differAt = Arrays.mismatch(mine, theirs);
            if (differAt >= 0 && differAt < KEPT_BYTES) {
                break;
            }
            if (mine.length >= KEPT_BYTES) {
                return sort.compare(whole(one), whole(other));
            }
        }
        return sort.compare(one, other);
    }

    private SortKey whole(SortKey key) {
        if (lastOffered != null && Arrays.equals(lastOffered.id(), key.id())) {
            return lastOffered;
        }
        return key.values().stream().anyMatch(value -> value.length == KEPT_BYTES) ? readWhole.apply(key) : key;
    }

    private static SortKey cutShort(SortKey key) {
        return new SortKey(
                key.values().stream()
                        .map(value -> value.length > KEPT_BYTES ? Arrays.copyOf(value, KEPT_BYTES) : value)
                        .toList(),
                key.id());
    }
}
