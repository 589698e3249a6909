package tideline.store.snapshot.install;

import java.util.List;
import tideline.store.row.RowCursor;
import tideline.store.row.StoreListener.StagedRows;

/** Another cursor's rows, each of which it first shows to some watchers. */
final class ObservedCursor extends RowCursor {
    private final RowCursor rows;
    private final StagedRows[] watchers;

    ObservedCursor(RowCursor rows, List<StagedRows> watchers) {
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
