package tideline.log.run;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tideline.clock.CausalContext;
import tideline.clock.Lineage;
import tideline.clock.TickRanges;
import tideline.log.Checkpoint;
import tideline.log.Log;
import tideline.log.LogRead;
import tideline.record.block.Block;
import tideline.record.block.DecodedBlock;
import tideline.record.range.RangeSet;
import tideline.record.run.SortedWrites;

/** Reads the log between two positions, and sorts it in pieces that fit in memory. */
record LogSorter(Log log, Lineage lineage, long pieceRawBytes) {
    record Piece(SortedStretch sorted, List<DecodedBlock> blocks, long rawBytes) {}

    /** False if it stopped early, because some of the stretch is gone or damaged, or a snapshot was installed within it. */
    boolean sort(Checkpoint from, long end, Consumer<Piece> each) {
        var passed = new CausalContext(lineage, from.held());
        Checkpoint start = from;
        List<SortedWrites.Part> parts = new ArrayList<>();
        long rawBytes = 0;
        for (long position = from.position(); position < end; ) {
            if (!(log.read(position, end, passed, Integer.MAX_VALUE) instanceof LogRead.Found found)
                    || found.blocks().isEmpty()) {
                return false;
            }
            for (Block block : found.blocks()) {
                if (!passed.admits(block.ranges())) {
                    return false;
                }
                // A block that has just been repacked can reach back into the read before.
                TickRanges taken = block.ranges().after(passed);
                passed.add(taken);
                parts.add(new SortedWrites.Part(block.peek(), taken));
                position += taken.writeCount();
                rawBytes += block.rawBytes();
                if (rawBytes >= pieceRawBytes || position >= end) {
                    var writes = new SortedWrites(start.held(), parts, RangeSet.ALL);
                    each.accept(new Piece(
                            new SortedStretch(writes, position),
                            parts.stream().map(SortedWrites.Part::block).toList(),
                            rawBytes));
                    start = new Checkpoint(position, writes.stretch().end());
                    parts.clear();
                    rawBytes = 0;
                }
            }
        }
        return true;
    }
}
