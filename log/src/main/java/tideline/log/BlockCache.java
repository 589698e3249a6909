package tideline.log;

import java.lang.ref.SoftReference;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.WeightedCache;
import tideline.record.block.Block;

/**
 * Large blocks that more than one reader has wanted, kept parsed, so that a crowd of returning trains costs one pass
 * over the files. Every reader is on its way to the end of the log, so the earliest blocks go first. Thread-safe.
 */
final class BlockCache {
    private static final int SEGMENTS_KEPT = 24;
    private static final int LARGE_TO_A_SEGMENT = 64;
    private static final int MOST_READ_ONCE = 1_024;
    private static final int MOST_IDLE_ROUNDS = 10;

    /** Softly, since a small heap has better uses for the memory. */
    private record Kept(SoftReference<Block> block, long sizeBytes) {}

    private final TreeMap<Long, Kept> blocksByStart = new TreeMap<>();
    private final SequencedSet<Long> readOnce = new LinkedHashSet<>();
    private final long segmentBytes;
    private final WeightedCache<Long, Kept> cache;
    private int idleRounds;

    BlockCache(long segmentBytes) {
        this.segmentBytes = segmentBytes;
        this.cache = new WeightedCache<>(blocksByStart, SEGMENTS_KEPT * segmentBytes, Kept::sizeBytes);
    }

    /** Takes note of a block that was read from its file. */
    synchronized void offer(long start, Block block) {
        if (block.bytes().length < segmentBytes / LARGE_TO_A_SEGMENT) {
            return;
        }
        if (readOnce.add(start)) {
            if (readOnce.size() > MOST_READ_ONCE) {
                readOnce.removeFirst();
            }
            return;
        }
        idleRounds = 0;
        cache.put(start, new Kept(new SoftReference<>(block), TailCache.memoryOf(block)));
    }

    /** The block with the write at a position, and the position at which it starts. */
    synchronized Map.@Nullable Entry<Long, Block> holding(long position) {
        Map.Entry<Long, Kept> found = blocksByStart.floorEntry(position);
        Block block = found == null ? null : found.getValue().block().get();
        if (found == null || block == null || found.getKey() + block.writeCount() <= position) {
            return null;
        }
        idleRounds = 0;
        return Map.entry(found.getKey(), block);
    }

    /** Gives the memory back once the crowd has gone. About once a second. */
    synchronized void age() {
        if (++idleRounds == MOST_IDLE_ROUNDS) {
            cache.clear();
            readOnce.clear();
        }
    }
}
