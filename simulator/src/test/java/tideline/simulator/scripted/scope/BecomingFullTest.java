package tideline.simulator.scripted.scope;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.log.Log;
import tideline.log.LogExtent;
import tideline.log.LogRead;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.range.RangeSet;

class BecomingFullTest extends RangeScript {
    @RepeatedTest(10)
    void noWriteAboveTheCutoffIsRepackedIntoASparseBlock() {
        startWith(NARROW);
        writeEvery(ofMillis(5));
        keepWriting(depot, train);
        changeScope(RangeSet.ALL);
        fleet.runUntil(() -> held().isAll());

        Log log = train.process().log();
        while (log.repack(Block.MAX_WRITES)) {}
        LogExtent extent = log.extent();
        var none = new CausalContext(new Lineage(), ClockMap.EMPTY);
        for (long position = extent.start(); position < extent.end(); ) {
            var read = (LogRead.Found) log.readAroundDamage(position, extent.end(), none, 1 << 20);
            ClockMap sparse = Blocks.lastTags(
                    read.blocks().stream().filter(Block::isSparse).toList());
            assertEquals(extent.oldest(), extent.oldest().union(sparse));
            position = read.next();
        }
        finishWith(RangeSet.ALL);
    }
}
