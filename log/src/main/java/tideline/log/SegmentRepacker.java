package tideline.log;

import java.util.ArrayList;
import java.util.List;
import tideline.record.block.Block;
import tideline.record.block.Blocks;

/** Joins a segment's small blocks, which compress badly, and leaves its large and its sparse ones as they are. */
record SegmentRepacker(int largeWrites) {
    private static final int LARGE_RAW_BYTES = 3 << 20;

    /** Bounds the memory that joining takes, since a segment may decode to a thousand times its size. */
    private static final int MOST_JOINED_RAW_BYTES = 16 << 20;

    /** Whether a quarter of the bytes are in small blocks that have a small block before them. */
    boolean isWorthwhile(List<Block> blocks) {
        long allBytes = 0;
        long joinableBytes = 0;
        for (int i = 0; i < blocks.size(); i++) {
            int bytes = blocks.get(i).bytes().length;
            allBytes += bytes;
            joinableBytes += i > 0 && isSmall(blocks.get(i - 1)) && isSmall(blocks.get(i)) ? bytes : 0;
        }
        return joinableBytes > allBytes / 4;
    }

    List<Block> of(List<Block> blocks) {
        List<Block> repacked = new ArrayList<>();
        for (int from = 0; from < blocks.size(); ) {
            List<Block> run = blocks.subList(from, endOfRun(blocks, from));
            repacked.addAll(run.size() == 1 ? run : Blocks.join(run));
            from += run.size();
        }
        return repacked;
    }

    private int endOfRun(List<Block> blocks, int from) {
        int end = from;
        long rawBytes = 0;
        while (end < blocks.size() && isSmall(blocks.get(end)) && rawBytes < MOST_JOINED_RAW_BYTES) {
            rawBytes += blocks.get(end++).rawBytes();
        }
        return Math.max(end, from + 1);
    }

    private boolean isSmall(Block block) {
        return !block.isSparse() && block.writeCount() < largeWrites && block.rawBytes() < LARGE_RAW_BYTES;
    }
}
