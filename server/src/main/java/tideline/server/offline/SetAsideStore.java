package tideline.server.offline;

import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Key;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.StoredRecord;
import tideline.record.entry.Tombstone;
import tideline.record.merge.ImpliedTombstones;
import tideline.record.merge.RecordState;
import tideline.record.range.RangeSet;
import tideline.store.StoreRemains;
import tideline.store.rocks.TableEnds;
import tideline.store.rocks.TableRemains;
import tideline.store.row.RowCursor;

/**
 * What a store in {@code salvage/} says of the writes that the replica lacks. Of those whose tombstones it had reclaimed, it
 * says so only by what it no longer has. That counts only where its own list of tables vouches for it, since a table that is
 * missing looks just the same.
 */
final class SetAsideStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SetAsideStore.class);

    private final Path folder;
    private final TableRemains tables;
    private final CachedCausalContext dealtWith;
    private final CachedCausalContext reclaimed;

    /** That a scoped train's store lacks any other record says nothing. */
    private final RangeSet held;

    /** Stands for whichever writes made the reclaimed tombstones. Null if the replica has all of those. */
    private final @Nullable Tag remover;

    /** @param dealtWith what is held, and what has been printed from this store and given up before */
    SetAsideStore(Path folder, Lineage lineage, CausalContext dealtWith) {
        this.folder = folder;
        this.dealtWith = new CachedCausalContext(dealtWith);
        new TableEnds(folder).restore();
        tables = new TableRemains(folder);
        ClockMap map = StoreRemains.reclaimedByLabels(TableRemains.tablesIn(folder));
        reclaimed = new CachedCausalContext(new CausalContext(lineage, map));
        held = StoreRemains.heldByLabels(TableRemains.tablesIn(folder));
        remover = map.heads().stream()
                .filter(head -> !dealtWith.covers(head))
                .findFirst()
                .orElse(null);
        if (remover != null) {
            tables.consultListIn(folder);
        }
    }

    RowCursor rows() {
        return tables.rows();
    }

    boolean hasNewsIn(RowCursor row) {
        return !row.state().isWithin(dealtWith);
    }

    /** Whether it may have removed values from records of which it has no news, or no row. */
    boolean mayImplyRemovals() {
        return remover != null;
    }

    RecordState lacking(Key key) {
        return lacking(Objects.requireNonNullElseGet(tables.findListed(key), () -> tables.find(key)));
    }

    RecordState lacking(RowCursor row) {
        return lacking(Objects.requireNonNullElseGet(tables.findListed(row.key()), row::state));
    }

    /** Whether its list of tables says which of this record's rows is the newest, or no reclaimed removal makes that matter. */
    boolean vouchesFor(Key key) {
        return remover == null || !held.contains(key) || tables.findListed(key) != null;
    }

    /** Whether the tombstone of a write that removed this one's values may have been reclaimed. */
    boolean mayHaveForgottenRemovalOf(Tag tag) {
        return reclaimed.covers(tag.clock(), tag.tick());
    }

    /**
     * Tombstones for the values that this store had once, and had no more, as in the join of a whole snapshot. They are only
     * a guess unless it {@link #vouchesFor} the record.
     *
     * @param merged the replica's record, with all that it lacks of this store's
     */
    RecordState impliedRemovals(Key key, RecordState merged) {
        if (remover == null
                || !held.contains(key)
                || merged.survivors().stream()
                        .noneMatch(version -> reclaimed.covers(version.clock(), version.tick()))) {
            return RecordState.EMPTY;
        }
        StoredRecord whole = tables.findListed(key);
        var found = new ByteWriter();
        ImpliedTombstones.find(merged, whole == null ? tables.find(key) : whole, reclaimed, found::raw);
        var removals = new ByteWriter();
        for (var entry = new EntryScanner(found.buffer(), 0, found.size()); entry.next(); ) {
            Tombstone implied = entry.tombstone();
            new Tombstone(
                            implied.clock(),
                            implied.tick(),
                            remover.clock(),
                            remover.tick(),
                            implied.afterTick(),
                            implied.field())
                    .writeTo(removals);
        }
        return new RecordState(removals.toBytes());
    }

    void reportDoubts() {
        if (tables.gaps() > 0 || TableRemains.lacksListedTable(folder)) {
            LOG.warn(
                    "parts of {} cannot be read, and are left out. Values that they had replaced may be printed",
                    folder);
        }
    }

    @Override
    public void close() {
        tables.close();
    }

    private RecordState lacking(StoredRecord stored) {
        var entries = new ByteWriter();
        (stored instanceof RecordState small ? small.reduced() : stored)
                .reduceLacking(dealtWith)
                .appendAll(entries);
        return new RecordState(entries.toBytes());
    }
}
