package tideline.store.snapshot.install;

import tideline.record.range.RangeSet;
import tideline.store.row.RowCursor;

/** The rows of another cursor that lie in a store's scope. */
final class ScopedRows extends RowCursor {
    private final RowCursor rows;
    private final RangeSet kept;

    private ScopedRows(RowCursor rows, RangeSet kept) {
        this.rows = rows;
        this.kept = kept;
    }

    static RowCursor of(RowCursor rows, RangeSet kept) {
        return kept.isAll() ? rows : new ScopedRows(rows, kept);
    }

    @Override
    public boolean next() {
        while (rows.next()) {
            if (rows.isIn(kept)) {
                showRowOf(rows);
                return true;
            }
        }
        return false;
    }
}
