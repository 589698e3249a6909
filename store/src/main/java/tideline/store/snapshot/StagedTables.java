package tideline.store.snapshot;

import java.util.List;
import java.util.function.Supplier;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.clock.Horizon;
import tideline.clock.Lineage;
import tideline.record.merge.PageContext;
import tideline.store.StoreListener;
import tideline.store.StoreListener.StagedRows;
import tideline.store.rocks.Staging;
import tideline.store.run.Cursor;

/**
 * The way by which a snapshot's rows become staged files. From any thread.
 *
 * <p>A source may send more than was asked for. An entry that the store has had before is dropped as it is read, since the store
 * may have reclaimed the removal that did away with it, and it would come back to life.
 *
 * @param held what the store had applied when the transfer began, which covers its reclaimed map until the transfer
 *     ends; and what earlier passes have staged, which may also lack a removal that their source had reclaimed
 */
record StagedTables(Staging staging, Lineage lineage, ClockMap held, StoreListener listener) {

    /** @param name stands for these rows and no others */
    void write(String name, Supplier<Cursor> rows) {
        boolean wasCached = staging.writeCached(
                "%s-%x".formatted(name, held.hashCode()), () -> new WatchedRows(rows.get(), listener.stageFile()));
        List<StagedRows> watchers = wasCached ? listener.stageFile() : List.of();
        if (!watchers.isEmpty()) {
            new WatchedRows(rows.get(), watchers).showAll();
        }
    }

    /** For reading the rows that are to be written, from the pages of a snapshot. */
    PageContext contextFor(ClockMap snapshotMap, long highestStamp) {
        PageContext context = new PageContext(new Coverage(lineage, snapshotMap), highestStamp);
        return held.isEmpty() ? context : context.leavingOut(horizonOf(held));
    }

    Horizon horizonOf(ClockMap map) {
        return new Horizon(new Coverage(lineage, map));
    }
}
