package tideline.sync.slice;

import tideline.clock.TickRanges;
import tideline.record.block.Block;

/** The part of a logged block that a peer lacks, which is not empty. */
record LackedWrites(Block block, TickRanges ranges) {}
