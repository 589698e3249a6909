package tideline.store.memtable;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.base.budget.WeightedCache;
import tideline.record.Key;
import tideline.record.merge.Entries;
import tideline.record.merge.RecordState;

/**
 * The large states that were read last. A record that the whole fleet contends for has thousands of entries in each of
 * dozens of runs and files, and with this a read goes through only the runs that came since the read before.
 */
public final class HotRecordCache {
    private static final int LEAST_BYTES = Thresholds.of(8 << 10, 200);

    private final WeightedCache<Key, Known> known;

    /**
     * @param state all that the store held of the record at a {@link StoreState#step}
     * @param reducedBytes its size when it was last reduced
     */
    record Known(RecordState state, long step, int reducedBytes) {}

    public HotRecordCache(long maxBytes) {
        known = new WeightedCache<>(new LinkedHashMap<>(), maxBytes, HotRecordCache::weigh);
    }

    /** A state that the contents' runs can bring up to date: not older than their disk, nor newer than they are. */
    synchronized @Nullable Known startFor(Key key, StoreState contents) {
        Known found = known.get(key);
        return found != null && found.step() >= contents.disk().step() && found.step() <= contents.step()
                ? found
                : null;
    }

    /** Keeps a state if it is worth it, and returns it or one that means the same. */
    RecordState offer(Key key, RecordState state, long step, @Nullable Known start) {
        int size = state.bytes().length;
        // A record that is large only because one write was has nothing to gain.
        if (start == null
                && (size < LEAST_BYTES || Entries.firstEntries(state.bytes(), 0, size, 1) > size - LEAST_BYTES / 8)) {
            return state;
        }
        if (start != null && size <= start.reducedBytes() + Math.max(LEAST_BYTES, start.reducedBytes() / 4)) {
            keep(key, new Known(state, step, start.reducedBytes()));
            return state;
        }
        RecordState reduced = state.reduced();
        keep(key, new Known(reduced, step, reduced.bytes().length));
        return reduced;
    }

    private synchronized void keep(Key key, Known latest) {
        Known before = known.get(key);
        if (before == null || before.step() <= latest.step()) {
            known.put(key, latest);
        }
    }

    private static int weigh(Known one) {
        return Math.max(LEAST_BYTES, one.state().bytes().length);
    }
}
