package tideline.store.api;

import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.entry.StoredRecord;
import tideline.record.range.RangeSet;
import tideline.record.range.Scope;

/** The store at one instant. It is cheap to take, but holds disk space until it is closed. Several threads may read one of the store's own views at once, each with its own cursors. */
public interface View extends AutoCloseable {
    /** Exactly the writes that this view shows. */
    ClockMap applied();

    /** Its store's. It finds no record outside this, whether or not one exists. */
    default Scope scope() {
        return Scope.ALL;
    }

    /** The records that it shows, for a reader that finds matches without asking the view, as an index does. */
    default RangeSet shownRanges() {
        return RangeSet.ALL;
    }

    /** It can be asked until the view is closed. */
    default KeyLayout layout() {
        return KeyLayout.UNKNOWN;
    }

    /** Counts the changes to what is applied, since the store was opened. See {@code StoreListener}. */
    long step();

    /** Of all those writes, including any that left no value behind. */
    long highestStamp();

    /**
     * A record's entries, which tell whether it is large before any work is spent on merging them.
     */
    StoredRecord find(Key key);

    /** A large record can be read only until this view is closed. */
    default @Nullable Merged get(Key key) {
        return find(key).visible(key);
    }

    /**
     * The records of a collection whose ids start with a prefix, in byte order of id.
     *
     * @param afterId exclusive; empty to start at the first
     */
    RecordCursor scan(String collection, String idPrefix, String afterId);

    /** Every record after a key (exclusive; null to start at the first), in order of collection and id. */
    RecordCursor all(@Nullable Key after);

    /** As {@link #all}, within one collection unless that is null. */
    default RecordCursor after(@Nullable String collection, @Nullable Key after) {
        return collection == null ? all(after) : scan(collection, "", after == null ? "" : after.id());
    }

    /** Closes its cursors too. */
    @Override
    void close();
}
