package tideline.base.budget;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Holds derived data to its {@link DiskShare}s on one disk, and has it give way to writes. Others can fill a
 * disk at any moment, so keeping some of it free is not enough: what is held must also be given up on demand.
 * Thread-safe.
 */
public final class DiskBudget {
    private static final Duration RETRY_EVERY = Duration.ofMillis(100);

    /** A snapshot that is being installed, for one, cannot be dropped until it is done. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** Whoever keeps derived data on the disk. */
    public interface Holder {
        /**
         * Starts to delete all that it holds, and returns whether there was any. It is asked again and again, from any
         * thread, until it says that there is none.
         */
        boolean giveWay();
    }

    /** Something that needs room on the disk, and that may be tried again if it found none. */
    public interface Attempt<T> {
        T make() throws IOException;
    }

    private final long diskBytes;
    private final LongSupplier freeBytes;
    private final List<Holder> holders = new CopyOnWriteArrayList<>();

    public DiskBudget(long diskBytes, LongSupplier freeBytes) {
        this.diskBytes = diskBytes;
        this.freeBytes = freeBytes;
    }

    /** Of the disk that an existing folder is on. */
    public static DiskBudget of(Path folder) {
        File file = folder.toAbsolutePath().toFile();
        return new DiskBudget(file.getTotalSpace(), file::getUsableSpace);
    }

    public void register(Holder holder) {
        holders.add(holder);
    }

    /** Whether a share that holds so much may grow by so much more. */
    public boolean hasRoom(DiskShare share, long heldBytes, long moreBytes) {
        return heldBytes + moreBytes <= share.bytesOf(diskBytes)
                && freeBytes.getAsLong() - moreBytes >= share.keepFreeBytes();
    }

    /**
     * Makes an attempt that needs room, and makes it again for as long as derived data is giving way.
     *
     * @param foundNoRoom tells of an outcome that the disk was full, and that nothing was done
     */
    public <T> T makingRoom(Attempt<T> attempt, Predicate<T> foundNoRoom) throws IOException {
        T outcome = attempt.make();
        long startNanos = System.nanoTime();
        // Another caller may have cleared the way since this attempt failed, so there is always a second.
        for (boolean isGivingWay = true; isGivingWay && foundNoRoom.test(outcome); outcome = attempt.make()) {
            isGivingWay = askAllToGiveWay() && System.nanoTime() - startNanos < PATIENCE.toNanos();
            LockSupport.parkNanos(isGivingWay ? RETRY_EVERY.toNanos() : 0);
        }
        return outcome;
    }

    /** Returns whether anything was held. May block. */
    public boolean askAllToGiveWay() {
        boolean anyHeld = false;
        for (Holder holder : holders) {
            anyHeld |= holder.giveWay();
        }
        return anyHeld;
    }
}
