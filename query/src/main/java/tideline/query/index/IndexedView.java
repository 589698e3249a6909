package tideline.query.index;

import tideline.store.View;

/** The store and the indexes at one instant. */
record IndexedView(View view, IndexCursor cursor, Runnable release) implements AutoCloseable {
    @Override
    public void close() {
        cursor.close();
        release.run();
        view.close();
    }
}
