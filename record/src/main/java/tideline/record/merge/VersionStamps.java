package tideline.record.merge;

import tideline.record.entry.EntryScanner;
import tideline.record.entry.RecordVersion;

/**
 * What a glance at a string of entries tells about conflicts, without merging them. A value loses and stays only beneath
 * a newer {@code keep} value.
 *
 * @param newestKeep the highest stamp of a {@code keep} version, or -1
 * @param oldestLatest the lowest stamp of a {@code latest} version, or the highest long
 */
public record VersionStamps(int versions, long newestKeep, long oldestLatest, boolean hasTombstones) {
    public static VersionStamps of(byte[] bytes, int offset, int length) {
        int versions = 0;
        long newestKeep = -1;
        long oldestLatest = Long.MAX_VALUE;
        boolean hasTombstones = false;
        for (EntryScanner entry = new EntryScanner(bytes, offset, length); entry.next(); ) {
            if (entry.isTombstone()) {
                hasTombstones = true;
            } else if (RecordVersion.isKeep(entry.kind)) {
                versions++;
                newestKeep = Math.max(newestKeep, entry.stamp);
            } else {
                versions++;
                oldestLatest = Math.min(oldestLatest, entry.stamp);
            }
        }
        return new VersionStamps(versions, newestKeep, oldestLatest, hasTombstones);
    }

    /** Given that these are all of a record's entries. */
    public boolean mayConflict() {
        return versions > 1 && newestKeep >= 0;
    }
}
