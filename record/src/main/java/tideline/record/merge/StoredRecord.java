package tideline.record.merge;

import org.jspecify.annotations.Nullable;
import tideline.clock.CachedCausalContext;
import tideline.record.Key;
import tideline.record.Merged;

/** All the entries that a store has of one record. Finding them is cheap, whatever their size; merging may not be. */
public sealed interface StoredRecord permits RecordState, LargeRecord {
    /** The record as readers see it, or null if it does not exist. */
    @Nullable
    Merged visible(Key key);

    /** Whether every entry came from these writes. If any other write to the record is held, it has changed nothing. */
    boolean isWithin(CachedCausalContext writes);

    /** Fetches every byte of the entries, so that the store checks them. Returns how many there are. */
    long readThrough();
}
