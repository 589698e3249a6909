package tideline.log;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.record.block.Block;

/**
 * Shares out the missing writes of a damaged segment among its gaps. A write was logged after the earlier ticks of its
 * clock, and after that clock's parents. It counts for the first gap that this allows, so no block can overtake it.
 *
 * <p>A gap is named by the number of readable blocks before it.
 */
final class GapContents {
    private final Lineage lineage;
    private final CausalContext before;

    /** For each clock, how many blocks there are up to and including the one that begins with a tick. */
    private final Map<Long, NavigableMap<Long, Integer>> blocksThrough = new HashMap<>();

    /** How many blocks are known to have come before a write. */
    private final Map<Tag, Integer> blocksBefore = new TreeMap<>();

    private GapContents(List<Block> blocks, Lineage lineage, CausalContext before, ClockMap end) {
        this.lineage = lineage;
        this.before = before;
        var missing = new MissingWrites(before.copy());
        for (int index = 0; index < blocks.size(); index++) {
            TickRanges ranges = blocks.get(index).ranges();
            missing.pass(ranges);
            for (int i = 0; i < ranges.size(); i++) {
                blocksOf(ranges.clock(i)).put(ranges.firstTick(i), index + 1);
            }
        }
        missing.runEndsUpTo(end).forEach(this::place);
    }

    /**
     * What a gap and the earlier ones may have held.
     *
     * @param before writes that no gap needs to account for
     * @param end has all of the segment's writes up to the block after that gap. The less it has besides, the less is counted.
     */
    static ClockMap upTo(int gap, List<Block> blocks, Lineage lineage, CausalContext before, ClockMap end) {
        var ended = new CausalContext(lineage, end);
        int count = blocks.size();
        while (count > gap + 1 && !ended.covers(blocks.get(count - 1).ranges())) {
            count--;
        }
        return ClockMap.of(new GapContents(blocks.subList(0, count), lineage, before, end)
                .blocksBefore.entrySet().stream()
                        .filter(write -> write.getValue() <= gap)
                        .map(Map.Entry::getKey)
                        .toList());
    }

    /** Without recursion, since a writer may have thousands of clocks. */
    private void place(Tag missing) {
        Deque<Tag> open = new ArrayDeque<>(List.of(missing));
        while (open.peek() instanceof Tag write) {
            Map.Entry<Long, Integer> earlier = blocksOf(write.clock()).floorEntry(write.tick());
            List<Tag> parents = earlier == null ? parentsOf(write.clock()) : List.of();
            if (blocksBefore.keySet().containsAll(parents)) {
                int least = earlier == null ? 0 : earlier.getValue();
                blocksBefore.put(
                        open.pop(), parents.stream().map(blocksBefore::get).reduce(least, Math::max));
            } else {
                parents.forEach(open::push);
            }
        }
    }

    private List<Tag> parentsOf(long clock) {
        List<Tag> parents = lineage.knows(clock) ? lineage.require(clock).parents() : List.of();
        return parents.stream().filter(parent -> !before.covers(parent)).toList();
    }

    private NavigableMap<Long, Integer> blocksOf(long clock) {
        return blocksThrough.computeIfAbsent(clock, _ -> new TreeMap<>());
    }
}
