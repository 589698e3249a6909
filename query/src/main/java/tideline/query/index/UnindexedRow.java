package tideline.query.index;

import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.query.segment.BlockTableReader;
import tideline.query.segment.SegmentBuilder;

/** Stands in for the row of a record about which the index knows nothing. Every query reads such a record. */
enum UnindexedRow {
    /** The index will read the record itself, soon. */
    UNREAD(IndexEntry.UNREAD),

    /** The indexed fields have too many conflicts to keep. It stays so until the index is built again. */
    TOO_LARGE(IndexEntry.UNLISTED);

    /** The place of the row's one entry, and its value too, since no other row's is a single byte. */
    private final byte code;

    UnindexedRow(byte code) {
        this.code = code;
    }

    static @Nullable UnindexedRow on(BlockTableReader row) {
        if (row.valueSize() != 1) {
            return null;
        }
        return row.value().oneByte() == UNREAD.code ? UNREAD : TOO_LARGE;
    }

    void addRow(byte[] key, int from, int to, SegmentBuilder out) {
        out.startEntry(0).oneByte(code);
        out.addRow(key, from, to, new ByteWriter(1).oneByte(code));
    }
}
