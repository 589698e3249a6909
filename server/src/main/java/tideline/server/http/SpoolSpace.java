package tideline.server.http;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import tideline.base.budget.DiskBudget;
import tideline.base.budget.DiskShare;

/** The memory and disk that some {@link ByteSpool}s share. Nobody waits for it: at the bound, a spool takes no more. */
public final class SpoolSpace implements DiskBudget.Holder {
    private final Path folder;
    private final AtomicLong memoryLeft;
    private final DiskBudget disk;
    private final DiskShare share;
    private final Set<FileChannel> files = ConcurrentHashMap.newKeySet();
    private long diskTakenBytes;

    public SpoolSpace(Path folder, long memoryBytes, DiskBudget disk, DiskShare share) {
        this.folder = folder;
        this.memoryLeft = new AtomicLong(memoryBytes);
        this.disk = disk;
        this.share = share;
    }

    /** Closes the files under their spools, whose clients are cut off and must ask again. */
    @Override
    public boolean giveWay() {
        List<FileChannel> open = List.copyOf(files);
        open.forEach(this::closeFile);
        return !open.isEmpty();
    }

    boolean takeMemory(long bytes) {
        return memoryLeft.getAndUpdate(left -> left >= bytes ? left - bytes : left) >= bytes;
    }

    void returnMemory(long bytes) {
        memoryLeft.addAndGet(bytes);
    }

    public synchronized boolean hasDiskFor(long bytes) {
        return disk.hasRoom(share, diskTakenBytes, bytes);
    }

    synchronized boolean takeDisk(long bytes) {
        boolean hasRoom = hasDiskFor(bytes);
        diskTakenBytes += hasRoom ? bytes : 0;
        return hasRoom;
    }

    synchronized void returnDisk(long bytes) {
        diskTakenBytes -= bytes;
    }

    /** The file loses its name as it is opened, so a crash leaves nothing to clear up. */
    FileChannel newFile() throws IOException {
        Path path = folder.resolve("spool-" + UUID.randomUUID());
        FileChannel file = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
        files.add(file);
        return file;
    }

    void closeFile(FileChannel file) {
        try (file) {
            files.remove(file);
        } catch (IOException _) {
            // It has no name and will not be read, so nothing is lost.
        }
    }
}
