package tideline.sync.delta;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.record.block.Block;
import tideline.record.block.DecodedBlock;
import tideline.record.block.Needs;
import tideline.record.block.Seal;

/**
 * What one seal says must come before a block from a train. The train may have cut the block that was signed, so that also
 * takes in any earlier rows of the original which it has left out or moved.
 *
 * @param signed the writes of the original
 * @param leftOut those earlier rows, and all that the original's clocks had written before it
 * @param leading the block's own rows before the first of the original's
 */
public record SealedOrder(TickRanges signed, Needs needs, ClockMap leftOut, ClockMap leading) {
    /** Takes the seal at its word. A false one only delays the writes of the train that sent it. From any thread. */
    static SealedOrder of(Seal seal, Block bearer) {
        if (!(seal.original() instanceof Block original)) {
            return new SealedOrder(bearer.ranges(), seal.needs(), ClockMap.EMPTY, ClockMap.EMPTY);
        }
        List<Tag> borne = tagsOf(bearer.peek());
        Map<Tag, Integer> rows = new HashMap<>();
        borne.forEach(tag -> rows.put(tag, rows.size()));
        List<Tag> leftOut = predecessorsOf(original.ranges());
        int firstOfTheLater = borne.size();
        for (Tag tag : tagsOf(original.decoded()).reversed()) {
            int row = rows.getOrDefault(tag, borne.size());
            if (row > firstOfTheLater) {
                leftOut.add(tag);
            }
            firstOfTheLater = Math.min(firstOfTheLater, row);
        }
        return new SealedOrder(
                original.ranges(), seal.needs(), ClockMap.of(leftOut), ClockMap.of(borne.subList(0, firstOfTheLater)));
    }

    /**
     * The writes that a replica must hold before it logs the block.
     *
     * @param base the needs' base map, or as much of it as may be lacking
     */
    public ClockMap causes(ClockMap base) {
        return base.union(needs.more())
                .where(tag -> signed.indexOf(tag.clock()) < 0)
                .union(leftOut)
                .notPlainlyIn(leading);
    }

    private static List<Tag> predecessorsOf(TickRanges ranges) {
        List<Tag> tags = new ArrayList<>();
        for (int i = 0; i < ranges.size(); i++) {
            if (ranges.firstTick(i) > 1) {
                tags.add(new Tag(ranges.clock(i), ranges.firstTick(i) - 1));
            }
        }
        ranges.openings().stream()
                .flatMap(opening -> opening.parents().stream())
                .filter(parent -> ranges.indexOf(parent.clock()) < 0)
                .forEach(tags::add);
        return tags;
    }

    private static List<Tag> tagsOf(DecodedBlock block) {
        return IntStream.range(0, block.size())
                .mapToObj(row -> new Tag(block.clock(row), block.tick(row)))
                .toList();
    }
}
