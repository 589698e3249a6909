package tideline.store.rocks;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import tideline.store.row.RowKeys;

class KeyPartitionerTest {
    private static final int PART_BYTES = 16 << 10;
    private static final int CUTS = 20;

    @Test
    void aRowLargerThanAPartIsCutOffWithoutHalvingFarPastItsKey(@TempDir Path folder) throws RocksDBException {
        try (RocksDB db = RocksDB.open(folder.toString());
                FlushOptions flush = new FlushOptions()) {
            byte[] row = new byte[2 * PART_BYTES];
            for (int i = 0; i <= CUTS; i++) {
                new Random(i).nextBytes(row);
                db.put(keyOf(i), row);
            }
            db.flush(flush);

            List<byte[]> cuts = KeyPartitioner.from(RowKeys.first(), PART_BYTES, CUTS, db);

            assertEquals(CUTS, cuts.size());
            for (int i = 0; i < CUTS; i++) {
                byte[] cut = cuts.get(i);
                assertTrue(Arrays.compareUnsigned(keyOf(i), cut) < 0 && Arrays.compareUnsigned(cut, keyOf(i + 1)) < 0);
                assertTrue(halvedBytes(cut) <= keyOf(i).length + 3, "it halved " + halvedBytes(cut) + " bytes");
            }
        }
    }

    @Test
    void aFileWithOnlyRangeDeletionsIsCountedOnce(@TempDir Path folder) throws RocksDBException {
        try (RocksDB db = RocksDB.open(folder.toString());
                FlushOptions flush = new FlushOptions()) {
            db.deleteRange(keyOf(0), keyOf(CUTS));
            db.flush(flush);

            long fileBytes = db.getLongProperty("rocksdb.total-sst-files-size");
            int cuts = KeyPartitioner.from(RowKeys.first(), fileBytes / 4, CUTS, db)
                    .size();

            assertTrue(cuts <= 4, "a file of four parts got " + cuts + " cuts");
        }
    }

    private static byte[] keyOf(int number) {
        return RowKeys.of("defects", "D" + (100 + number));
    }

    /** Each halving decides one bit of a cut, and the others are ones. */
    private static int halvedBytes(byte[] cut) {
        int length = cut.length;
        while (cut[length - 1] == (byte) 0xff) {
            length--;
        }
        return length;
    }
}
