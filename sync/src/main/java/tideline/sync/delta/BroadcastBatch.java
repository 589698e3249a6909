package tideline.sync.delta;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.wire.ParcelMessage.Unsettled;

/**
 * A stretch of a depot's log, packed once for all its trains.
 *
 * <p>Most batches hold a few writes of each of those trains, which must not be logged there twice, and cutting one write
 * out of a block means packing all the others again. So the trains' uploads are moved to the front, into blocks that
 * their author can skip or cheaply cut, and the bulk of the batch suits every train as it is.
 *
 * @param next the log's position after it
 * @param newest the log's map at that position, if it is known
 * @param ownWrites those that the depot itself made
 * @param unsettled as they were when it was made
 */
record BroadcastBatch(
        List<Block> blocks, long next, @Nullable ClockMap newest, ClockMap ownWrites, Unsettled unsettled) {
    /**
     * Joins a stretch's blocks, with the uploads first.
     *
     * @param independent for each train whose writes depend on nothing else in this stretch, the last that it uploaded.
     *     Only those can be moved without showing anybody an effect before its cause.
     * @param allowsEcho whether trains with few writes here may share a block, and so be sent their own back
     */
    static List<Block> arrange(List<Block> logged, List<Tag> independent, boolean allowsEcho) {
        Map<Long, Long> movable = new HashMap<>();
        independent.forEach(last -> movable.put(last.clock(), last.tick()));
        Map<Long, List<Block>> uploads = new LinkedHashMap<>();
        List<Block> others = new ArrayList<>();
        for (Block block : logged) {
            TickRanges ranges = block.ranges();
            // A clock's first write depends on its parents, and a reserved stamp on the number of writes before it.
            if (ranges.size() == 1
                    && !Stamps.isReserved(block.highestStamp())
                    && ranges.openings().isEmpty()
                    && ranges.lastTick(0) <= movable.getOrDefault(ranges.clock(0), 0L)) {
                uploads.computeIfAbsent(ranges.clock(0), _ -> new ArrayList<>()).add(block);
            } else {
                others.add(block);
                movable.keySet().removeIf(clock -> ranges.indexOf(clock) >= 0);
            }
        }
        long allWrites = Blocks.writeCount(logged);
        List<Block> arranged = new ArrayList<>();
        List<Block> shared = new ArrayList<>();
        for (List<Block> upload : uploads.values()) {
            if (allowsEcho && BlockPacker.isSmallEcho(Blocks.writeCount(upload), allWrites)) {
                shared.addAll(upload);
            } else {
                arranged.addAll(BlockPacker.joinSmall(upload));
            }
        }
        arranged.addAll(Blocks.join(shared));
        arranged.addAll(BlockPacker.joinSmall(others));
        return arranged;
    }

    long sizeBytes() {
        return Blocks.sizeBytes(blocks);
    }

    /** For a train that holds nothing here but what it uploaded. Null if a block would have to be cut. */
    @Nullable
    BroadcastBatch without(@Nullable Tag uploaded, boolean allowsEcho) {
        List<Block> wanted = new ArrayList<>();
        long echoed = 0;
        for (Block block : blocks) {
            long held = uploaded == null ? 0 : heldOf(block.ranges(), uploaded);
            if (held < block.writeCount()) {
                wanted.add(block);
                echoed += held;
            }
        }
        return echoed == 0 || (allowsEcho && BlockPacker.isSmallEcho(echoed, Blocks.writeCount(blocks)))
                ? new BroadcastBatch(wanted, next, newest, ownWrites, unsettled)
                : null;
    }

    private static long heldOf(TickRanges ranges, Tag last) {
        int span = ranges.indexOf(last.clock());
        return span < 0 ? 0 : Math.max(0, Math.min(last.tick(), ranges.lastTick(span)) - ranges.firstTick(span) + 1);
    }
}
