package tideline.store.snapshot;

import tideline.store.run.Cursor;
import tideline.store.run.KeyRange;
import tideline.store.run.Keys;

/** The rows that another cursor has in its array, until it comes to a key. */
final class RowsBelow extends Cursor {
    private final Cursor rows;
    private final KeyRange range;

    RowsBelow(Cursor rows, byte[] until) {
        this.rows = rows;
        this.range = new KeyRange(Keys.first(), until);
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
