package tideline.store.rocks;

import java.nio.ByteBuffer;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.ByteWriter;
import tideline.store.row.KeyRange;
import tideline.store.row.RowKeys;

/**
 * Points from a row to an <em>overflow</em>: a string of the record's entries that was too long for the row, and lies in
 * chunks under keys of their own. RocksDB holds a whole value in memory, once for each file that a reader or a
 * compaction has open, so no value may be long.
 *
 * <pre>reference   4:1  id:8  size:8
 * chunk's key 0:1  the record's key, each byte plus one  0:1  id:8  chunk's number:4</pre>
 *
 * Chunks' keys sort after the label's and before every record's, and among themselves in the order of the records.
 *
 * @param id random
 */
public record OverflowRef(long id, long sizeBytes) {
    /** No entry starts with this. */
    static final byte KIND = 4;

    static final int BYTES = 17;
    static final int CHUNK_BYTES = Thresholds.of(32 << 10, 256);

    static OverflowRef readFrom(ByteBuffer in) {
        in.get();
        return new OverflowRef(in.getLong(), in.getLong());
    }

    /** Where a record's chunks start. UTF-8 has no byte so high that adding one would overflow, though a range's bound may. */
    static ByteWriter prefixOf(byte[] recordKey) {
        ByteWriter out = new ByteWriter(recordKey.length + 16).oneByte(0);
        for (byte each : recordKey) {
            out.oneByte(Math.min((each & 0xff) + 1, 0xff));
        }
        return out.oneByte(0);
    }

    public static KeyRange chunksOf(KeyRange records) {
        byte[] until = records.until();
        return new KeyRange(
                prefixOf(records.from()).toBytes(),
                until == null ? RowKeys.first() : prefixOf(until).toBytes());
    }

    /** The inverse of {@link #prefixOf}, for any key that starts with a zero. */
    static byte[] recordKeyOf(byte[] chunkKey) {
        ByteWriter out = new ByteWriter(chunkKey.length);
        for (int at = 1; at < chunkKey.length && chunkKey[at] != 0; at++) {
            out.oneByte(chunkKey[at] - 1);
        }
        return out.toBytes();
    }

    static byte[] chunkKey(byte[] recordKey, long id, long chunk) {
        return prefixOf(recordKey)
                .fixedLong(id)
                .fixedInt(Math.toIntExact(chunk))
                .toBytes();
    }

    long chunks() {
        return Math.ceilDiv(sizeBytes, CHUNK_BYTES);
    }

    void writeTo(ByteWriter out) {
        out.oneByte(KIND).fixedLong(id).fixedLong(sizeBytes);
    }
}
