package tideline.sync.commit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tideline.clock.CachedCausalContext;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.entry.StoredRecord;
import tideline.record.origin.RebuiltWrites;
import tideline.store.api.RecordCursor;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;
import tideline.sync.host.Environment;

/**
 * Disputed writes that damage has taken from the log, and that only the store still has. Finding them takes one pass over
 * every record. Blocks.
 */
final class StoredOriginals {
    private final TickSpan span;
    private final CachedCausalContext others;
    private final NavigableMap<Long, Key> keysByTick = new TreeMap<>();

    /** If the store is damaged too, it has only those before the damage. */
    StoredOriginals(Environment env, TickSpan span, View view) {
        this.span = span;
        others = new CachedCausalContext(span.allBut(view.applied(), env));
        try (RecordCursor records = view.all(null)) {
            while (records.next()) {
                writesIn(records.key(), records.stored())
                        .forEach(write -> keysByTick.put(write.tag().tick(), write.key()));
            }
        } catch (StoreDamagedException damage) {
            env.storeHealth().note(damage);
        }
    }

    /** The first few after a tick, or none if there are no more. */
    List<Write> readAfter(long tick, View view, int mostWrites, long mostBytes) {
        Map<Long, Write> read = new HashMap<>();
        List<Write> writes = new ArrayList<>();
        long bytes = 0;
        for (Map.Entry<Long, Key> next : keysByTick.tailMap(tick, false).entrySet()) {
            if (!read.containsKey(next.getKey())) {
                writesIn(next.getValue(), view.find(next.getValue()))
                        .forEach(write -> read.put(write.tag().tick(), write));
            }
            if (read.get(next.getKey()) instanceof Write write) {
                writes.add(write);
                bytes += write.heapBytes();
                if (writes.size() >= mostWrites || bytes >= mostBytes) {
                    break;
                }
            }
        }
        return writes;
    }

    private List<Write> writesIn(Key key, StoredRecord record) {
        return record.isWithin(others)
                ? List.of()
                : RebuiltWrites.of(key, record.reduceQuickly(), span.clock(), span::contains);
    }
}
