package tideline.query.index;

import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.ClockMap;
import tideline.query.segment.BlockTableReader;
import tideline.query.segment.LevelsEdit;
import tideline.query.segment.RowFinder;
import tideline.store.row.KeyRange;
import tideline.store.row.RowCursor;

/** What one kind of index makes of the store's rows. */
sealed interface Indexer permits FieldIndexer, ConflictIndexer {
    /** Adds rows to an edit, in order of key. For one thread. */
    interface RowMaker {
        /** @param record has all of the record's entries */
        void addRecord(RowCursor record);

        /**
         * Replaces a record's row, if the change alters it.
         *
         * @param change has all of one step's entries for the record
         * @param known the writes that the old rows reflect
         * @param tombstoneReach of the tombstones that the old rows have forgotten
         */
        void addChange(RowCursor change, RowFinder oldRows, CachedCausalContext known, ClockMap tombstoneReach);

        void addCopy(BlockTableReader row);

        void addMark(byte[] key, UnindexedRow mark);

        void finish();
    }

    /** The records that it covers. */
    KeyRange keys();

    /** Whether a change can matter. If so, appends those of its entries that do. It is shown every change, in order. */
    boolean sift(RowCursor change, ByteWriter entries);

    /** Says that writes up to this stamp may have come without being sifted. */
    default void noteUnseenWrites(long highestStamp) {}

    /** Whether it is quicker to take a snapshot's rows as changes than to build the index again. */
    boolean followsSnapshots();

    RowMaker rowMaker(LevelsEdit edit, long maxHeapBytes);
}
