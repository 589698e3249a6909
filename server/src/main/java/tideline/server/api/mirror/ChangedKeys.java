package tideline.server.api.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Set;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.log.Log;
import tideline.log.LogExtent;
import tideline.log.LogRead;
import tideline.record.Key;
import tideline.record.block.DecodedBlock;
import tideline.record.range.RangeSet;
import tideline.store.api.RangeView;
import tideline.sync.host.Storage;

/** Reads from the log which records of some ranges were written between two maps. It holds no blocks between calls. */
final class ChangedKeys {
    private static final int READ_BYTES = 64 << 10;

    private final Log log;
    private final RangeSet ranges;
    private final CausalContext from;
    private final CausalContext to;
    private final long end;
    private long position;
    private boolean isCovered;

    /** @param to the map of a view that is open already */
    ChangedKeys(Storage storage, RangeSet ranges, ClockMap from, ClockMap to) {
        this.log = storage.log();
        this.ranges = ranges;
        this.from = new CausalContext(storage.lineage(), from);
        this.to = new CausalContext(storage.lineage(), to);
        // In this order, so that no truncation can pass unseen. Readers see a snapshot before the log's maps tell of
        // it.
        position = log.find(this.from);
        LogExtent extent = log.extent();
        end = extent.end();
        isCovered =
                this.from.covers(extent.oldest()) && new CausalContext(storage.lineage(), extent.newest()).covers(to);
    }

    /** Whether the log has had all of the writes so far. */
    boolean isCovered() {
        return isCovered;
    }

    /** Adds the keys in the next short stretch of the log. False if there is none, or it cannot be read. */
    boolean addSome(Set<Key> keys) {
        if (!isCovered || position >= end) {
            return false;
        }
        if (log.read(position, end, from, READ_BYTES) instanceof LogRead.Found found) {
            found.blocks().stream()
                    .filter(block -> to.overlap(block.ranges()) > 0)
                    .forEach(block -> add(block.decoded(), keys));
            position = found.next();
        } else {
            isCovered = false;
        }
        return isCovered;
    }

    private void add(DecodedBlock block, Set<Key> keys) {
        var before = new CachedCausalContext(from);
        for (int row = 0; row < block.size(); row++) {
            if (!before.covers(block.clock(row), block.tick(row))) {
                String id = new String(block.text(), block.idOffset(row), block.idLength(row), UTF_8);
                var key = new Key(block.shape(row).collection(), id);
                if (RangeView.shows(ranges, key)) {
                    keys.add(key);
                }
            }
        }
    }
}
