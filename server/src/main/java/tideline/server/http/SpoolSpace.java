package tideline.server.http;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** The memory and disk that some {@link Spool}s share. Nobody waits for it: at the bound, a spool takes no more. */
public final class SpoolSpace {
    /** A spool must never be what fills the disk, since writes would then be refused. */
    private static final long LEAST_FREE_DISK_BYTES = 256 << 20;

    private final Path folder;
    private final AtomicLong memoryLeft;
    private final AtomicLong diskLeft;

    public SpoolSpace(Path folder, long memoryBytes, long diskBytes) {
        this.folder = folder;
        this.memoryLeft = new AtomicLong(memoryBytes);
        this.diskLeft = new AtomicLong(diskBytes);
    }

    boolean takeMemory(long bytes) {
        return take(memoryLeft, bytes);
    }

    void returnMemory(long bytes) {
        memoryLeft.addAndGet(bytes);
    }

    boolean takeDisk(long bytes) {
        return folder.toFile().getUsableSpace() - bytes >= LEAST_FREE_DISK_BYTES && take(diskLeft, bytes);
    }

    void returnDisk(long bytes) {
        diskLeft.addAndGet(bytes);
    }

    /** The file loses its name as it is opened, so a crash leaves nothing to clear up. */
    FileChannel newFile() throws IOException {
        return FileChannel.open(folder.resolve("spool-" + UUID.randomUUID()), CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    }

    private static boolean take(AtomicLong left, long bytes) {
        return left.getAndUpdate(now -> now >= bytes ? now - bytes : now) >= bytes;
    }
}
