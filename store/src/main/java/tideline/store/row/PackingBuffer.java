package tideline.store.row;

import static tideline.store.row.PackedRunWriter.PAGE_BYTES;

import java.util.Arrays;
import java.util.List;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.RawWords;
import tideline.record.Write;
import tideline.record.block.DecodedBlock;
import tideline.record.block.WriteShape;
import tideline.record.merge.Entries;
import tideline.record.merge.EntryPacker;
import tideline.record.merge.PackedEntries;

/** As a {@link SortBuffer}, for a {@link PackedRun}. It can be used again. */
final class PackingBuffer {
    /** A merge has a page of each of hundreds of runs in memory. */
    private static final int MAX_WRITE_BYTES = Thresholds.of(32 << 10, 400);

    private static final int FETCHED_ROWS = 256;

    /** A write of the usual size ends about so far on, which may be in the next cache line. */
    private static final int USUAL_WRITE_BYTES = 44;

    private final ByteWriter ids = new ByteWriter();
    private final ByteWriter writes = new ByteWriter();
    private final ByteWriter pages = new ByteWriter();
    private final ByteWriter joined = new ByteWriter();
    private final ByteWriter reduced = new ByteWriter();
    private final int[] aheadIds = new int[FETCHED_ROWS];
    private final int[] aheadWrites = new int[FETCHED_ROWS];
    private int[] idStarts = {};
    private int[] writeStarts = {};
    private int[] plainSizes = {};
    private int[] collectionOfRow = {};
    private int[] keptRows = {};
    private int size;
    private long inputBytes;

    /** @param tooLarge is given the writes that are left out */
    PackedRun pack(List<DecodedBlock> blocks, long highestStamp, List<Write> tooLarge) {
        // Their names are ASCII, so this is the order of their keys.
        String[] collections = blocks.stream()
                .flatMap(block -> block.shapes().stream())
                .map(WriteShape::collection)
                .distinct()
                .sorted()
                .toArray(String[]::new);
        start(blocks.stream().mapToInt(DecodedBlock::size).sum());
        EntryPacker packer = new EntryPacker(highestStamp);
        for (DecodedBlock block : blocks) {
            int[] collectionOfShape = block.shapes().stream()
                    .mapToInt(shape -> Arrays.binarySearch(collections, shape.collection()))
                    .toArray();
            EntryPacker.Rows rows = packer.rowsOf(block);
            for (int row = 0; row < block.size(); row++) {
                if (!add(block, row, collectionOfShape, rows)) {
                    tooLarge.add(block.write(row));
                }
            }
        }
        return gather(collections, packer.finish());
    }

    int capacityBytes() {
        return ids.buffer().length
                + writes.buffer().length
                + pages.buffer().length
                + joined.buffer().length
                + reduced.buffer().length;
    }

    private void start(int rows) {
        if (plainSizes.length < rows) {
            plainSizes = new int[rows + rows / 8];
            collectionOfRow = new int[plainSizes.length];
        }
        if (idStarts.length <= plainSizes.length) {
            idStarts = new int[plainSizes.length + 1];
            writeStarts = new int[idStarts.length];
        }
        ids.clear();
        writes.clear();
        pages.clear();
        size = 0;
        inputBytes = 0;
    }

    private boolean add(DecodedBlock block, int row, int[] collectionOfShape, EntryPacker.Rows rows) {
        int plainBytes = rows.append(row, writes);
        if (plainBytes > MAX_WRITE_BYTES) {
            writes.truncate(writeStarts[size]);
            return false;
        }
        int idLength = block.idLength(row);
        ids.growTo(RawWords.copy(block.text(), block.idOffset(row), idLength, ids.withRoomFor(idLength), ids.size()));
        collectionOfRow[size] = collectionOfShape[block.shapeIndex(row)];
        plainSizes[size++] = plainBytes;
        idStarts[size] = ids.size();
        writeStarts[size] = writes.size();
        inputBytes += plainBytes + idLength + block.shape(row).collection().length() + 1;
        return true;
    }

    private PackedRun gather(String[] collections, PackedEntries entries) {
        var order = new KeySorter(ids.buffer(), idStarts, size, collectionOfRow, collections.length);
        var out = new PackedRunWriter(order.distinctKeys(), pages);
        long heaviestKeyBytes = 0;
        for (int group = 0, place = 0, fetched = 0; group < collections.length; group++) {
            out.startCollection(RowKeys.of(collections[group], ""));
            for (int end = order.endOf(group); place < end; ) {
                while (fetched <= place) {
                    fetched = fetchAhead(fetched, order);
                }
                int first = place;
                while (order.hasKeyOfNext(place++)) {}
                heaviestKeyBytes = Math.max(heaviestKeyBytes, writeKey(first, place, order, entries, out));
            }
        }
        return out.toRun(entries, inputBytes, heaviestKeyBytes);
    }

    /** These loops miss the cache at every turn. Being short, they let the processor wait for many misses at once. */
    private int fetchAhead(int from, KeySorter order) {
        int count = Math.min(FETCHED_ROWS, size - from);
        for (int i = 0; i < count; i++) {
            int row = order.rowAt(from + i);
            aheadIds[i] = idStarts[row];
            aheadWrites[i] = writeStarts[row];
        }
        byte[] idBytes = ids.buffer();
        byte[] writeBytes = writes.withRoomFor(USUAL_WRITE_BYTES);
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += idBytes[aheadIds[i]] + writeBytes[aheadWrites[i]] + writeBytes[aheadWrites[i] + USUAL_WRITE_BYTES];
        }
        // Or the compiler would drop the loop.
        aheadIds[0] = sum;
        return from + count;
    }

    /** Returns about how many bytes the key has. */
    private int writeKey(int from, int until, KeySorter order, PackedEntries entries, PackedRunWriter out) {
        int first = order.rowAt(from);
        out.startKey(ids.buffer(), idStarts[first], idStarts[first + 1] - idStarts[first]);
        if (until - from == 1) {
            write(first, out);
            return writeStarts[first + 1] - writeStarts[first];
        }
        return writeMany(from, until, order, entries, out);
    }

    private int writeMany(int from, int until, KeySorter order, PackedEntries entries, PackedRunWriter out) {
        int newest = -1;
        int kept = 0;
        int plainBytes = 0;
        if (keptRows.length < until - from) {
            keptRows = new int[2 * (until - from)];
        }
        for (int place = until - 1; place >= from; place--) {
            int row = order.rowAt(place);
            int rank = rank(row, newest, entries);
            if (rank > 0) {
                newest = row;
            } else if (rank == 0) {
                keptRows[kept++] = row;
                plainBytes += plainSizes[row];
            }
        }
        if (newest >= 0) {
            keptRows[kept++] = newest;
            plainBytes += plainSizes[newest];
        }
        if (plainBytes > PAGE_BYTES) {
            return writeReduced(kept, entries, out);
        }
        for (int i = 0; i < kept; i++) {
            write(keptRows[i], out);
        }
        return plainBytes;
    }

    /** As {@link PackedEntries#compare}, for a row and the newest patch so far, or -1. */
    private int rank(int row, int newest, PackedEntries entries) {
        byte[] bytes = writes.buffer();
        if (!entries.isLatestPatch(bytes, writeStarts[row])) {
            return 0;
        }
        return newest < 0 ? 1 : entries.compare(bytes, writeStarts[row], entries, bytes, writeStarts[newest]);
    }

    /** For a contended record, which is in every run, and whose readers would otherwise have all its writes to merge. */
    private int writeReduced(int kept, PackedEntries entries, PackedRunWriter out) {
        joined.clear();
        reduced.clear();
        for (int i = 0; i < kept; i++) {
            entries.unpack(writes.buffer(), writeStarts[keptRows[i]], writeStarts[keptRows[i] + 1], joined);
        }
        Entries.reduce(joined.buffer(), 0, joined.size(), reduced);
        int from = 0;
        do {
            int length = Entries.firstEntries(reduced.buffer(), from, reduced.size() - from, PAGE_BYTES);
            joined.clear();
            PackedEntries.appendPlain(reduced.buffer(), from, length, joined);
            out.add(joined.buffer(), 0, joined.size());
            from += length;
        } while (from < reduced.size());
        return reduced.size();
    }

    private void write(int row, PackedRunWriter out) {
        out.add(writes.buffer(), writeStarts[row], writeStarts[row + 1] - writeStarts[row]);
    }
}
