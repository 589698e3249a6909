package tideline.query.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.clock.Lineage;
import tideline.clock.Spans;
import tideline.log.Extent;
import tideline.log.Log;
import tideline.log.Read;
import tideline.query.index.Index.Effect;
import tideline.record.Key;
import tideline.record.block.Batch;
import tideline.record.block.Block;
import tideline.record.block.Blocks;

/**
 * Finds out from the log which records differ between two maps. It goes by the maps alone, so it needs telling of no
 * snapshot, truncation or repair: the log either accounts for the whole difference, or it does not.
 */
final class LogFollower {
    private static final int READ_BYTES = 64 << 10;
    private static final int MAX_WRITES_A_STEP = 20_000;
    private static final Comparator<Key> KEY_ORDER =
            Comparator.comparing(Key::collection).thenComparing(Key::id);

    /**
     * @param records for each, the indexes whose entries may have changed. The others care only if it is new.
     * @param upTo the map that the changes lead to, which is short of the one asked for if they were many
     */
    record Changes(SortedMap<Key, BitSet> records, ClockMap upTo) {}

    private final Log log;
    private final Lineage lineage;
    private final Coverage nothing;

    /** Every write before it is in the last map given out. */
    private volatile long position;

    LogFollower(Log log, Lineage lineage, ClockMap from) {
        this.log = log;
        this.lineage = lineage;
        this.nothing = new Coverage(lineage, ClockMap.EMPTY);
        this.position = log.find(new Coverage(lineage, from));
    }

    /** About how many logged writes it has yet to pass. From any thread. */
    long lagWrites() {
        return log.extent().end() - position;
    }

    /**
     * Null if the log lacks some of the writes between.
     *
     * @param from the map that it began at, or last gave out
     */
    @Nullable
    Changes next(ClockMap from, ClockMap to, List<Index> indexes) {
        Extent extent = log.extent();
        Coverage held = new Coverage(lineage, from);
        Coverage wanted = new Coverage(lineage, to);
        if (!held.covers(extent.oldest())) {
            return null;
        }
        SortedMap<Key, BitSet> records = new TreeMap<>(KEY_ORDER);
        List<Spans> passed = new ArrayList<>();
        long at = Math.max(position, extent.start());
        long decoded = 0;
        // The log runs ahead of the store, and local writes overtake remote ones, so what is wanted can have gaps.
        boolean isGapless = true;
        do {
            if (!(log.read(at, extent.end(), nothing, READ_BYTES) instanceof Read.Found(var blocks, long next))) {
                return null;
            }
            at = next - Blocks.writeCount(blocks);
            for (Block block : blocks) {
                if (wanted.overlap(block.spans()) > held.overlap(block.spans())) {
                    if (!held.admits(block.spans())) {
                        // The last changes that were given out were never applied.
                        return null;
                    }
                    note(block.batch(), indexes, records);
                    decoded += block.writeCount();
                    passed.add(block.spans());
                    held.add(block.spans());
                }
                at += block.writeCount();
                isGapless &= wanted.covers(block.spans());
                position = isGapless ? at : position;
                if (isGapless && decoded >= MAX_WRITES_A_STEP && !held.covers(to)) {
                    return new Changes(records, passed.stream().reduce(from, ClockMap::advance, (_, last) -> last));
                }
            }
        } while (at < extent.end() && !held.covers(to));
        return held.covers(to) ? new Changes(records, to) : null;
    }

    private static void note(Batch batch, List<Index> indexes, SortedMap<Key, BitSet> records) {
        for (int row = 0; row < batch.size(); row++) {
            String collection = batch.shape(row).collection();
            BitSet changed = null;
            for (int i = 0; i < indexes.size(); i++) {
                Effect effect =
                        indexes.get(i).covers(collection) ? indexes.get(i).effectOf(batch, row) : Effect.NONE;
                if (effect != Effect.NONE) {
                    if (changed == null) {
                        String id = new String(batch.text(), batch.idOffset(row), batch.idLength(row), UTF_8);
                        changed = records.computeIfAbsent(new Key(collection, id), _ -> new BitSet());
                    }
                    changed.set(i, changed.get(i) || effect == Effect.CHANGES);
                }
            }
        }
    }
}
