package tideline.query.index;

import tideline.store.api.View;

/** The store and an index at one instant. */
record IndexedView(View view, IndexState index) implements AutoCloseable {
    @Override
    public void close() {
        index.close();
        view.close();
    }
}
