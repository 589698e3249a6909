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

    /** Ids that differ only after so many zero bytes in a row share a part. */
    private static final int ZEROS_PAST_A_KEY = 3;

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
        finder.walk();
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
        finder.walk();
        return finder.cuts;
    }

    static long bytesIn(KeyRange range, RocksDB db) {
        try (Slice start = new Slice(range.from());
                Slice limit = new Slice(Objects.requireNonNullElseGet(range.until(), () -> keyOf(HIGHEST)))) {
            return db.getApproximateSizes(List.of(new Range(start, limit)), SizeApproximationFlag.INCLUDE_FILES)[0];
        }
    }

    private void walk() {
        walk(LOWEST, HIGHEST, bytesBetween(LOWEST, HIGHEST));
    }

    private void walk(BigInteger from, BigInteger until, long bytes) {
        if (until.compareTo(start) <= 0 || cuts.size() == mostCuts) {
            return;
        }
        byte[] limit = keyOf(until);
        BigInteger middle = from.add(until).shiftRight(1);
        if (bytes > partBytes / 2 && middle.compareTo(from) > 0 && !isPastTheEndOfAKey(limit)) {
            // The halves share the whole. RocksDB would count a file that has only range deletions in both, and in all
            // of theirs.
            long below = Math.min(bytes, bytesBetween(from, middle));
            walk(from, middle, below);
            walk(middle, until, bytes - below);
            return;
        }
        bytesSinceCut += bytes;
        if (bytesSinceCut >= partBytes) {
            cuts.add(limit);
            bytesSinceCut = 0;
        }
    }

    private long bytesBetween(BigInteger from, BigInteger until) {
        return until.compareTo(start) <= 0 ? 0 : bytesIn(new KeyRange(keyOf(from.max(start)), keyOf(until)), db);
    }

    /**
     * RocksDB counts a whole block at one key, so no halving divides a block that is larger than half a part. The halves then close
     * in on that key and the zeros after it, and would go on for each of thousands of bits.
     */
    private static boolean isPastTheEndOfAKey(byte[] limit) {
        int zeros = 0;
        for (int at = 0; at < limit.length && zeros < ZEROS_PAST_A_KEY; at++) {
            zeros = limit[at] == 0 ? zeros + 1 : 0;
        }
        return zeros == ZEROS_PAST_A_KEY;
    }

    private static byte[] keyOf(BigInteger number) {
        return Arrays.copyOfRange(number.toByteArray(), 1, 1 + KEY_BYTES);
    }
}
