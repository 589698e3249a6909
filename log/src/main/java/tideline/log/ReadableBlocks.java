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
 * @param gapsAt how many of them come before each gap that has a block after it
 * @param gapsEnd the offset at which the last gap that had a committed frame in it ends, or 0
 * @param wasRefused whether the disk refused some of it, so that another reading may find more
 * @param hasSyncMarker whether it is known to end where these blocks do
 */
record ReadableBlocks(
        List<Block> blocks, List<Integer> gapsAt, long gapsEnd, boolean wasRefused, boolean hasSyncMarker) {

    private record Found(long end, Block block) {}

    private record Gap(long start, long end) {}

    /** @param committedBytes how much of the file is known by other means to have been committed */
    static ReadableBlocks of(Disk disk, SegmentName name, long committedBytes) {
        try (TolerantFile file = TolerantFile.withCopies(disk, name.file())) {
            return read(file, name, name.packed() ? Long.MAX_VALUE : committedBytes);
        }
    }

    /** Null if the segment's head is damaged or refused. */
    static @Nullable SegmentHead headOf(Disk disk, SegmentName name) {
        try (TolerantFile file = TolerantFile.withCopies(disk, name.file())) {
            LogFrameReader frames = new LogFrameReader(file, name.number(), 0);
            return SegmentHead.readFrom(frames.head(name.file()), ClockMap.EMPTY);
        } catch (MalformedException _) {
            return null;
        }
    }

    private static ReadableBlocks read(TolerantFile file, SegmentName name, long committedBytes) {
        LogFrameReader frames = new LogFrameReader(file, name.number(), 0);
        List<Found> found = new ArrayList<>();
        List<Gap> gaps = new ArrayList<>();
        List<Integer> gapsAt = new ArrayList<>();
        // The head is never torn.
        long committedEnd = Math.max(1, committedBytes);

        boolean hasSyncMarker = false;
        while (true) {
            long offset = frames.offset();
            LogFrame frame = frames.next();
            if (frame == null) {
                gapsAt.add(found.size());
                frame = frames.search();
                long frameStart =
                        frame == null ? offset + 1 : frames.offset() - frame.payload().length - LogFrame.HEADER_BYTES;
                if (frame != null || offset == 0) {
                    gaps.add(new Gap(offset, frameStart));
                }
            }
            if (frame == null) {
                break;
            }
            if (frame.kind() == LogFrame.Kind.DATA) {
                found.add(new Found(frames.offset(), Block.parse(frame.payload())));
            }
            hasSyncMarker = frame.kind() == LogFrame.Kind.SYNC_MARKER;
            // A mark with a gap in its commit may be the surviving piece of a torn tail, which was never confirmed.
            boolean wholeCommit = frame.kind() == LogFrame.Kind.COMMIT
                    && (gaps.isEmpty() || gaps.getLast().start() < frame.syncedThrough());
            committedEnd = Math.max(committedEnd, wholeCommit ? frames.offset() : frame.syncedThrough());
        }
        long end = committedEnd;
        List<Block> blocks =
                found.stream().filter(each -> each.end <= end).map(Found::block).toList();
        long gapsEnd = gaps.stream()
                .filter(gap -> gap.start < end)
                .mapToLong(Gap::end)
                .max()
                .orElse(0);
        gapsAt.removeIf(count -> count >= blocks.size());
        return new ReadableBlocks(blocks, gapsAt, gapsEnd, file.wasRefused(), hasSyncMarker);
    }
}
