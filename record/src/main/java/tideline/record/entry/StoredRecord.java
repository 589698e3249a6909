package tideline.record.entry;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.clock.CachedCausalContext;
import tideline.record.Key;
import tideline.record.Merged;

/**
 * All the entries that a store has of one record. Finding them is cheap, whatever their size; merging may not be. Nearly
 * all records are one array, and the rest are read in passes. Callers need not know which they have.
 */
public interface StoredRecord {
    /** Merging entries on the heap takes up to twenty times their size, so any more than this are read in passes. */
    int LARGE_BYTES = Thresholds.of(512 << 10, 600);

    /** Of the entries, garbage included. */
    long sizeBytes();

    /** The record as readers see it, or null if it does not exist. */
    @Nullable
    Merged visible(Key key);

    /** Whether every entry came from these writes. If any other write to the record is held, it has changed nothing. */
    boolean isWithin(CachedCausalContext writes);

    /** A write with a higher stamp outranks all that is left here. */
    long highestStamp();

    /** The entries, garbage included, in a form that serves for a record of any size. */
    List<EntrySource> sources();

    /** Fetches every byte of the entries, so that the store checks them. Returns how many there are. */
    long readThrough();

    /** Leaves garbage only in a record of very many fields. */
    Reduction reduceQuickly();

    /** As {@link #reduceQuickly}, for the part that a replica needs if it already holds some writes. */
    Reduction reduceLacking(CachedCausalContext held);

    /**
     * The same record, for a reader who must be able to give up a merge that takes minutes, and to bound its memory.
     *
     * @param watch wraps each source that such a merge reads
     * @param wideWindowBytes is asked once a window has proved too small, and may wait for memory
     */
    StoredRecord readWithin(UnaryOperator<EntrySource> watch, long windowBytes, LongSupplier wideWindowBytes);
}
