package tideline.sync.wire;

import java.util.List;
import java.util.function.Supplier;
import tideline.clock.ClockMap;
import tideline.record.block.Block;

/** Gives the blocks of a stream the seals that one peer needs. */
public interface Sealer {
    /** For a peer that needs none, or could not read them. */
    Sealer NONE = new Sealer() {
        @Override
        public Block open(Block stored) {
            return stored.unsealed();
        }

        @Override
        public Block seal(Block packed, Supplier<ClockMap> before) {
            return packed.unsealed();
        }

        @Override
        public void introduceSignersOf(List<Block> blocks) {}
    };

    /** Takes off any seals that need not outlast repacking. From any thread. */
    Block open(Block stored);

    /**
     * The block as it will go. Blocks.
     *
     * @param before gives a map that has all its causes, and that the peer will hold once it has the block
     */
    Block seal(Block packed, Supplier<ClockMap> before);

    /** Sends those certificates and base maps that the peer will need for these blocks, and has not had on this link. On the loop. */
    void introduceSignersOf(List<Block> blocks);
}
