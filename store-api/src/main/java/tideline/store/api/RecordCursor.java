package tideline.store.api;

import org.jspecify.annotations.Nullable;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.entry.StoredRecord;

/**
 * Walks some of a {@link View}'s keys in order, starting before the first. It stops at deleted records too: there may
 * be millions in a row, and the caller must be able to pause or give up among them.
 */
public interface RecordCursor extends AutoCloseable {
    /** Steps to the next key, if there is one. */
    boolean next();

    Key key();

    /** The entries at this key, which can be read until the next step. */
    StoredRecord stored();

    /** The record at this key, or null if it has been deleted. */
    default @Nullable Merged record() {
        return stored().visible(key());
    }

    /** Steps to the next record that exists, however far that is. Null at the end. */
    default @Nullable Merged nextRecord() {
        while (next()) {
            if (record() instanceof Merged found) {
                return found;
            }
        }
        return null;
    }

    /** Frees the cursor's memory, which is a block of every file that it reads. The next step finds its place again. */
    void suspend();

    @Override
    void close();
}
