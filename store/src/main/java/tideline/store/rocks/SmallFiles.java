package tideline.store.rocks;

import java.util.List;
import java.util.Optional;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileMetaData;
import tideline.store.row.KeyRange;

/**
 * Finds small files that have piled up in the last level. A flush that overlaps no older file goes straight there, as
 * each does if ids only ascend, and RocksDB never merges such files, so there would be one for every flush ever made.
 */
final class SmallFiles {
    /** Of the size at which a merge now begins a new file. Its output must not count as small again. */
    private static final int SMALL_ONE_IN = 8;

    /** So many neighbours are merged into one, which is rewritten for every so many flushes until it is large. */
    private static final int WORTH_MERGING = 32;

    /** Keeps one compaction short, in a store from before they were merged. */
    private static final int MOST_AT_ONCE = 256;

    private SmallFiles() {}

    /** From the first key of some neighbouring small files to their last. */
    static Optional<KeyRange> worthMerging(RocksDB db, long fileBytes) {
        long smallBytes = fileBytes / SMALL_ONE_IN;
        List<SstFileMetaData> files =
                db.getColumnFamilyMetaData().levels().getLast().files();
        for (int first = 0, end = 0; first < files.size(); first = ++end) {
            while (end < files.size()
                    && end - first < MOST_AT_ONCE
                    && files.get(end).size() < smallBytes) {
                end++;
            }
            if (end - first >= WORTH_MERGING) {
                return Optional.of(new KeyRange(
                        files.get(first).smallestKey(), files.get(end - 1).largestKey()));
            }
        }
        return Optional.empty();
    }
}
