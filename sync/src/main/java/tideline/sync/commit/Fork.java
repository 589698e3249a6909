package tideline.sync.commit;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import tideline.clock.TickSet;
import tideline.record.Write;
import tideline.record.block.Block;

/** Writes that must be written again under new tags, since their own name other writes somewhere. */
public sealed interface Fork {
    /**
     * The set that this replica holds, whoever wrote it, and what a peer has given of its other set.
     *
     * @param differing ticks that name other writes at the peer
     * @param ours the ticks whose writes here are copied
     * @param endTick any later ticks here are of the other set
     * @param spared those of ours that need no copy after all
     * @param theirs copies of what stands of the peer's writes, under tags that mean nothing
     * @param holder the peer's name if it could not give all of those, and otherwise null
     * @param mayCostStore false if the fork is only suspected, or if the peer is a caller, who may be a thief
     */
    record Own(
            TickSpan differing,
            TickSpan ours,
            long endTick,
            TickSet spared,
            List<Block> theirs,
            @Nullable String holder,
            boolean mayCostStore)
            implements Fork {
        public Own withTheirs(List<Block> copies) {
            return new Own(differing, ours, endTick, spared, copies, holder, mayCostStore);
        }

        Own withOurs(TickSpan fewer) {
            return new Own(differing, fewer, endTick, spared, theirs, holder, mayCostStore);
        }
    }

    /**
     * What a comparison with some records has found.
     *
     * @param plan is given a random number on the commit lane, and gives all the writes of each new clock
     * @param done is told whether the records could be read
     */
    record Repair(LongFunction<List<List<Write>>> plan, Consumer<Boolean> done) implements Fork {}
}
