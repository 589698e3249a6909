package tideline.sync.slice;

import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.WeightedCache;
import tideline.record.block.Block;
import tideline.record.block.DecodedBlock;

/** The blocks that were last decoded, so that all the streams which pass one together pay for it once. Thread-safe. */
final class DecodedCache {
    /** Whoever comes while it is being decoded waits for that. */
    private final class Entry {
        final Block block;
        private @Nullable Reference<DecodedBlock> kept;

        Entry(Block block) {
            this.block = block;
        }

        synchronized DecodedBlock decoded() {
            DecodedBlock decoded = kept == null ? null : kept.get();
            if (decoded == null) {
                decoded = block.decoded();
                count(block);
                // Softly, since a small heap has better uses for the memory.
                kept = new SoftReference<>(decoded);
            }
            return decoded;
        }
    }

    private final WeightedCache<Block, Entry> entries;

    private long uncountedWrites;

    DecodedCache(long mostBytes) {
        entries = new WeightedCache<>(
                new LinkedHashMap<>(), mostBytes, entry -> (long) entry.block.rawBytes() + entry.block.bytes().length);
    }

    DecodedBlock decoded(Block block) {
        return entryOf(block).decoded();
    }

    /** How many writes have been decoded since the last call. */
    synchronized long takeCount() {
        long writes = uncountedWrites;
        uncountedWrites = 0;
        return writes;
    }

    private synchronized void count(Block decoded) {
        uncountedWrites += decoded.writeCount();
    }

    synchronized void clear() {
        entries.clear();
    }

    private synchronized Entry entryOf(Block block) {
        Entry entry = entries.get(block);
        if (entry == null) {
            entry = new Entry(block);
            entries.put(block, entry);
        }
        return entry;
    }
}
