package tideline.record.merge;

import org.jspecify.annotations.Nullable;
import tideline.record.Key;
import tideline.record.Merged;

/** All the entries that a store has of one record. Finding them is cheap, whatever their size; merging may not be. */
public sealed interface StoredRecord permits RecordState, LargeRecord {
    /** The record as readers see it, or null if it does not exist. */
    @Nullable
    Merged visible(Key key);
}
