package tideline.sync.metadata;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tideline.base.disk.Disk;

/**
 * Keeps {@link Marks} on a disk that can do nothing but delete, as a full file system that copies on write may be. Each
 * bit has an empty file, and deleting the file sets the bit. For one thread at a time.
 */
public record SpareFiles(Disk disk) {
    public static final String PREFIX = "memo-bit-";

    /** Made last, so that a file which was never made does not pass for one that was deleted. */
    private static final String READY = PREFIX + "ready";

    /** Release 0.3.0 had two files for each depot, and 26 spare ones. */
    private static final Pattern PREVIOUS = Pattern.compile("^(depot-known|depot-level|spare-mark)-");

    Marks read() {
        List<String> files = disk.list();
        return files.contains(READY)
                ? new Marks(missingFrom(files).mapToLong(bit -> 1L << bit).sum())
                : hasPreviousMarks(files) ? Marks.EVERY_LISTED_DEPOT : Marks.NONE;
    }

    void add(Marks marks) {
        if (!read().containsAll(marks)) {
            IntStream.range(0, Marks.BITS)
                    .filter(bit -> (marks.bits() & 1L << bit) != 0)
                    .forEach(bit -> disk.delete(PREFIX + bit));
            disk.syncFolder();
        }
    }

    /** A crash leaves all the marks or none. */
    void clear() {
        List<String> files = disk.list();
        if (missingFrom(files).findAny().isPresent() || !files.contains(READY)) {
            files.stream().filter(PREVIOUS.asPredicate()).forEach(disk::delete);
            disk.delete(READY);
            disk.syncFolder();
            missingFrom(files).forEach(bit -> disk.open(PREFIX + bit).close());
            disk.syncFolder();
            disk.open(READY).close();
            disk.syncFolder();
        }
    }

    private static boolean hasPreviousMarks(List<String> files) {
        return count(files, "depot-known-") > count(files, "depot-level-")
                || (files.contains("spare-mark-ready") && count(files, "spare-mark-") < 26);
    }

    private static long count(List<String> files, String prefix) {
        return files.stream().filter(file -> file.startsWith(prefix)).count();
    }

    private static IntStream missingFrom(List<String> files) {
        return IntStream.range(0, Marks.BITS).filter(bit -> !files.contains(PREFIX + bit));
    }
}
