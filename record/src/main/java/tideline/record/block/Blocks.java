package tideline.record.block;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import tideline.clock.Clock;
import tideline.clock.Coverage;
import tideline.clock.Lineage;
import tideline.clock.MalformedException;
import tideline.clock.Spans;
import tideline.record.Write;

/** Makes blocks, from writes or from other blocks. The order of the writes is always kept. */
public final class Blocks {
    private static final int FULL_TEXT_BYTES = 3 << 20;

    private Blocks() {}

    /**
     * Packs writes into as few blocks as hold them.
     *
     * @throws MalformedException if a write is one that peers would refuse, or a clock's ticks are not consecutive
     */
    public static List<Block> encode(List<Write> writes, Lineage lineage) {
        return pack(writes, lineage::require);
    }

    /** Makes a few large blocks from many small consecutive ones. */
    public static List<Block> join(List<Block> blocks) {
        return repack(blocks, _ -> true);
    }

    /** As {@link #join}, leaving out the writes that are held. */
    public static List<Block> without(List<Block> blocks, Coverage held) {
        return repack(blocks, write -> !held.covers(write.tag()));
    }

    private static List<Block> repack(List<Block> blocks, Predicate<Write> wanted) {
        Map<Long, Clock> openings = new HashMap<>();
        List<Write> writes = new ArrayList<>();
        for (Block block : blocks) {
            block.spans().openings().forEach(opening -> openings.put(opening.id(), opening));
            block.writes().stream().filter(wanted).forEach(writes::add);
        }
        return pack(writes, openings::get);
    }

    private static List<Block> pack(List<Write> writes, LongFunction<Clock> openingOf) {
        List<Block> blocks = new ArrayList<>();
        for (int from = 0; from < writes.size(); ) {
            BatchBuilder builder = new BatchBuilder(Math.min(Block.MAX_WRITES, writes.size() - from));
            int to = from;
            while (to < writes.size() && builder.size() < Block.MAX_WRITES && builder.textBytes() < FULL_TEXT_BYTES) {
                builder.add(writes.get(to++));
            }
            Batch batch = builder.build();
            batch.check();
            blocks.add(Block.encode(
                    batch,
                    Spans.of(writes.subList(from, to).stream().map(Write::tag).toList(), openingOf)));
            from = to;
        }
        return blocks;
    }
}
