package tideline.base.disk;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One flat folder of files, real or simulated. Safe for use by several threads.
 *
 * <p>A crash may lose or tear whatever was written since a file's last {@link File#sync}, and undo whatever was
 * created, renamed or deleted since the last {@link #syncFolder}. Lack of room throws {@link DiskFullException}, a
 * failed read {@link ReadRefusedException}, and any other failure {@link java.io.UncheckedIOException}.
 */
public interface Disk {
    /** Ends the name of a file that {@link #replace} has not finished. */
    String DRAFT = ".new";

    /** Creates the file if it is not there. */
    File open(String name);

    /** Null if the file is not there. */
    @Nullable
    File openToRead(String name);

    /** In ascending order. */
    List<String> list();

    /** Atomic, and replaces any file of the new name. */
    void rename(String from, String to);

    /** Does nothing if there is no such file. Handles that are open stay readable. */
    void delete(String name);

    void syncFolder();

    long usableBytes();

    /** A crash may also destroy the rest of any such stretch of a file that has an unsynced change. 1 if it never does. */
    int sectorBytes();

    /** The whole of a small file, or null if it is not there. */
    default byte @Nullable [] readAll(String name) {
        try (File file = openToRead(name)) {
            return file == null ? null : file.read(0, Math.toIntExact(file.size()));
        }
    }

    /** As {@link #readAll}, for a file that a replica can do without: one whose refusal does not pass counts as missing. */
    default byte @Nullable [] readIfAble(String name) {
        for (int tries = 0; tries < 2 || waitsForRefusalToPass(); tries++) {
            try {
                return readAll(name);
            } catch (ReadRefusedException _) {
                // Many refusals pass.
            }
        }
        return null;
    }

    /** Pauses before another try at a read. False, at once, if this folder has been waited for long enough. */
    default boolean waitsForRefusalToPass() {
        return false;
    }

    /** Replaces a small file, durably. A crash leaves the old contents or the new. */
    default void replace(String name, byte[] contents) {
        String draft = name + DRAFT;
        try (File file = open(draft)) {
            file.truncate(0);
            file.write(0, contents);
            file.sync();
        } catch (DiskFullException full) {
            delete(draft);
            throw full;
        }
        rename(draft, name);
        syncFolder();
    }

    /**
     * As {@link #replace}, with zeros that can later be overwritten though the disk is full. Not every file system that
     * copies on write allows that, and none does while a snapshot shares them.
     */
    default void reserve(String name, int sizeBytes) {
        reserve(name, new byte[sizeBytes]);
    }

    /** Likewise, with these contents. */
    default void reserve(String name, byte[] contents) {
        replace(name, contents);
    }

    interface File extends AutoCloseable {
        long size();

        /** Shorter than asked only at the end of the file. */
        byte[] read(long offset, int length);

        /** On a full disk, some of the bytes may have been written. */
        void write(long offset, byte[] bytes);

        void truncate(long size);

        /** If this fails, nothing can be assumed about the unsynced data, even after a later success. */
        void sync();

        /** Syncs both files, at the same time if it can. */
        default void syncWith(File other) {
            sync();
            other.sync();
        }

        @Override
        void close();
    }
}
