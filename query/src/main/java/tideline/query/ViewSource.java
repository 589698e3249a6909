package tideline.query;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.query.scan.ScanHelpers;
import tideline.store.api.View;

/** Where a read gets its instant of the store, and how it shares the machine with other reads. */
public interface ViewSource {
    /** The caller closes it. */
    View open();

    /** The same view, for work that may be paused or ended between records. It may wait, so hold no lock. */
    View paced(View view);

    /** For the view that was last {@link #paced}. Null if the reader must work alone. */
    default @Nullable ScanHelpers helpers() {
        return null;
    }

    /** Lets work that reads no records be paused or ended too, once a view has been {@link #paced}. */
    void checkpoint();

    /** Ends the read if it is no longer wanted, and never pauses. For long work on one record. */
    void requireWanted();

    /** For reading a record while holding what is too large for a paused read to keep. */
    <T> T withoutPausing(Supplier<T> work);
}
