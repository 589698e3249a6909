package tideline.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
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

    private final Map<Integer, List<Tag>> byGap = new HashMap<>();

    /**
     * @param before writes that no gap needs to account for
     * @param end has all of the segment's writes
     */
    GapContents(List<Block> blocks, NavigableSet<Integer> gaps, Lineage lineage, CausalContext before, ClockMap end) {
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
        blocksBefore.forEach((write, count) -> {
            if (gaps.ceiling(count) instanceof Integer gap) {
                byGap.computeIfAbsent(gap, _ -> new ArrayList<>()).add(write);
            }
        });
    }

    /** What a gap may have held, besides what the earlier ones may have. */
    ClockMap of(int gap) {
        return ClockMap.of(byGap.getOrDefault(gap, List.of()));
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
