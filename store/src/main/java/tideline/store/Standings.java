package tideline.store;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.merge.Origin;
import tideline.record.merge.Standing;
import tideline.store.work.Workers;

/**
 * Whose values stand in the records that this replica's clients write often. A {@code keep} write must know that, and
 * the records that are written most cost most to read. But the origin knows what its own writes did, so it need read
 * such a record again only once somebody else has written to it. For the thread that prepares writes.
 */
final class Standings {
    private static final int SEEN_KEYS = 1 << 14;

    /** Fewer are read sooner than another thread can be woken. */
    private static final int KEYS_TO_A_READER = 100;

    private static final int MOST_READERS = 8;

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
        Map<Key, Standing> used = findAll(Origin.keysToRead(edits), key -> find(key, view, writer, first.clock()));
        List<Write> writes = Origin.prepare(edits, used, first, view.highestStamp(), wallMillis);
        edits.forEach(edit -> forget(edit.key()));
        used.forEach((key, standing) -> offer(key, new Known(standing, view.step(), standing.sizeBytes())));
        next = new Tag(first.clock(), first.tick() + writes.size());
        return writes;
    }

    /** Many are read on several threads, since each may have to wait for the disk. */
    private static Map<Key, Standing> findAll(List<Key> keys, Function<Key, Standing> find) {
        Map<Key, Standing> found = new ConcurrentHashMap<>(keys.size());
        int readers = Math.clamp(keys.size() / KEYS_TO_A_READER, 1, MOST_READERS);
        Executor threads = readers == 1 ? Runnable::run : ForkJoinPool.commonPool();
        CompletableFuture<?>[] reads = new CompletableFuture<?>[readers];
        for (int i = 0; i < readers; i++) {
            List<Key> share = keys.subList(i * keys.size() / readers, (i + 1) * keys.size() / readers);
            reads[i] = CompletableFuture.runAsync(() -> share.forEach(key -> found.put(key, find.apply(key))), threads);
        }
        Workers.await(CompletableFuture.allOf(reads));
        return found;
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
