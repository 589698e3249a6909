package tideline.store.snapshot.install;

import java.util.function.Supplier;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.entry.TombstoneListener;
import tideline.record.page.PageContext;
import tideline.record.range.Scope;
import tideline.store.rocks.StagedFiles;
import tideline.store.row.RowCursor;
import tideline.store.row.ScopedRows;
import tideline.store.row.StoreListener;

/**
 * The way by which a snapshot's rows become staged files. From any thread.
 *
 * <p>A source may send more than was asked for. An entry that the store has had before is dropped as it is read, since the store
 * may have reclaimed the tombstone that did away with it, and it would come back to life.
 *
 * @param held what the store had applied when the transfer began, which covers its reclaimed map until the transfer
 *     ends; and what earlier passes have staged, which may also lack a tombstone that their source had reclaimed
 */
record StagedTables(
        StagedFiles staging,
        Lineage lineage,
        ClockMap held,
        Scope scope,
        StoreListener listener,
        TombstoneListener watch,
        UsersGuard users) {

    /** @param name stands for these rows and no others */
    void write(String name, Supplier<RowCursor> received) {
        Supplier<ObservedCursor> observed =
                () -> new ObservedCursor(users.check(ScopedRows.of(received.get(), scope)), listener.stageFile());
        boolean wasCached =
                staging.writeCached("%s-%x-%x".formatted(name, held.hashCode(), scope.hashCode()), observed::get);
        if (wasCached) {
            // Reading the pages is also how the store hears of their counters and sets, which a restart has made it
            // forget.
            observed.get().showAll();
        }
    }

    /** For reading the rows that are to be written, from the pages of a snapshot. */
    PageContext contextFor(ClockMap snapshotMap, long highestStamp) {
        PageContext context = new PageContext(new CausalContext(lineage, snapshotMap), highestStamp, watch);
        return held.isEmpty() ? context : context.leavingOut(horizonOf(held));
    }

    CachedCausalContext horizonOf(ClockMap map) {
        return new CachedCausalContext(new CausalContext(lineage, map));
    }
}
