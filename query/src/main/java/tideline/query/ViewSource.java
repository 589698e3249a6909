package tideline.query;

import tideline.store.View;

/** Where a read gets its instant of the store, and how it shares the machine with other reads. */
public interface ViewSource {
    /** The caller closes it. */
    View open();

    /** The same view, for work that may be paused or ended between records. It may wait, so hold no lock. */
    View paced(View view);

    /** Lets work that reads no records be paused or ended too, once a view has been {@link #paced}. */
    void checkpoint();
}
