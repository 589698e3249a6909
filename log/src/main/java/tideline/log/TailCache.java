package tideline.log;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.WeightedCache;
import tideline.record.block.Block;

/** The end of the log, kept parsed in memory because every live stream reads it. The oldest go first. Thread-safe. */
final class TailCache {
    private final TreeMap<Long, Block> blocksByStart = new TreeMap<>();
    private final WeightedCache<Long, Block> cache;

    TailCache(long limitBytes) {
        cache = new WeightedCache<>(blocksByStart, limitBytes, TailCache::memoryOf);
    }

    synchronized void add(long start, Block block) {
        cache.put(start, block);
    }

    /** The block with the write at a position that is before the log's end, and the position at which it starts. */
    synchronized Map.@Nullable Entry<Long, Block> holding(long position) {
        return blocksByStart.floorEntry(position);
    }

    static long memoryOf(Block block) {
        return 200L + block.bytes().length + 3L * Long.BYTES * block.ranges().size();
    }
}
