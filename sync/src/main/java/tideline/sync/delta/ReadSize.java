package tideline.sync.delta;

import java.util.List;
import tideline.record.block.Block;

/**
 * How much of the log goes into a stream's next message. A block of a write or two is mostly header, and joining such
 * blocks shrinks them severalfold. So when they are what the log holds, and the link is what holds the stream back,
 * more are read at a time: the message is no larger than usual, and each write in it takes fewer bytes.
 */
final class ReadSize {
    private static final int TINY_BLOCK_BYTES = 1 << 10;
    private static final int SHRINKAGE = 4;

    private final int usualBytes;
    private boolean blocksAreTiny;
    private boolean linkWasFull;

    ReadSize(int usualBytes) {
        this.usualBytes = usualBytes;
    }

    static boolean areTiny(List<Block> stored) {
        return stored.stream().allMatch(block -> block.bytes().length < TINY_BLOCK_BYTES);
    }

    void noteSent(boolean tinyBlocks, boolean filledLink) {
        blocksAreTiny = tinyBlocks;
        linkWasFull = filledLink;
    }

    int nextBytes(int mostMessageBytes) {
        return (blocksAreTiny && linkWasFull ? SHRINKAGE : 1) * Math.min(usualBytes, mostMessageBytes);
    }

    int mostBytes() {
        return SHRINKAGE * usualBytes;
    }
}
