package tideline.sync.metadata;

import java.util.List;
import java.util.stream.IntStream;
import tideline.base.disk.Disk;

/** Empty files, one for each bit of a number that a disk can be told for as long as it still deletes. */
record SpareMarks(Disk disk) {
    /** The bit above those of a {@link NameCode}. */
    static final int NEW_CERTIFICATE = 1 << NameCode.BITS;

    private static final String PREFIX = "spare-mark-";

    /** Made last, so that a file which was never made does not pass for one that was deleted. */
    private static final String READY = PREFIX + "ready";

    /** Until all have been made they spell no name, and vouch for no certificate. */
    int read() {
        List<String> files = disk.list();
        return files.contains(READY) ? missingFrom(files).map(bit -> 1 << bit).sum() : NEW_CERTIFICATE;
    }

    /** The caller syncs the folder. */
    void set(int bits) {
        all().filter(bit -> (bits & 1 << bit) != 0).forEach(bit -> disk.delete(PREFIX + bit));
    }

    void clear() {
        List<String> files = disk.list();
        if (missingFrom(files).findAny().isPresent() || !files.contains(READY)) {
            missingFrom(files).forEach(bit -> disk.open(PREFIX + bit).close());
            disk.syncFolder();
            disk.open(READY).close();
            disk.syncFolder();
        }
    }

    private static IntStream missingFrom(List<String> files) {
        return all().filter(bit -> !files.contains(PREFIX + bit));
    }

    private static IntStream all() {
        return IntStream.rangeClosed(0, NameCode.BITS);
    }
}
