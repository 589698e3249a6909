package tideline.server.net;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.zip.CRC32C;
import tideline.base.bytes.ByteWriter;
import tideline.server.http.ByteSpool;
import tideline.server.http.SpoolSpace;

/**
 * The bytes of one large frame while they cross a link, which may take minutes. They go to a file when memory is short,
 * so that no link ever waits for what a slower one holds. For one thread at a time.
 */
final class SpooledFrame implements AutoCloseable {
    private final ByteSpool spool;
    private final int length;
    private final CRC32C written = new CRC32C();
    private final CRC32C read = new CRC32C();
    private int readBytes;

    SpooledFrame(SpoolSpace space, int length) {
        this.spool = new ByteSpool(space);
        this.length = length;
    }

    /** Takes over the array. */
    void add(byte[] piece) throws IOException {
        written.update(piece);
        requireRoom(spool.offer(piece));
    }

    void addToFile(byte[] piece) throws IOException {
        written.update(piece);
        requireRoom(spool.appendToFile(piece));
    }

    /** The next bytes, once all have been added. The last are withheld if the disk has changed any. */
    byte[] next() throws IOException {
        byte[] piece = Objects.requireNonNull(spool.poll());
        read.update(piece);
        readBytes += piece.length;
        if (readBytes == length && read.getValue() != written.getValue()) {
            throw new IOException("a frame was damaged while it waited on the disk");
        }
        return piece;
    }

    byte[] readAll() throws IOException {
        ByteBuffer frame = ByteBuffer.allocate(length);
        while (frame.hasRemaining()) {
            frame.put(next());
        }
        return frame.array();
    }

    /** Takes out as much of its start as is in memory. */
    byte[] takeStart() {
        var start = new ByteWriter();
        try {
            while (spool.hasSomeInMemory()) {
                start.raw(next());
            }
        } catch (IOException e) {
            throw new IllegalStateException("memory cannot fail to be read", e);
        }
        return start.toBytes();
    }

    @Override
    public void close() {
        spool.close();
    }

    private static void requireRoom(boolean hadRoom) throws IOException {
        if (!hadRoom) {
            throw new IOException(
                    "other links have taken the memory for frames, and the disk has no room for this one");
        }
    }
}
