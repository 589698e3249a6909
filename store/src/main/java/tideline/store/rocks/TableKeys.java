package tideline.store.rocks;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import tideline.store.row.KeyRange;

/**
 * Walks the keys in a range of a damaged store, table by table. RocksDB's own iterator fails for any table of the top
 * level that it cannot open, and for the next one of every other level, whatever their keys. This opens a table only on
 * reaching the first key that the store's list gives for it, so it fails only where a row may really be missing.
 *
 * <p>It gives every key that has a row in the reads' snapshot, and perhaps some that have none. For one thread.
 */
final class TableKeys implements AutoCloseable {
    private final RocksDB db;
    private final Options options;
    private final ReadOptions reads;
    private final byte @Nullable [] until;
    private final Queue<LiveFileMetaData> unopened = new ArrayDeque<>();
    private final Queue<Table> open = new PriorityQueue<>(Comparator.comparing(Table::key, Arrays::compareUnsigned));

    /** All lower keys have been given. */
    private byte[] from;

    /** False at first, and after a failure, which leaves the tables as they happened to be. */
    private boolean isListed;

    private record Table(SstFileReader reader, SstFileReaderIterator iterator, byte[] key) {
        void close() {
            iterator.close();
            reader.close();
        }
    }

    TableKeys(RocksDB db, Options options, ReadOptions reads, KeyRange range) {
        this.db = db;
        this.options = options;
        this.reads = reads;
        this.from = range.from();
        this.until = range.until();
    }

    /** The lowest key above this one. */
    static byte[] after(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    /** Null at the end. */
    byte @Nullable [] next() {
        if (!isListed) {
            list();
        }
        isListed = false;
        while (open.peek() instanceof Table table && isBelow(table.key(), from)) {
            open.remove();
            table.iterator().next();
            keepUnlessEnded(table.reader(), table.iterator());
        }
        while (unopened.peek() instanceof LiveFileMetaData file
                && !(open.peek() instanceof Table lowest && isBelow(lowest.key(), file.smallestKey()))) {
            open(unopened.remove());
        }
        isListed = true;
        if (open.peek() instanceof Table lowest) {
            from = after(lowest.key());
            return lowest.key();
        }
        return null;
    }

    @Override
    public void close() {
        open.forEach(Table::close);
        open.clear();
        unopened.clear();
    }

    private void list() {
        close();
        db.getLiveFilesMetaData().stream()
                .filter(file -> !isBelow(file.largestKey(), from) && isBelow(file.smallestKey(), until))
                .sorted(Comparator.comparing(LiveFileMetaData::smallestKey, Arrays::compareUnsigned))
                .forEach(unopened::add);
    }

    private void open(LiveFileMetaData file) {
        SstFileReader reader = new SstFileReader(options);
        try {
            reader.open(file.path() + file.fileName());
        } catch (RocksDBException e) {
            reader.close();
            if (db.getLiveFilesMetaData().stream()
                    .anyMatch(live -> live.fileName().equals(file.fileName()))) {
                throw RocksFailures.of(e);
            }
            // A compaction has put its rows into other tables.
            list();
            return;
        }
        SstFileReaderIterator iterator = reader.newIterator(reads);
        iterator.seek(from);
        keepUnlessEnded(reader, iterator);
    }

    private void keepUnlessEnded(SstFileReader reader, SstFileReaderIterator iterator) {
        if (iterator.isValid() && isBelow(iterator.key(), until)) {
            open.add(new Table(reader, iterator, iterator.key()));
            return;
        }
        try (reader;
                iterator) {
            iterator.status();
        } catch (RocksDBException e) {
            throw RocksFailures.of(e);
        }
    }

    private static boolean isBelow(byte[] key, byte @Nullable [] limit) {
        return limit == null || Arrays.compareUnsigned(key, limit) < 0;
    }
}
