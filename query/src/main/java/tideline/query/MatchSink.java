package tideline.query;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.query.scan.RecordSink;
import tideline.record.Key;
import tideline.record.entry.StoredRecord;

/**
 * Passes a scan's records to a query. Helpers test them, and the reader is given only the keys of those that match.
 *
 * @param top if the records come in the query's order, so that the scan can stop once this is full
 */
record MatchSink(CandidateSource.Visitor visitor, @Nullable TopKeys top) implements RecordSink {
    private static final int OBJECT_BYTES = 32;

    @Override
    public void accept(Key key, StoredRecord stored) {
        visitor.check(key, stored);
    }

    @Override
    public boolean wantsMore() {
        return top == null || top.cutoff() == null;
    }

    @Override
    public boolean wantsAll() {
        return top == null;
    }

    @Override
    public Batch newBatch() {
        return new Batch() {
            private final List<SortKey> matches = new ArrayList<>();
            private long heapBytes;

            @Override
            public void add(Key key, StoredRecord stored) {
                if (visitor.keyIfMatch(key, stored) instanceof SortKey match) {
                    matches.add(match);
                    heapBytes += OBJECT_BYTES + match.id().length;
                    for (byte[] value : match.values()) {
                        heapBytes += OBJECT_BYTES + value.length;
                    }
                }
            }

            @Override
            public long heapBytes() {
                return heapBytes;
            }

            @Override
            public void deliver() {
                matches.forEach(visitor::accept);
            }
        };
    }
}
