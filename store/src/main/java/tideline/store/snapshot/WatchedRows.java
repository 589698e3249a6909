package tideline.store.snapshot;

import java.util.List;
import tideline.store.StoreListener.StagedRows;
import tideline.store.run.Cursor;

/** Another cursor's rows, each of which it first shows to some watchers. */
final class WatchedRows extends Cursor {
    private final Cursor rows;
    private final StagedRows[] watchers;

    WatchedRows(Cursor rows, List<StagedRows> watchers) {
        this.rows = rows;
        this.watchers = watchers.toArray(StagedRows[]::new);
    }

    /** For when the watchers alone want the rows. */
    void showAll() {
        while (next()) {
            // Moving on shows the row.
        }
    }

    @Override
    public boolean next() {
        boolean hasRow = rows.next();
        for (StagedRows watcher : watchers) {
            if (hasRow) {
                watcher.add(rows);
            } else {
                watcher.end();
            }
        }
        showRowOf(rows);
        return hasRow;
    }
}
