package tideline.store.snapshot.prepared;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.Lineage;
import tideline.store.row.KeyRange;
import tideline.store.row.MergedCursor;
import tideline.store.row.RowCursor;
import tideline.store.snapshot.MissingEntries;
import tideline.store.snapshot.RowSource;

/** Brings every shard up to a new checkpoint, with a band made from the {@link FlushSpool}. Used once. */
final class NewestBand implements AutoCloseable {
    private final PreparedCatalog catalog;
    private final RowSource store;
    private final BandCheckpoint through;
    private final BandWriter band;
    private final MissingEntries sinceCatalog;
    private final List<RowFile> files = new ArrayList<>();
    private final NavigableSet<byte[]> largeKeys = new TreeSet<>(Arrays::compareUnsigned);

    /** @param store as it was at the new checkpoint, which is that of the target */
    NewestBand(PreparedCatalog catalog, RowSource store, Lineage lineage, BandWriter.Target target) {
        this.catalog = catalog;
        this.store = store;
        this.through = target.packedAt();
        this.band = new BandWriter(catalog.through(), through, target);
        this.sinceCatalog = new MissingEntries(
                new CachedCausalContext(
                        new CausalContext(lineage, catalog.through().map())),
                target.pageBytes());
    }

    /** @param spooled hold the rows of all the flushes between the two checkpoints */
    PreparedCatalog addFrom(List<Path> spooled) {
        spooled.forEach(file -> files.add(new RowFile(file, largeKeys::add)));
        RowCursor rows = new MergedCursor(List.copyOf(files));
        boolean hasRow = rows.next();
        List<Shard> shards = new ArrayList<>();
        for (Shard shard : catalog.shards()) {
            for (; hasRow && shard.range().reaches(rows); hasRow = rows.next()) {
                add(rows);
            }
            addLargeRows(shard.range());
            shards.add(shard.with(band.finish().stream().toList()));
        }
        return new PreparedCatalog(through, store.highestStamp(), List.copyOf(shards));
    }

    @Override
    public void close() {
        files.forEach(RowFile::close);
    }

    /** The spool has only their keys. They start a page of their own, since they come out of turn. */
    private void addLargeRows(KeyRange range) {
        band.endPage();
        NavigableSet<byte[]> keys = range.until() instanceof byte[] until ? largeKeys.headSet(until, false) : largeKeys;
        for (byte[] key = keys.pollFirst(); key != null; key = keys.pollFirst()) {
            addFromStore(key);
        }
    }

    private void addFromStore(byte[] key) {
        store.readFrom(key, row -> {
            if (row.next() && Arrays.equals(row.keyBytes(), key)) {
                add(row);
            }
            return row;
        });
    }

    private void add(RowCursor row) {
        sinceCatalog.start(row);
        while (sinceCatalog.next()) {
            if (sinceCatalog.continuesRow()) {
                band.endPage();
            }
            band.add(row, sinceCatalog.bytes(), sinceCatalog.from(), sinceCatalog.sizeBytes());
        }
    }
}
