package tideline.sync.fork;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.Reduction;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;

/**
 * The records in which some ticks of one clock have left anything. A write changes only one record, so a value under its tag in
 * another record proves a {@linkplain Forks fork}, however long ago the tombstones were reclaimed. It takes a pass over the store
 * to fill an index. For one thread at a time.
 */
public final class TickIndex {
    /** Over all the indexes of one pass. */
    public static final int MOST_TICKS = 1 << 17;

    private static final int STEP_BYTES = 1 << 20;

    /** What a key counts for at least, which bounds a step over deleted records. */
    private static final int LEAST_RECORD_BYTES = 64;

    private record Place(Key key, boolean hasValue) {}

    private final NavigableMap<Long, Place> places = new TreeMap<>();
    private final int mostTicks;
    private TickSpan span;

    public TickIndex(TickSpan span, int mostTicks) {
        this.span = span;
        this.mostTicks = mostTicks;
    }

    /**
     * Adds the next few records to each index. Blocks.
     *
     * @param after null to start at the first
     * @return the last key that was read, or null at the end of the store
     */
    public static @Nullable Key fillSome(List<TickIndex> indexes, View view, @Nullable Key after) {
        try (RecordCursor records = view.all(after)) {
            for (long bytes = 0; records.next(); ) {
                add(records.key(), records.stored().reduceQuickly(), indexes);
                bytes += Math.max(LEAST_RECORD_BYTES, records.stored().sizeBytes());
                if (bytes >= STEP_BYTES) {
                    return records.key();
                }
            }
        }
        return null;
    }

    /** An index that runs out of room gives up its highest ticks. */
    public boolean covers(TickSpan ticks) {
        return ticks.clock() == span.clock()
                && ticks.afterTick() >= span.afterTick()
                && ticks.lastTick() <= span.lastTick();
    }

    public int size() {
        return places.size();
    }

    @Nullable
    Key keyOf(long tick) {
        return places.get(tick) instanceof Place place ? place.key() : null;
    }

    /** Whether another record has a value under this write's tag. */
    boolean hasRivalOf(Write write) {
        return write.tag().clock() == span.clock()
                && places.get(write.tag().tick()) instanceof Place place
                && place.hasValue()
                && !place.key().equals(write.key());
    }

    private static void add(Key key, Reduction record, List<TickIndex> indexes) {
        for (var some = new ByteWriter(); record.appendSome(STEP_BYTES, some); some = new ByteWriter()) {
            for (var entry = new EntryScanner(some.buffer(), 0, some.size()); entry.next(); ) {
                for (TickIndex index : indexes) {
                    index.add(key, entry);
                }
            }
        }
    }

    private void add(Key key, EntryScanner entry) {
        boolean isValue = !entry.isTombstone();
        long clock = isValue ? entry.clock : entry.removerClock;
        long tick = isValue ? entry.tick : entry.removerTick;
        if (clock == span.clock() && span.contains(tick) && !entry.removesItsRemover()) {
            places.merge(tick, new Place(key, isValue), (known, next) -> known.hasValue() ? known : next);
            if (places.size() > mostTicks) {
                span = new TickSpan(
                        clock, span.afterTick(), places.pollLastEntry().getKey() - 1);
            }
        }
    }
}
