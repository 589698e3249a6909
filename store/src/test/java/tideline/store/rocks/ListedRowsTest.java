package tideline.store.rocks;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.merge.RecordState;
import tideline.store.row.RowKeys;

/** An old table has a value, and a compaction has left a newer one only the sweep's delete of that row. */
class ListedRowsTest {
    private static final Key KEY = new Key("defects", "D1");

    @TempDir
    Path folder;

    @BeforeEach
    void sweepARow() throws RocksDBException {
        RocksDB.loadLibrary();
        var put = new Write(new Tag(1, 1), 1, Op.PUT, Merge.KEEP, KEY, List.of(Field.of("n", "1")), List.of());
        try (var options = new RocksOptions();
                var db = RocksDB.open(options.options().setDisableAutoCompactions(true), folder.toString());
                var flush = new FlushOptions()) {
            db.put(RowKeys.of(KEY), RecordState.of(put).bytes());
            db.flush(flush);
            db.delete(RowKeys.of(KEY));
            db.flush(flush);
        }
    }

    @Test
    void theListShowsThatTheValueIsGone() {
        try (var remains = new TableRemains(folder)) {
            remains.consultListIn(folder);

            assertNotNull(remains.find(KEY).visible(KEY));
            assertEquals(0, remains.findListed(KEY).sizeBytes());
        }
    }

    @Test
    void theCopyOfTheListFollowsACompaction() throws Exception {
        try (var options = new RocksOptions();
                var db = RocksDB.open(options.options(), folder.toString())) {
            options.errors().afterCompactions(new ManifestCopy(folder)::update);
            db.compactRange();
        }
        Path manifest =
                folder.resolve(Files.readString(folder.resolve("CURRENT")).strip());
        assertEquals(-1, Files.mismatch(manifest, folder.resolve(ManifestCopy.FILE)));
    }

    @Test
    void aMissingTableIsNoticed() throws IOException {
        assertFalse(TableRemains.lacksListedTable(folder));
        Files.delete(TableRemains.tablesIn(folder).getLast());
        assertTrue(TableRemains.lacksListedTable(folder));
    }

    @Test
    void aListThatDoesNotNameEveryTableIsNotBelieved() throws IOException {
        Files.copy(TableRemains.tablesIn(folder).getFirst(), folder.resolve("999999.sst"));
        try (var remains = new TableRemains(folder)) {
            remains.consultListIn(folder);

            assertNull(remains.findListed(KEY));
        }
    }
}
