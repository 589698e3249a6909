package tideline.query.index;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.WriteBatch;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;

/** Changes to the indexes' files. A large one is written in parts, each of which leaves every record's entries whole. */
final class IndexBatch implements AutoCloseable {
    private static final long PART_BYTES = 4 << 20;

    private final IndexFiles files;
    private final Supplier<byte[]> seen;
    private final WriteBatch batch = new WriteBatch();

    /** @param seen goes in every part, so that no entry is ever on disk without it */
    IndexBatch(IndexFiles files, Supplier<byte[]> seen) {
        this.files = files;
        this.seen = seen;
    }

    /** A record's entries as they are kept under its key, or null if it has none. */
    static byte @Nullable [] encode(List<IndexEntry> entries) {
        ByteWriter out = new ByteWriter();
        for (IndexEntry entry : entries) {
            out.sized(entry.writeValues(new ByteWriter()).raw(entry.id()).toBytes())
                    .sized(entry.layout());
        }
        return entries.isEmpty() ? null : out.toBytes();
    }

    /** @param recordKey in {@link IndexFiles#RECORDS} */
    void replace(long index, byte[] recordKey, byte @Nullable [] before, byte @Nullable [] after) {
        if (Arrays.equals(before, after)) {
            return;
        }
        IndexFiles.attempt(() -> {
            for (ByteReader in = reader(before); in.remaining() > 0; in.sized()) {
                batch.delete(entryKey(index, in.sized()));
            }
            for (ByteReader in = reader(after); in.remaining() > 0; ) {
                batch.put(entryKey(index, in.sized()), in.sized());
            }
            if (after == null) {
                batch.delete(recordKey);
            } else {
                batch.put(recordKey, after);
            }
        });
    }

    /** Call it only between records. */
    void commitIfLarge() {
        if (batch.getDataSize() > PART_BYTES) {
            commit();
        }
    }

    void drop(long index) {
        for (int part : new int[] {IndexFiles.ENTRIES, IndexFiles.RECORDS}) {
            byte[] start = IndexFiles.prefix(part, index).toBytes();
            IndexFiles.attempt(() -> batch.deleteRange(start, IndexFiles.endOf(start)));
        }
    }

    void save(Checkpoint checkpoint) {
        IndexFiles.attempt(() -> batch.put(IndexFiles.CHECKPOINT, checkpoint.toBytes()));
    }

    void commit() {
        if (batch.count() > 0) {
            IndexFiles.attempt(() -> batch.put(IndexFiles.SEEN, seen.get()));
            files.write(batch);
            batch.clear();
        }
    }

    @Override
    public void close() {
        batch.close();
    }

    private static ByteReader reader(byte @Nullable [] entries) {
        return new ByteReader(entries == null ? new byte[0] : entries);
    }

    private static byte[] entryKey(long index, byte[] rest) {
        return IndexFiles.prefix(IndexFiles.ENTRIES, index).raw(rest).toBytes();
    }
}
