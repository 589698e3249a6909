package tideline.store.row;

import tideline.record.range.Scope;

/** The rows of another cursor that lie in a store's scope. */
public final class ScopedRows extends RowCursor {
    private final RowCursor rows;
    private final Scope scope;

    private ScopedRows(RowCursor rows, Scope scope) {
        this.rows = rows;
        this.scope = scope;
    }

    public static RowCursor of(RowCursor rows, Scope scope) {
        return scope.isAll() ? rows : new ScopedRows(rows, scope);
    }

    @Override
    public boolean next() {
        while (rows.next()) {
            if (scope.contains(rows.bytes(), rows.keyFrom(), rows.stateFrom())) {
                showRowOf(rows);
                return true;
            }
        }
        return false;
    }
}
