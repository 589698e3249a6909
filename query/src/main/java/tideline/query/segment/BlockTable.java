package tideline.query.segment;

import java.util.Arrays;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;

/**
 * Where a table of sorted keys and their values lies in a segment. Its blocks have a fixed number of items, so an item
 * can be found by its number as well as by its key.
 *
 * <pre>
 * block   item... | checksum (4)
 * item    bytes shared with the key before | size of the rest | size of the value | the rest | the value
 * </pre>
 *
 * @param blockStarts and then where the last block ends
 * @param fences for each block, the eight bytes of its first key that follow what all the keys share
 */
record BlockTable(int size, byte[] firstKey, byte[] lastKey, int[] blockStarts, long[] fences) {
    static final int BLOCK_ITEMS = Thresholds.of(64, 4);

    static BlockTable readFrom(ByteReader in) {
        int size = (int) in.varLong();
        int blocks = Math.ceilDiv(size, BLOCK_ITEMS);
        var table = new BlockTable(size, in.sized(), in.sized(), new int[blocks + 1], new long[blocks]);
        Arrays.setAll(table.blockStarts, _ -> in.fixedInt());
        Arrays.setAll(table.fences, _ -> in.fixedLong());
        return table;
    }

    void writeTo(ByteWriter out) {
        out.varLong(size).sized(firstKey).sized(lastKey);
        Arrays.stream(blockStarts).forEach(out::fixedInt);
        Arrays.stream(fences).forEach(out::fixedLong);
    }

    /** How many bytes all the keys share. */
    int commonPrefix() {
        int mismatch = Arrays.mismatch(firstKey, lastKey);
        return mismatch < 0 ? firstKey.length : mismatch;
    }
}
