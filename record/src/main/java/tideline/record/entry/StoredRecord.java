package tideline.record.entry;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.CachedCausalContext;
import tideline.record.Key;
import tideline.record.Merged;

/** All the entries that a store has of one record. Finding them is cheap, whatever their size; merging may not be. */
public interface StoredRecord {
    /** The record as readers see it, or null if it does not exist. */
    @Nullable
    Merged visible(Key key);

    /** Whether every entry came from these writes. If any other write to the record is held, it has changed nothing. */
    boolean isWithin(CachedCausalContext writes);

    /** The entries, garbage included, in a form that serves for a record of any size. */
    List<EntrySource> sources();

    /** Fetches every byte of the entries, so that the store checks them. Returns how many there are. */
    long readThrough();
}
