package tideline.server.http;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.Checksums;

/** A queue of bytes between a socket and the replica: in memory while there is some to spare, and then in a file. */
public final class ByteSpool implements AutoCloseable {
    public static final int PIECE_BYTES = 32 * 1024;

    /** So much of every spool is outside the shared space, so that small calls never depend on large ones. */
    static final int FREE_BYTES = 16 * 1024;

    private static final int PIECE_OVERHEAD_BYTES = 24;
    private static final int DISK_STEP_BYTES = 256 * 1024;

    private final SpoolSpace space;

    /** All of these come before anything in the file. */
    private final Queue<byte[]> pieces = new ArrayDeque<>(2);

    /** Of each whole {@link #PIECE_BYTES} of the file that is still to be read, and then of the rest. */
    private final Queue<Long> checksums = new ArrayDeque<>(0);

    private final CRC32C lastChecksum = new CRC32C();

    private long memoryBytes;
    private @Nullable FileChannel file;
    private long fileReadTo;
    private long fileWrittenTo;
    private long diskTakenBytes;

    public ByteSpool(SpoolSpace space) {
        this.space = space;
    }

    /** How much room it takes. The file's is given back only once all of it has been read. */
    long sizeBytes() {
        return memoryBytes + fileWrittenTo;
    }

    /** Takes over the array. False if there is no room, and then none of it is kept. */
    public boolean offer(byte[] piece) {
        int cost = piece.length + PIECE_OVERHEAD_BYTES;
        long charge = chargeFor(memoryBytes + cost) - chargeFor(memoryBytes);
        if (fileWrittenTo == 0 && (charge == 0 || space.takeMemory(charge))) {
            memoryBytes += cost;
            return pieces.add(piece);
        }
        return appendToFile(piece);
    }

    /** Whether {@link #poll} would give bytes without waiting for the disk. */
    public boolean hasSomeInMemory() {
        return !pieces.isEmpty();
    }

    /** The oldest bytes, or null if there are none. */
    public byte @Nullable [] poll() throws IOException {
        if (pieces.poll() instanceof byte[] piece) {
            shrinkMemoryTo(memoryBytes - piece.length - PIECE_OVERHEAD_BYTES);
            return piece;
        }
        return file == null || fileWrittenTo == 0 ? null : readFrom(file);
    }

    @Override
    public void close() {
        pieces.clear();
        shrinkMemoryTo(0);
        closeFile();
    }

    /** As {@link #offer}, for bytes that must leave the heap. */
    public boolean appendToFile(byte[] piece) {
        while (fileWrittenTo + piece.length > diskTakenBytes) {
            if (!space.takeDisk(DISK_STEP_BYTES)) {
                return false;
            }
            diskTakenBytes += DISK_STEP_BYTES;
        }
        try {
            file = file == null ? space.newFile() : file;
            for (ByteBuffer rest = ByteBuffer.wrap(piece); rest.hasRemaining(); ) {
                file.write(rest, fileWrittenTo + rest.position());
            }
        } catch (IOException _) {
            // Whatever is wrong with the disk, every caller has a slower way that does without it.
            return false;
        }
        noteWritten(piece);
        return true;
    }

    private void noteWritten(byte[] piece) {
        for (int from = 0; from < piece.length; ) {
            int length = (int) Math.min(piece.length - from, PIECE_BYTES - fileWrittenTo % PIECE_BYTES);
            lastChecksum.update(piece, from, length);
            from += length;
            fileWrittenTo += length;
            if (fileWrittenTo % PIECE_BYTES == 0) {
                checksums.add(lastChecksum.getValue());
                lastChecksum.reset();
            }
        }
    }

    private byte[] readFrom(FileChannel open) throws IOException {
        ByteBuffer piece = ByteBuffer.allocate((int) Math.min(PIECE_BYTES, fileWrittenTo - fileReadTo));
        while (piece.hasRemaining()) {
            if (open.read(piece, fileReadTo + piece.position()) < 0) {
                throw new EOFException("a spool's file is shorter than what was written to it");
            }
        }
        long expected = checksums.isEmpty() ? lastChecksum.getValue() : checksums.element();
        if (Checksums.of(piece.array(), 0, piece.capacity()) != (int) expected) {
            throw new IOException("a spool's file is damaged");
        }
        checksums.poll();
        fileReadTo += piece.capacity();
        if (fileReadTo == fileWrittenTo) {
            closeFile();
        }
        return piece.array();
    }

    private void shrinkMemoryTo(long bytes) {
        if (memoryBytes > FREE_BYTES) {
            space.returnMemory(chargeFor(memoryBytes) - chargeFor(bytes));
        }
        memoryBytes = bytes;
    }

    private void closeFile() {
        if (diskTakenBytes > 0) {
            space.returnDisk(diskTakenBytes);
        }
        diskTakenBytes = 0;
        fileReadTo = 0;
        fileWrittenTo = 0;
        checksums.clear();
        lastChecksum.reset();
        if (file != null) {
            space.closeFile(file);
            file = null;
        }
    }

    private static long chargeFor(long memoryBytes) {
        return Math.max(0, memoryBytes - FREE_BYTES);
    }
}
