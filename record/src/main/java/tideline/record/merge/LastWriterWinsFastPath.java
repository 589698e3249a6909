package tideline.record.merge;

import java.util.Arrays;
import tideline.base.bytes.ByteWriter;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;

/**
 * A shortcut past the {@code EntryReducer} for {@code latest} patches to the same fields, of which only the newest counts.
 * Such writes are what meets most often in one record, and this settles them without allocating.
 */
final class LastWriterWinsFastPath {
    private LastWriterWinsFastPath() {}

    /** Appends the newest entry if all are such patches. Otherwise does nothing, and returns false. */
    static boolean tryReduce(byte[] bytes, int offset, int length, ByteWriter out) {
        int newestFrom = offset;
        int newestSize = 0;
        long newestStamp = -1;
        long newestClock = 0;
        int namesFrom = 0;
        int namesTo = 0;
        for (EntryScanner entry = new EntryScanner(bytes, offset, length); entry.next(); ) {
            int from = entry.from;
            if (entry.kind != RecordVersion.LATEST) {
                return false;
            }
            RecordVersion version = entry.version();
            EntrySlice names = version.names();
            if (from == offset
                    ? version.mayClaim()
                    : !Arrays.equals(bytes, namesFrom, namesTo, bytes, names.from(), names.to())) {
                return false;
            }
            if (version.stamp() > newestStamp || (version.stamp() == newestStamp && version.clock() > newestClock)) {
                newestFrom = from;
                newestSize = entry.end - from;
                newestStamp = version.stamp();
                newestClock = version.clock();
                namesFrom = names.from();
                namesTo = names.to();
            }
        }
        out.raw(bytes, newestFrom, newestSize);
        return true;
    }
}
