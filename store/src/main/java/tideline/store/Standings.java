package tideline.store;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.merge.Origin;
import tideline.record.merge.Standing;

/**
 * Whose values stand in the records that this replica's clients write often. A {@code keep} write must know that, and
 * the records that are written most cost most to read. But the origin knows what its own writes did, so it need read
 * such a record again only once somebody else has written to it. For the thread that prepares writes.
 */
final class Standings {
    private static final int SEEN_KEYS = 1 << 14;

    /** @param step when it was last right. It has taken in every local write since. */
    private record Known(Standing standing, long step, long sizeBytes) {}

    private final Lineage lineage;
    private final long maxBytes;
    private final LinkedHashMap<Key, Known> known = new LinkedHashMap<>();
    /** Hashes of recent keys. Most records are written once in a long while, and are not worth keeping. */
    private final int[] seen = new int[SEEN_KEYS];

    private long sizeBytes;
    private @Nullable Tag next;

    Standings(Lineage lineage, long maxBytes) {
        this.lineage = lineage;
        this.maxBytes = maxBytes;
    }

    /** As {@link Store#prepare}. */
    List<Write> prepare(ContentsView view, List<Edit> edits, String writer, Tag first, long wallMillis) {
        // Otherwise the last writes were never logged, and what is known has taken them in all the same.
        if (!first.equals(next)) {
            known.clear();
            sizeBytes = 0;
        }
        next = null;
        Map<Key, Standing> used = new HashMap<>();
        Origin origin = new Origin(key -> used.computeIfAbsent(key, _ -> find(key, view, writer, first.clock())));
        List<Write> writes = origin.prepare(edits, first, view.highestStamp(), wallMillis);
        edits.forEach(edit -> forget(edit.key()));
        used.forEach((key, standing) -> offer(key, new Known(standing, view.step(), standing.sizeBytes())));
        next = new Tag(first.clock(), first.tick() + writes.size());
        return writes;
    }

    private Standing find(Key key, ContentsView view, String writer, long clock) {
        Known last = known.get(key);
        return last != null && view.isWrittenOnlyBy(clock, key, last.step())
                ? last.standing()
                : new Standing(view.state(key), lineage, writer);
    }

    private void offer(Key key, Known latest) {
        int hash = key.hashCode();
        int slot = (hash * 0x9e3779b9) >>> Integer.numberOfLeadingZeros(SEEN_KEYS - 1);
        if (seen[slot] == hash) {
            known.put(key, latest);
            sizeBytes += latest.sizeBytes();
        }
        seen[slot] = hash;
        while (sizeBytes > maxBytes) {
            forget(known.firstEntry().getKey());
        }
    }

    private void forget(Key key) {
        if (known.remove(key) instanceof Known gone) {
            sizeBytes -= gone.sizeBytes();
        }
    }
}
