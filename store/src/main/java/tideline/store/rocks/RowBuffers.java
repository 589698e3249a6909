package tideline.store.rocks;

import java.nio.ByteBuffer;

/** Makes room for a row that is being read. */
public final class RowBuffers {
    /** Only a store of format 1 has longer rows, and they may be hundreds of megabytes. */
    private static final int MAX_HEAP_BYTES = 16 << 20;

    /** The row is sound, but there is no memory for it now. */
    public static final class TooLargeException extends RuntimeException {
        TooLargeException(int sizeBytes, Throwable cause) {
            super("no memory for a row of " + Integer.toUnsignedString(sizeBytes) + " bytes", cause);
        }
    }

    private RowBuffers() {}

    static boolean fitsHeap(int sizeBytes) {
        return sizeBytes >= 0 && sizeBytes <= MAX_HEAP_BYTES;
    }

    /** The JVM bounds all such buffers together, and running out of them is no reason for it to exit. */
    static ByteBuffer offHeap(int sizeBytes) {
        try {
            return ByteBuffer.allocateDirect(sizeBytes);
        } catch (OutOfMemoryError | IllegalArgumentException e) {
            throw new TooLargeException(sizeBytes, e);
        }
    }
}
