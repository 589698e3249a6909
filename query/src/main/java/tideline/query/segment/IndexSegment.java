package tideline.query.segment;

import java.io.IOException;
import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;

/**
 * Some rows of an index, and the entries that list them. Immutable. Its blocks are in a file, or on the heap if
 * they are few, and its footer is always on the heap.
 *
 * <pre>
 * segment   table of rows | table of entries | footer | size of the footer (4) | its checksum (4)
 * row       the record's key in the store, with whatever the index keeps of it for a value
 * entry     a place in the index's order | the row's number (3), with a note of at most a byte for a value
 * </pre>
 */
public final class IndexSegment {
    public static final int ROW_NUMBER_BYTES = 3;

    private static final int TRAILER_BYTES = 2 * Integer.BYTES;

    /** @param clocks those that the rows refer to by number */
    record Footer(BlockTable rows, BlockTable entries, long[] clocks, List<ValueDictionary> dictionaries) {
        static Footer readFrom(ByteReader in) {
            BlockTable rows = BlockTable.readFrom(in);
            BlockTable entries = BlockTable.readFrom(in);
            long[] clocks = new long[in.count(Long.BYTES)];
            for (int i = 0; i < clocks.length; i++) {
                clocks[i] = in.fixedLong();
            }
            return new Footer(rows, entries, clocks, in.list(ValueDictionary::readFrom));
        }

        /** Ends the segment that is in the buffer. */
        void writeTo(ByteWriter out) {
            int start = out.size();
            rows.writeTo(out);
            entries.writeTo(out);
            out.varLong(clocks.length);
            for (long clock : clocks) {
                out.fixedLong(clock);
            }
            out.list(dictionaries, ValueDictionary::writeTo);
            out.fixedInt(out.size() - start);
            out.fixedInt(Checksums.of(out.buffer(), start, out.size()));
        }
    }

    private final long number;
    private final SegmentBytes bytes;
    private final int footerBytes;
    private final Footer footer;

    IndexSegment(long number, SegmentBytes bytes) {
        this.number = number;
        this.bytes = bytes;
        long trailerStart = bytes.size() - TRAILER_BYTES;
        footerBytes = trailerStart < 0 ? -1 : new ByteReader(read(trailerStart, TRAILER_BYTES)).fixedInt();
        if (footerBytes < 0 || footerBytes > trailerStart) {
            throw new IndexFailure(this);
        }
        byte[] end = read(trailerStart - footerBytes, footerBytes + TRAILER_BYTES);
        int checked = end.length - Integer.BYTES;
        if (new ByteReader(end, checked, Integer.BYTES).fixedInt() != Checksums.of(end, 0, checked)) {
            throw new IndexFailure(this);
        }
        footer = Footer.readFrom(new ByteReader(end));
    }

    public int rowCount() {
        return footer.rows().size();
    }

    public byte[] firstKey() {
        return footer.rows().firstKey();
    }

    public byte[] lastKey() {
        return footer.rows().lastKey();
    }

    /** Empty if it has none. */
    public byte[] firstEntry() {
        return footer.entries().firstKey();
    }

    public BlockTableReader rows() {
        return new BlockTableReader(this, footer.rows());
    }

    public BlockTableReader entries() {
        return new BlockTableReader(this, footer.entries());
    }

    public long clock(int clockNumber) {
        return footer.clocks()[clockNumber];
    }

    public ValueDictionary dictionary(int role) {
        return footer.dictionaries().get(role);
    }

    /** The number of the row that an entry lists. */
    public static int rowOf(BlockTableReader entry) {
        byte[] key = entry.key();
        int at = entry.keySize() - ROW_NUMBER_BYTES;
        return (key[at] & 0xff) << 16 | (key[at + 1] & 0xff) << 8 | (key[at + 2] & 0xff);
    }

    /** Ends an entry's key. Its first byte is never {@code ff}, which bounds a range. */
    public static ByteWriter appendRowNumber(int row, ByteWriter out) {
        return out.oneByte(row >>> 16).oneByte(row >>> 8).oneByte(row);
    }

    @Override
    public String toString() {
        return "index segment " + number;
    }

    long number() {
        return number;
    }

    SegmentBytes bytes() {
        return bytes;
    }

    /** Its bitmap of dead rows included. */
    long heapBytes() {
        return footerBytes + rowCount() / Byte.SIZE + (bytes instanceof SegmentBytes.OnHeap ? bytes.size() : 0);
    }

    void copy(long from, byte[] into, int size) {
        try {
            bytes.copy(from, into, size);
        } catch (IOException _) {
            throw new IndexFailure(this);
        }
    }

    private byte[] read(long from, int size) {
        byte[] copy = new byte[size];
        copy(from, copy, size);
        return copy;
    }
}
