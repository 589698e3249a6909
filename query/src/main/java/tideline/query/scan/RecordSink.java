package tideline.query.scan;

import tideline.record.Key;
import tideline.record.entry.StoredRecord;

/** What a {@link ParallelScan} does with its records. It is given deleted ones too. */
public interface RecordSink {
    /** Takes the next record, on the reader's thread. */
    void accept(Key key, StoredRecord stored);

    /** On the reader's thread. */
    Batch newBatch();

    /** False once the scan may stop. */
    default boolean wantsMore() {
        return true;
    }

    /** Whether it will want every record. */
    default boolean wantsAll() {
        return true;
    }

    /** The results of some consecutive small records, which a helper makes ahead of the reader. It may be thrown away. */
    interface Batch {
        /** On the helper's thread. */
        void add(Key key, StoredRecord stored);

        long heapBytes();

        /** On the reader's thread. It must do what {@link #accept} would have done with each of the records. */
        void deliver();
    }
}
