package tideline.server;

import java.lang.foreign.Arena;
import java.lang.ref.Cleaner;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.function.IntFunction;

/**
 * Memory for the lineage, which grows for as long as a fleet runs. Beyond the first megabyte it is off the heap, and is
 * freed with this object, which the lineage keeps. A mapped file would not do: nothing checks the bytes that the kernel
 * reads back, and on a full disk that copies on writing, touching a page kills the process.
 */
final class LineagePages implements IntFunction<LongBuffer> {
    private static final int MOST_HEAP_BYTES = 1 << 20;
    private static final Cleaner CLEANER = Cleaner.create();

    /** Not an automatic one, whose bytes would count against the limit that the sockets' buffers share. */
    private final Arena arena = Arena.ofShared();

    private long heapBytes;

    LineagePages() {
        CLEANER.register(this, arena::close);
    }

    @Override
    public synchronized LongBuffer apply(int longs) {
        if (heapBytes < MOST_HEAP_BYTES) {
            heapBytes += (long) Long.BYTES * longs;
            return LongBuffer.allocate(longs);
        }
        return arena.allocate((long) Long.BYTES * longs, Long.BYTES)
                .asByteBuffer()
                .order(ByteOrder.nativeOrder())
                .asLongBuffer();
    }
}
