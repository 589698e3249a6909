package tideline.store.rocks;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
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
    private final List<KeyRange> wanted;
    private final List<byte[]> cuts = new ArrayList<>();
    private long bytesSinceCut;

    private KeyPartitioner(RocksDB db, long partBytes, KeyRange records) {
        this.wanted = List.of(OverflowRef.chunksOf(records), records);
        this.db = db;
        this.partBytes = partBytes;
    }

    /** In ascending order. */
    static List<byte[]> every(long partBytes, KeyRange records, RocksDB db) {
        KeyPartitioner finder = new KeyPartitioner(db, partBytes, records);
        finder.walk();
        // A cut among the overflows stands for one before the record that they belong to.
        return finder.cuts.stream()
                .map(cut -> cut[0] == 0 ? OverflowRef.recordKeyOf(cut) : cut)
                .sorted(Arrays::compareUnsigned)
                .toList();
    }

    static long bytesIn(KeyRange range, RocksDB db) {
        try (Slice start = new Slice(range.from());
                Slice limit = new Slice(Objects.requireNonNullElseGet(range.until(), () -> keyOf(HIGHEST)))) {
            return db.getApproximateSizes(List.of(new Range(start, limit)), SizeApproximationFlag.INCLUDE_FILES)[0];
        }
    }

    /**
     * Each part is measured as a difference of two totals. RocksDB gives a table that has only range deletions the same size in
     * every range, however narrow, so halving by each part's own size might never end.
     */
    private void walk() {
        long bytesBefore = 0;
        BigInteger from = LOWEST;
        Deque<BigInteger> ends = new ArrayDeque<>(List.of(HIGHEST));
        while (ends.peek() instanceof BigInteger until) {
            long bytes = wantedBytesIn(new KeyRange(keyOf(LOWEST), keyOf(until))) - bytesBefore;
            BigInteger middle = from.add(until).shiftRight(1);
            if (bytes > partBytes / 2 && middle.compareTo(from) > 0) {
                ends.push(middle);
                continue;
            }
            from = ends.pop();
            bytesBefore += bytes;
            bytesSinceCut += bytes;
            if (bytesSinceCut >= partBytes) {
                cuts.add(keyOf(until));
                bytesSinceCut = 0;
            }
        }
    }

    private long wantedBytesIn(KeyRange part) {
        return wanted.stream()
                .flatMap(range -> range.within(part).stream())
                .mapToLong(range -> bytesIn(range, db))
                .sum();
    }

    private static byte[] keyOf(BigInteger number) {
        return Arrays.copyOfRange(number.toByteArray(), 1, 1 + KEY_BYTES);
    }
}
