package tideline.store.rocks;

import static java.util.stream.Collectors.toSet;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;

/**
 * Keeps a copy of what follows the rows in each of a store's tables: its filter, index, properties and footer. RocksDB cannot
 * open a table that is damaged there, and every key between its first and its last is then unreadable, which for a recent
 * table is nearly all. An open table has all that in memory, so only a start, or a check of the files, needs the copy.
 *
 * <p>The copies are a cache, so no failure to make one matters. Thread-safe.
 *
 * <pre>ends/TABLE.end   CRC-32C | the size of the rows | a CRC-32C of their start | the rest of the table</pre>
 */
public final class TableEnds {
    private static final String SUFFIX = ".end";
    private static final int HEAD_BYTES = 512;
    private static final int ROUND_BYTES = 32 << 20;
    private static final int MOST_BYTES = 16 << 20;
    private static final long LEAST_FREE_BYTES = 128 << 20;

    /** @param head tells the table from another of its name */
    private record End(long offset, int head, ByteBuffer bytes) {}

    private final Path store;
    private final Path folder;

    /** The tables that this run has seen to. */
    private final Set<String> done = new HashSet<>();

    public TableEnds(Path store) {
        RocksDB.loadLibrary();
        this.store = store;
        this.folder = store.resolve("ends");
    }

    /** Copies the ends of some more tables, and deletes those of tables that have gone. */
    public synchronized void review() {
        try {
            List<String> tables = tables();
            done.retainAll(tables);
            Set<Path> wanted =
                    tables.stream().map(table -> folder.resolve(table + SUFFIX)).collect(toSet());
            FileTrees.children(folder).stream()
                    .filter(copy -> !wanted.contains(copy))
                    .forEach(FileTrees::delete);
            if (done.size() < tables.size() && store.toFile().getUsableSpace() >= LEAST_FREE_BYTES) {
                copySome(tables.reversed());
            }
        } catch (UncheckedIOException | DiskFullException _) {
            // The next round tries again.
        }
    }

    /** For a disk that is full. Returns whether there were any. */
    public synchronized boolean giveWay() {
        boolean hadAny = !done.isEmpty();
        done.clear();
        try {
            FileTrees.delete(folder);
        } catch (UncheckedIOException _) {
            // Others have far more to give.
        }
        return hadAny;
    }

    /**
     * Puts back the ends of the tables that cannot be opened, and returns those that then can. The store must be closed.
     * The same bad sector may have taken some rows, so each is first marked for {@link SuspectTables#check}.
     */
    public synchronized List<String> restore() {
        try (var options = new RocksOptions()) {
            return tables().stream().filter(table -> restore(table, options)).toList();
        }
    }

    /** The same for one table, which may be in use: it gets only the bytes that it was written with. */
    boolean restore(String table, RocksOptions options) {
        return rowBytesOf(table, options).isEmpty()
                && SuspectTables.note(store, table)
                && putBack(table)
                && rowBytesOf(table, options).isPresent();
    }

    private void copySome(List<String> tables) {
        Disk copies = new FileDisk(folder);
        long bytes = 0;
        try (var options = new RocksOptions()) {
            for (String table : tables) {
                bytes += done.contains(table) || bytes >= ROUND_BYTES ? 0 : copy(table, copies, options);
            }
        }
    }

    /** Returns about how much it has read. */
    private long copy(String table, Disk copies, RocksOptions options) {
        try (Disk.File file = new FileDisk(store).openToRead(table)) {
            if (file == null) {
                return 0;
            }
            if (endOf(table, file).orElse(null) instanceof End end) {
                done.add(table);
                return end.bytes().remaining();
            }
            // One that cannot be opened is damaged, or is still being written.
            long offset = rowBytesOf(table, options).orElse(-1);
            long size = file.size() - offset;
            if (offset >= 0 && size <= MOST_BYTES) {
                var body = new ByteWriter().varLong(offset).fixedInt(headOf(file, offset));
                copies.replace(table + SUFFIX, ChecksummedFile.toBytes(body.raw(file.read(offset, (int) size))));
            }
            return offset >= 0 && done.add(table) ? size : 0;
        } catch (UncheckedIOException _) {
            return 0;
        }
    }

    private boolean putBack(String table) {
        try (Disk.File file = new FileDisk(store).openExisting(table)) {
            Optional<End> copy = endOf(table, file);
            copy.ifPresent(end -> {
                file.write(end.offset(), end.bytes().array());
                file.sync();
            });
            return copy.isPresent();
        } catch (UncheckedIOException | DiskFullException _) {
            return false;
        }
    }

    /** Empty unless there is a sound copy, of this very table. */
    private Optional<End> endOf(String table, Disk.File file) {
        return ChecksummedFile.load(
                        folder.resolve(table + SUFFIX),
                        in -> new End(in.varLong(), in.fixedInt(), ByteBuffer.wrap(in.raw(in.remaining()))))
                .filter(end -> file.size() >= end.offset() && headOf(file, end.offset()) == end.head());
    }

    private OptionalLong rowBytesOf(String table, RocksOptions options) {
        try (var reader = new SstFileReader(options.options())) {
            reader.open(store.resolve(table).toString());
            return OptionalLong.of(reader.getTableProperties().getDataSize());
        } catch (RocksDBException _) {
            return OptionalLong.empty();
        }
    }

    private List<String> tables() {
        return TableRemains.tablesIn(store).stream()
                .map(table -> String.valueOf(table.getFileName()))
                .toList();
    }

    private static int headOf(Disk.File file, long rowBytes) {
        byte[] head = file.read(0, (int) Math.min(HEAD_BYTES, rowBytes));
        return Checksums.of(head, 0, head.length);
    }
}
