package tideline.store.rocks;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.FileTrees;
import tideline.record.Key;
import tideline.record.entry.EntrySource;
import tideline.record.entry.StoredRecord;
import tideline.store.api.StoreDamagedException;
import tideline.store.row.MergedCursor;
import tideline.store.row.OperandList;
import tideline.store.row.RowCursor;
import tideline.store.row.RowKeys;

/**
 * The rows that can still be read from a store's tables, whatever has become of its list of them. It steps over bad
 * blocks, and changes nothing. For one thread.
 */
public final class TableRemains implements AutoCloseable {
    private final RocksOptions options;
    private final ReadOptions reads;
    private final List<SstFileReader> tables = new ArrayList<>();
    private final List<SstFileReaderIterator> iterators = new ArrayList<>();
    private final IdentityHashMap<SstFileReader, Span> spans = new IdentityHashMap<>();
    private int gaps;
    private @Nullable ListedRows listed;

    /** The first and the last row of a table. Null where it cannot be read. */
    private record Span(byte @Nullable [] first, byte @Nullable [] last) {
        boolean includes(byte[] key) {
            return (first == null || Arrays.compareUnsigned(first, key) <= 0)
                    && (last == null || Arrays.compareUnsigned(key, last) <= 0);
        }
    }

    public TableRemains(Path folder) {
        this(tablesIn(folder));
    }

    public TableRemains(List<Path> files) {
        RocksDB.loadLibrary();
        options = new RocksOptions();
        reads = new ReadOptions().setFillCache(false);
        files.forEach(this::open);
    }

    public static List<Path> tablesIn(Path folder) {
        return FileTrees.children(folder).stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .toList();
    }

    /**
     * Goes by the store's own list from now on, or else by its copy, if one is sound and names just these tables. A list that
     * has lost its end would hide the newest.
     */
    public void consultListIn(Path folder) {
        listed = ifNamingTablesIn(folder, ListedRows.open(folder));
        listed = listed == null ? ifNamingTablesIn(folder, ListedRows.openCopy(folder)) : listed;
    }

    private static @Nullable ListedRows ifNamingTablesIn(Path folder, @Nullable ListedRows rows) {
        if (rows == null || rows.tables(folder).equals(Set.copyOf(tablesIn(folder)))) {
            return rows;
        }
        rows.close();
        return null;
    }

    /** Whether the store's list has sound records, and names a table that is not there. */
    public static boolean lacksListedTable(Path folder) {
        try (ListedRows rows = ListedRows.open(folder)) {
            return rows == null
                    ? ListedRows.hasSoundList(folder)
                    : !Set.copyOf(tablesIn(folder)).containsAll(rows.tables(folder));
        }
    }

    /** If not, a row may have values that a sweep has since done away with, together with their tombstones. */
    public boolean isListed() {
        return listed != null;
    }

    /** Just what the store had of this record. Null unless its list says so, and all of that can be read. */
    public @Nullable StoredRecord findListed(Key record) {
        byte[] key = RowKeys.of(record);
        int gapsBefore = gaps;
        StoredRecord found = listed != null && listed.row(key) instanceof StoredRow row ? recordOf(key, row) : null;
        return gaps == gapsBefore ? found : null;
    }

    /** The newest, and any that it has replaced and that no compaction has dropped yet. */
    public List<byte[]> labels() {
        List<byte[]> labels = new ArrayList<>();
        for (SstFileReader table : tables) {
            try (SstFileReaderIterator iterator = table.newIterator(reads)) {
                iterator.seek(RocksDatabase.LABEL_KEY);
                if (iterator.isValid() && Arrays.equals(iterator.key(), RocksDatabase.LABEL_KEY)) {
                    labels.add(iterator.value());
                }
                iterator.status();
            } catch (RocksDBException _) {
                gaps++;
            }
        }
        return labels;
    }

    /** Among the rows of this record that can be read. */
    public long highestStampOf(Key record) {
        byte[] key = RowKeys.of(record);
        long highest = 0;
        for (SstFileReader table : tables) {
            if (valueIn(table, key) instanceof byte[] row) {
                highest = Math.max(
                        highest,
                        recordOf(key, StoredRow.parse(ByteBuffer.wrap(row))).highestStamp());
            }
        }
        return highest;
    }

    public RowCursor rows() {
        return new MergedCursor(tables.stream().<RowCursor>map(TableCursor::new).toList());
    }

    /** How many tables, stretches of one, or large values have been unreadable so far. */
    public int gaps() {
        return gaps;
    }

    /** All the entries of this record that can be read. */
    public StoredRecord find(Key record) {
        byte[] key = RowKeys.of(record);
        OperandList operands = new OperandList();
        for (SstFileReader table : tables) {
            if (spans.computeIfAbsent(table, this::spanOf).includes(key) && valueIn(table, key) instanceof byte[] row) {
                recordOf(key, StoredRow.parse(ByteBuffer.wrap(row))).sources().forEach(operands::add);
            }
        }
        return operands.toRecord();
    }

    @Override
    public void close() {
        if (listed != null) {
            listed.close();
        }
        iterators.forEach(SstFileReaderIterator::close);
        tables.forEach(SstFileReader::close);
        reads.close();
        options.close();
    }

    private Span spanOf(SstFileReader table) {
        try (SstFileReaderIterator iterator = table.newIterator(reads)) {
            iterator.seek(RowKeys.first());
            byte[] first = iterator.isValid() ? iterator.key() : null;
            iterator.seekToLast();
            return new Span(first, iterator.isValid() ? iterator.key() : null);
        }
    }

    private void open(Path file) {
        SstFileReader table = new SstFileReader(options.options());
        try {
            table.open(file.toString());
            tables.add(table);
        } catch (RocksDBException _) {
            table.close();
            gaps++;
        }
    }

    private byte @Nullable [] chunk(byte[] key) {
        for (SstFileReader table : tables) {
            if (valueIn(table, key) instanceof byte[] value) {
                return value;
            }
        }
        return null;
    }

    private byte @Nullable [] valueIn(SstFileReader table, byte[] key) {
        try (SstFileReaderIterator iterator = table.newIterator(reads)) {
            iterator.seek(key);
            iterator.status();
            return iterator.isValid() && Arrays.equals(iterator.key(), key) ? iterator.value() : null;
        } catch (RocksDBException _) {
            gaps++;
            return null;
        }
    }

    private StoredRecord recordOf(byte[] rowKey, StoredRow stored) {
        OperandList operands = new OperandList();
        operands.add(EntrySource.of(stored.entries()));
        for (OverflowRef ref : stored.overflows()) {
            Overflow overflow = new Overflow(this::chunk, rowKey, ref);
            try {
                for (long position = 0; position < overflow.sizeBytes(); ) {
                    position += overflow.from(position).remaining();
                }
                operands.add(overflow);
            } catch (StoreDamagedException _) {
                gaps++;
            }
        }
        return operands.toRecord();
    }

    private final class TableCursor extends RowCursor {
        private final SstFileReaderIterator iterator;
        private final ByteWriter row = new ByteWriter();
        private byte @Nullable [] key;

        TableCursor(SstFileReader table) {
            iterator = table.newIterator(reads);
            iterators.add(iterator);
        }

        @Override
        public boolean next() {
            if (key == null) {
                key = RowKeys.first();
                iterator.seek(key);
            } else {
                iterator.next();
            }
            if (!iterator.isValid() && !(GapSearch.failureOf(iterator) != null && passGap(key))) {
                return false;
            }
            key = iterator.key();
            show(key, recordOf(key, StoredRow.parse(ByteBuffer.wrap(iterator.value()))), row);
            return true;
        }

        private boolean passGap(byte[] last) {
            gaps++;
            return GapSearch.seekAfter(iterator, last);
        }
    }
}
