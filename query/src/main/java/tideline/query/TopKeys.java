package tideline.query;

import java.nio.ByteBuffer;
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

    private static final int OFFSET_CODE_BYTES = 21;

    /**
     * @param offsetCode of its first value, against the {@link #anchor}'s, if the two start alike. Keys whose codes differ
     *     are in the order of their codes.
     */
    private record Kept(SortKey key, byte @Nullable [] offsetCode) {}

    private final Sort sort;
    private final @Nullable SortKey after;
    private final int maxCount;
    private final UnaryOperator<SortKey> readWhole;
    private final NavigableSet<Kept> kept = new TreeSet<>(this::compareKept);
    private @Nullable SortKey firstDropped;

    /** The first key whose first value was cut short. Values that share a long start usually all share it. */
    private @Nullable SortKey anchor;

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
            kept.add(new Kept(cutShort(key), offsetCode(key)));
            lastOffered = null;
            if (kept.size() > maxCount) {
                firstDropped = kept.removeLast().key();
            }
        }
    }

    List<String> ids() {
        return kept.stream().map(each -> each.key().idText()).toList();
    }

    /** Where the next page starts, or null if there is none. */
    @Nullable
    Bookmark bookmark() {
        return firstDropped == null ? null : Bookmark.at(whole(kept.getLast().key()));
    }

    private int compareKept(Kept one, Kept other) {
        int order = one.offsetCode() instanceof byte[] mine && other.offsetCode() instanceof byte[] theirs
                ? sort.compareFirst(1, List.of(mine), List.of(theirs))
                : 0;
        return order != 0 ? order : compare(one.key(), other.key());
    }

    /** As in offset-value coding: which side of the anchor it is on, where the two first differ, and its next bytes. */
    private byte @Nullable [] offsetCode(SortKey key) {
        if (key.values().isEmpty() || key.values().getFirst().length < KEPT_BYTES) {
            return null;
        }
        anchor = anchor == null ? cutShort(key) : anchor;
        byte[] value = key.values().getFirst();
        if (!Arrays.equals(value, 0, KEPT_BYTES, anchor.values().getFirst(), 0, KEPT_BYTES)) {
            return null;
        }
        byte[] base = whole(anchor).values().getFirst();
        int side = Integer.signum(Collation.compare(value, base));
        int offset = side == 0 ? value.length : Arrays.mismatch(value, base);
        // The later that a value departs from the anchor's, the nearer to it that it is.
        ByteBuffer code =
                ByteBuffer.allocate(OFFSET_CODE_BYTES).put((byte) (side + 1)).putInt(side > 0 ? ~offset : offset);
        code.put(value, offset, Math.min(code.remaining(), value.length - offset));
        return Arrays.copyOf(code.array(), code.position());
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
