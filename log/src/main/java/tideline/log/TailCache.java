package tideline.log;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.record.block.Block;

/** The end of the log, kept parsed in memory because every live stream reads it. The oldest go first. Thread-safe. */
final class TailCache {
    private final TreeMap<Long, Block> blocksByStart = new TreeMap<>();
    private final long limitBytes;
    private long heldBytes;

    TailCache(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    synchronized void add(long start, Block block) {
        blocksByStart.put(start, block);
        heldBytes += memoryOf(block);
        while (heldBytes > limitBytes) {
            heldBytes -= memoryOf(blocksByStart.pollFirstEntry().getValue());
        }
    }

    /** The block with the write at a position that is before the log's end, and the position at which it starts. */
    synchronized Map.@Nullable Entry<Long, Block> holding(long position) {
        return blocksByStart.floorEntry(position);
    }

    static long memoryOf(Block block) {
        return 200L + block.bytes().length + 3L * Long.BYTES * block.ranges().size();
    }
}
