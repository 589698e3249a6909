package tideline.store.rocks;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.rocksdb.Options;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.ByteWriter;
import tideline.record.entry.EntrySource;
import tideline.record.entry.Reduction;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.store.row.KeyRange;
import tideline.store.row.RowCursor;

/** Stages rows in ascending order of key, on one thread. Entries that are too long for a row go to an overflow. */
public final class RowWriter implements AutoCloseable {
    /** Enough for a record that thousands of writers contend for, which is read too often to pay for a second look-up. */
    private static final int MAX_INLINE_BYTES = Thresholds.of(256 << 10, 300);

    private final LongSupplier newOverflowId;
    private final TableWriter rows;
    private final TableWriter chunks;
    private final TableWriter deletedChunks;

    RowWriter(Options options, Supplier<Path> newFile, LongSupplier newOverflowId) {
        this.newOverflowId = newOverflowId;
        rows = new TableWriter(options, newFile);
        chunks = new TableWriter(options, newFile);
        deletedChunks = new TableWriter(options, newFile);
    }

    /** Adds a row's entries to whatever the store has of its record. */
    public void merge(RowCursor row) {
        if (row.isInlineWithin(MAX_INLINE_BYTES)) {
            rows.merge(row.bytes(), row.keyFrom(), row.keySize(), row.stateSize());
            return;
        }
        byte[] key = row.keyBytes();
        StoredRecord large = row.state();
        // One source is one run's row or one page's, so it has been reduced already.
        StoredRow stored = large.sources().size() == 1
                ? store(key, large.sources().getFirst())
                : store(key, large.reduceQuickly());
        ByteWriter out = keyAndValue(key, stored.overflows(), stored.entries());
        rows.merge(out.buffer(), 0, key.length, out.size() - key.length);
    }

    /** Replaces a row with references to some overflows, and more entries besides. */
    public void put(byte[] key, List<OverflowRef> overflows, StoredRecord entries) {
        StoredRow stored = store(key, entries.reduceQuickly());
        List<OverflowRef> all = new ArrayList<>(overflows);
        all.addAll(stored.overflows());
        ByteWriter out = keyAndValue(key, all, stored.entries());
        if (out.size() == key.length) {
            rows.delete(key);
        } else {
            rows.put(out.buffer(), 0, key.length, out.size() - key.length);
        }
    }

    /** Replaces a row that has no overflows, or deletes it if no entries are left. The key and the entries lie side by side. */
    public void replace(byte[] row, int keySize, int entriesSize) {
        if (entriesSize == 0) {
            rows.delete(Arrays.copyOf(row, keySize));
        } else if (entriesSize <= MAX_INLINE_BYTES) {
            rows.put(row, 0, keySize, entriesSize);
        } else {
            put(
                    Arrays.copyOf(row, keySize),
                    List.of(),
                    new RecordState(Arrays.copyOfRange(row, keySize, keySize + entriesSize)));
        }
    }

    /** Returns the entries as a row would hold them, having written an overflow if they need one. Writes no row. */
    public StoredRow store(byte[] key, Reduction entries) {
        return store(key, out -> entries.appendSome(MAX_INLINE_BYTES, out));
    }

    /** At most once for a record, and only together with a {@link #put} that no longer refers to them. */
    public void deleteOverflows(byte[] key, List<OverflowRef> overflows) {
        for (OverflowRef overflow : overflows.stream()
                .sorted(Comparator.comparing(OverflowRef::id, Long::compareUnsigned))
                .toList()) {
            for (long chunk = 0; chunk < overflow.chunks(); chunk++) {
                deletedChunks.delete(OverflowRef.chunkKey(key, overflow.id(), chunk));
            }
        }
    }

    /** Deletes the records of a range, with their overflows. */
    public void deleteAllIn(KeyRange records) {
        rows.deleteAllIn(records);
        deletedChunks.deleteAllIn(OverflowRef.chunksOf(records));
    }

    /** Deletes the files, unless all were finished. */
    @Override
    public void close() {
        tables().forEach(TableWriter::close);
    }

    /** Makes the files durable, and hands them over. */
    List<Path> finish() {
        tables().forEach(TableWriter::finish);
        return tables().flatMap(table -> table.release().stream()).toList();
    }

    boolean hasOverflows() {
        return !chunks.isEmpty();
    }

    /** Stores a value that is no record's. */
    void putValue(byte[] key, byte[] value) {
        rows.put(new ByteWriter().raw(key).raw(value).buffer(), 0, key.length, value.length);
    }

    private Stream<TableWriter> tables() {
        return Stream.of(chunks, deletedChunks, rows);
    }

    private StoredRow store(byte[] key, EntrySource source) {
        long[] position = {0};
        return store(key, out -> {
            if (position[0] == source.sizeBytes()) {
                return false;
            }
            ByteBuffer stretch = source.from(position[0]);
            int size = Math.min(stretch.remaining(), MAX_INLINE_BYTES);
            out.raw(stretch.limit(stretch.position() + size));
            position[0] += size;
            return true;
        });
    }

    /** @param appendMore returns false at the end */
    private StoredRow store(byte[] key, Predicate<ByteWriter> appendMore) {
        ByteWriter pending = new ByteWriter();
        long id = newOverflowId.getAsLong();
        long writtenBytes = 0;
        while (appendMore.test(pending)) {
            if (pending.size() > MAX_INLINE_BYTES) {
                int whole = pending.size() - pending.size() % OverflowRef.CHUNK_BYTES;
                writeChunks(key, id, writtenBytes, pending.buffer(), whole);
                writtenBytes += whole;
                byte[] rest = Arrays.copyOfRange(pending.buffer(), whole, pending.size());
                pending.clear();
                pending.raw(rest);
            }
        }
        if (writtenBytes == 0) {
            return new StoredRow(List.of(), ByteBuffer.wrap(pending.toBytes()));
        }
        writeChunks(key, id, writtenBytes, pending.buffer(), pending.size());
        return new StoredRow(List.of(new OverflowRef(id, writtenBytes + pending.size())), ByteBuffer.allocate(0));
    }

    private void writeChunks(byte[] key, long id, long position, byte[] bytes, int size) {
        for (int from = 0; from < size; from += OverflowRef.CHUNK_BYTES) {
            byte[] chunkKey = OverflowRef.chunkKey(key, id, (position + from) / OverflowRef.CHUNK_BYTES);
            int chunkSize = Math.min(OverflowRef.CHUNK_BYTES, size - from);
            ByteWriter chunk = new ByteWriter(chunkKey.length + chunkSize);
            chunks.put(chunk.raw(chunkKey).raw(bytes, from, chunkSize).buffer(), 0, chunkKey.length, chunkSize);
        }
    }

    private static ByteWriter keyAndValue(byte[] key, List<OverflowRef> overflows, ByteBuffer entries) {
        ByteWriter out =
                new ByteWriter(key.length + OverflowRef.BYTES * overflows.size() + entries.remaining()).raw(key);
        overflows.forEach(overflow -> overflow.writeTo(out));
        return out.raw(entries.duplicate());
    }
}
