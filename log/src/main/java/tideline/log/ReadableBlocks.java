package tideline.log;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.Disk;
import tideline.clock.ClockMap;
import tideline.record.block.Block;

/**
 * The committed blocks that can still be read from a segment that may be damaged, in order.
 *
 * @param unbroken how many of them come before the first gap
 */
record ReadableBlocks(List<Block> blocks, int unbroken) {
    private record Found(long end, Block block) {}

    static ReadableBlocks of(Disk.File file, SegmentName name) {
        LogFrameReader frames = new LogFrameReader(file, name.number(), 0);
        List<Found> found = new ArrayList<>();
        int unbroken = Integer.MAX_VALUE;
        long committedEnd = name.packed() ? Long.MAX_VALUE : 0;
        long lastGap = -1;
        while (true) {
            long offset = frames.offset();
            LogFrame frame = frames.next();
            if (frame == null) {
                unbroken = Math.min(unbroken, found.size());
                lastGap = offset;
                frame = frames.search();
            }
            if (frame == null) {
                break;
            }
            if (frame.kind() == LogFrame.Kind.DATA) {
                found.add(new Found(frames.offset(), Block.parse(frame.payload())));
            }
            // A mark with a gap in its commit may be the surviving piece of a torn tail, which was never confirmed.
            boolean wholeCommit = frame.kind() == LogFrame.Kind.COMMIT && lastGap < frame.syncedThrough();
            committedEnd = Math.max(committedEnd, wholeCommit ? frames.offset() : frame.syncedThrough());
        }
        long end = committedEnd;
        List<Block> blocks =
                found.stream().filter(each -> each.end <= end).map(Found::block).toList();
        return new ReadableBlocks(blocks, Math.min(unbroken, blocks.size()));
    }

    /** Null if the segment's head is damaged. */
    static @Nullable SegmentHead headOf(Disk.File file, SegmentName name) {
        try {
            LogFrameReader frames = new LogFrameReader(file, name.number(), 0);
            return SegmentHead.readFrom(frames.head(name.file()), ClockMap.EMPTY);
        } catch (MalformedException _) {
            return null;
        }
    }
}
