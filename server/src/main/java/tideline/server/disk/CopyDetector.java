package tideline.server.disk;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.sync.metadata.ReplicaMetadata;

/**
 * Tells a log that was copied into place, and so may be old, from one that has only been restarted. The file {@code place}
 * holds its own inode and time of birth, which no copy keeps. It is made anew at each start, each stop and each minute, so
 * that an earlier one which is written over it does not fit either. A disk's image that is rolled back keeps both, and cannot be told.
 */
public record CopyDetector(Path log) {
    private static final String FILE = "place";

    /** On others, such as FAT or many that use FUSE, a restart could pass for a copy. */
    private static final Set<String> STABLE_FILE_SYSTEMS =
            Set.of("ext2", "ext3", "ext4", "xfs", "btrfs", "f2fs", "zfs", "bcachefs", "tmpfs", "overlay");

    private static final long NO_BIRTH = 0;

    record Place(long inode, long birthNanos) {
        /** A copy is often given the inode that its original has just freed, so the birth counts where there is one. */
        boolean differsFrom(Place saved, String fileSystem) {
            if (!STABLE_FILE_SYSTEMS.contains(fileSystem)) {
                return false;
            }
            boolean hasBirths = birthNanos != NO_BIRTH && saved.birthNanos != NO_BIRTH;
            return hasBirths ? birthNanos != saved.birthNanos : (inode != saved.inode && !fileSystem.equals("overlay"));
        }
    }

    /** False if that cannot be told. */
    public boolean wasCopied() {
        Path file = log.resolve(FILE);
        Optional<Place> saved = ChecksummedFile.load(file, in -> new Place(in.fixedLong(), in.fixedLong()));
        try {
            String fileSystem = Files.getFileStore(log).type();
            if (saved.isPresent() && placeOf(file, saved.get().birthNanos()).differsFrom(saved.get(), fileSystem)) {
                return true;
            }
            // An older release has no such record. Every start makes a new CURRENT, and most copies set its time back.
            Path current = log.resolveSibling("store").resolve("CURRENT");
            Path memo = log.resolve(ReplicaMetadata.FILE);
            return STABLE_FILE_SYSTEMS.contains(fileSystem)
                    && ((saved.isEmpty()
                                    ? isOlderThanItsBirth(Files.exists(current) ? current : memo)
                                    : isOlderThanItsBirth(current) && isOlderThanItsBirth(memo))
                            || isAnyPutBackSince(Files.getLastModifiedTime(current)));
        } catch (IOException _) {
            return false;
        }
    }

    /** Once the folder has recorded that it was copied. If this fails, as on a full disk, the next call tries again. */
    public void renew() {
        Path draft = log.resolve(FILE + Disk.DRAFT);
        try {
            Files.deleteIfExists(draft);
            // Where there is no time of birth Java gives that of the last change, so the two must differ.
            Files.setLastModifiedTime(Files.createFile(draft), FileTime.fromMillis(0));
            Place place = placeOf(draft, NO_BIRTH);
            var body = new ByteWriter().fixedLong(place.inode()).fixedLong(place.birthNanos());
            Files.write(draft, ChecksummedFile.toBytes(body), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
            Files.setLastModifiedTime(draft, FileTime.fromMillis(System.currentTimeMillis() - 1_000));
            Files.move(draft, log.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException _) {
            // The file before it still says what it said.
        }
    }

    /** A copy from the last run has the very same CURRENT, but some file of the log has then been made since, and set back. */
    private boolean isAnyPutBackSince(FileTime lastStart) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(log)) {
            for (Path file : files) {
                if (!file.getFileName().toString().startsWith(FILE) && wasSetBackSince(lastStart, file)) {
                    return true;
                }
            }
            return false;
        } catch (DirectoryIteratorException failure) {
            throw failure.getCause();
        }
    }

    private static boolean wasSetBackSince(FileTime lastStart, Path file) throws IOException {
        FileTime birth = (FileTime) Files.getAttribute(file, "creationTime");
        // If it is only the wall clock that was set back, the inode's own time of change is before the birth too.
        FileTime inodeChanged = (FileTime) Files.getAttribute(file, "unix:ctime");
        return isOlderThanItsBirth(file) && birth.compareTo(lastStart) > 0 && inodeChanged.compareTo(birth) >= 0;
    }

    private static boolean isOlderThanItsBirth(Path file) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        return attributes.lastModifiedTime().compareTo(attributes.creationTime()) < 0;
    }

    /** A quick copy has two equal times, as a file with no birth does. But they are later than the birth that was saved. */
    private static Place placeOf(Path file, long savedBirthNanos) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        long birthNanos = attributes.creationTime().to(TimeUnit.NANOSECONDS);
        boolean hasBirth = !attributes.creationTime().equals(attributes.lastModifiedTime())
                || (savedBirthNanos != NO_BIRTH && birthNanos > savedBirthNanos);
        return new Place((Long) Files.getAttribute(file, "unix:ino"), hasBirth ? birthNanos : NO_BIRTH);
    }
}
