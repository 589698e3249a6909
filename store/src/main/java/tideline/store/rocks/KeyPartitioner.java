package tideline.store.rocks;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import tideline.base.budget.Thresholds;
import tideline.store.row.KeyRange;
import tideline.store.row.RowKeys;

/**
 * Finds keys that divide the database into parts of about one size, by halving the space of all keys and asking RocksDB
 * how much lies in each half. The files' own bounds will not do, since after a catch-up dozens of files share them.
 */
final class KeyPartitioner {
    private static final int KEY_BYTES = Thresholds.of(RowKeys.MAX_BYTES, 12);

    /** A key is a number: its bytes, then zeros, under a leading 1 that fixes the width. */
    private static final BigInteger LOWEST = BigInteger.ONE.shiftLeft(Byte.SIZE * KEY_BYTES);

    private static final BigInteger HIGHEST = LOWEST.shiftLeft(1).subtract(BigInteger.ONE);

    private final RocksDB db;
    private final long partBytes;
    private final BigInteger start;
    private final int mostCuts;
    private final List<byte[]> cuts = new ArrayList<>();
    private long bytesSinceCut;

    private KeyPartitioner(RocksDB db, long partBytes, BigInteger start, int mostCuts) {
        this.start = start;
        this.mostCuts = mostCuts;
        this.db = db;
        this.partBytes = partBytes;
    }

    /** In ascending order. */
    static List<byte[]> every(long partBytes, RocksDB db) {
        KeyPartitioner finder = new KeyPartitioner(db, partBytes, LOWEST, Integer.MAX_VALUE);
        finder.walk(LOWEST, HIGHEST);
        // A cut among the overflows stands for one before the record that they belong to.
        return finder.cuts.stream()
                .map(cut -> cut[0] == 0 ? OverflowRef.recordKeyOf(cut) : cut)
                .sorted(Arrays::compareUnsigned)
                .toList();
    }

    /** The first few above a record's key, in ascending order. */
    static List<byte[]> from(byte[] key, long partBytes, int count, RocksDB db) {
        BigInteger start = LOWEST.add(new BigInteger(1, Arrays.copyOf(key, KEY_BYTES)));
        KeyPartitioner finder = new KeyPartitioner(db, partBytes, start, count);
        finder.walk(LOWEST, HIGHEST);
        return finder.cuts;
    }

    static long bytesIn(KeyRange range, RocksDB db) {
        try (Slice start = new Slice(range.from());
                Slice limit = new Slice(Objects.requireNonNullElseGet(range.until(), () -> keyOf(HIGHEST)))) {
            return db.getApproximateSizes(List.of(new Range(start, limit)), SizeApproximationFlag.INCLUDE_FILES)[0];
        }
    }

    private void walk(BigInteger from, BigInteger until) {
        if (until.compareTo(start) <= 0 || cuts.size() == mostCuts) {
            return;
        }
        long bytes = bytesIn(new KeyRange(keyOf(from.max(start)), keyOf(until)), db);
        BigInteger middle = from.add(until).shiftRight(1);
        if (bytes > partBytes / 2 && middle.compareTo(from) > 0) {
            walk(from, middle);
            walk(middle, until);
            return;
        }
        bytesSinceCut += bytes;
        if (bytesSinceCut >= partBytes) {
            cuts.add(keyOf(until));
            bytesSinceCut = 0;
        }
    }

    private static byte[] keyOf(BigInteger number) {
        return Arrays.copyOfRange(number.toByteArray(), 1, 1 + KEY_BYTES);
    }
}
