package tideline.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.IntFunction;

/**
 * Memory for the lineage, which grows for as long as a fleet runs but of which only the newest part is in use. Beyond
 * the first megabyte it is mapped from scratch files, so the kernel keeps the cold part on disk. The files have no
 * names, and go with the process.
 */
public final class MappedPages implements IntFunction<LongBuffer> {
    private static final int STRETCH_BYTES = 1 << 20;

    private final Path scratch;
    private LongBuffer stretch = LongBuffer.allocate(0);
    private long heapBytes;

    public MappedPages(Path folder) {
        scratch = folder.resolve("lineage.scratch");
    }

    /** @param longs at most a megabyte of them */
    @Override
    public synchronized LongBuffer apply(int longs) {
        if (stretch.remaining() < longs && (heapBytes < STRETCH_BYTES || !mapMore())) {
            heapBytes += (long) Long.BYTES * longs;
            return LongBuffer.allocate(longs);
        }
        LongBuffer page = stretch.slice(stretch.position(), longs);
        stretch.position(stretch.position() + longs);
        return page;
    }

    /** False if the disk is full, which must not keep a replica from starting. */
    private boolean mapMore() {
        try (FileChannel file = FileChannel.open(scratch, CREATE, TRUNCATE_EXISTING, READ, WRITE, DELETE_ON_CLOSE)) {
            // A hole in the file would get its space only when it is touched, and a full disk would then kill the
            // process.
            for (ByteBuffer zeros = ByteBuffer.allocate(STRETCH_BYTES); zeros.hasRemaining(); ) {
                file.write(zeros);
            }
            stretch = file.map(FileChannel.MapMode.READ_WRITE, 0, STRETCH_BYTES)
                    .order(ByteOrder.nativeOrder())
                    .asLongBuffer();
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
