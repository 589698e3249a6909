package tideline.store.snapshot.install;

import tideline.store.row.KeyRange;
import tideline.store.row.RowCursor;
import tideline.store.row.RowKeys;

/** The rows that another cursor has in its array, until it comes to a key. */
final class BoundedCursor extends RowCursor {
    private final RowCursor rows;
    private final KeyRange range;

    BoundedCursor(RowCursor rows, byte[] until) {
        this.rows = rows;
        this.range = new KeyRange(RowKeys.first(), until);
    }

    @Override
    public boolean next() {
        if (!rows.next() || !range.reaches(rows)) {
            return false;
        }
        showRowOf(rows);
        return true;
    }
}
