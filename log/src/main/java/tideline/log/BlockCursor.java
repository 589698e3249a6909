package tideline.log;

import java.util.Map;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.Disk;
import tideline.record.block.Block;

/** Reads one segment's blocks in order, from a block at or before a position. The caller closes the file. */
final class BlockCursor {
    private final Segment segment;
    private final LogFrameReader frames;
    private long position;

    BlockCursor(Disk.File file, Segment segment, long from) {
        Map.Entry<Long, Long> landmark = segment.offsets().before(from);
        this.segment = segment;
        this.frames = new LogFrameReader(file, segment.number(), landmark.getValue());
        this.position = landmark.getKey();
    }

    /** Where the next block starts. */
    long position() {
        return position;
    }

    /** The index says where the segment ends, so a file that was cut short is noticed, and an unsynced tail is not read. */
    boolean hasNext() {
        return position < segment.end();
    }

    /** Throws {@link MalformedException} at damage. */
    Block next() {
        while (frames.next() instanceof LogFrame frame) {
            if (frame.kind() == LogFrame.Kind.DATA) {
                Block block = Block.parse(frame.payload());
                position += block.writeCount();
                segment.offsets().note(position, frames.offset());
                return block;
            }
        }
        throw new MalformedException("the frame at byte %d is unreadable".formatted(frames.offset()));
    }
}
