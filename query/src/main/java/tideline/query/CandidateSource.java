package tideline.query;

import org.jspecify.annotations.Nullable;
import tideline.record.Key;
import tideline.record.entry.StoredRecord;

/** A way to a query's matches: a scan, or an index. It may hand over records that do not match, but none twice. */
public interface CandidateSource {
    interface Visitor {
        /** A record that may match. */
        void check(Key key, StoredRecord stored);

        /** The key that {@link #check} would accept, or null. For a small record, on any thread. */
        @Nullable
        SortKey keyIfMatch(Key key, StoredRecord stored);

        /** A match that is known for one without reading its record. */
        void accept(SortKey key);
    }

    /** Visits every match. The keys that it gives may be {@link SortKey#UNKNOWN}. */
    void visitAll(Visitor visitor);

    /** Visits at least every match that {@code top} wants by the end. The visitor is filling it meanwhile. */
    void visitBest(TopKeys top, Visitor visitor);
}
