package tideline.store.snapshot.prepared;

import tideline.clock.ClockMap;
import tideline.store.snapshot.RowSource;

/** What a {@link SnapshotPreparer} needs of its store. From any thread. */
public interface PreparationSource {
    ClockMap flushed();

    /** Offers it the rows of every flush from now on. */
    void spoolTo(FlushSpool spool);

    /** The rows that are on disk. */
    RowSource flushedRows();

    /** Returns once any flush that had started has ended. */
    void flush();

    /** Of all the rows that were applied since the store was opened, replaced or not. */
    long appliedBytes();

    /** Roughly what the store takes on disk. */
    long storedBytes();

    /** The room that is left on the disk. */
    long freeBytes();
}
