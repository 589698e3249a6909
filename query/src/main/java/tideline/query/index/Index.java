package tideline.query.index;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.record.Merged;
import tideline.record.block.Batch;

/** What one index lists, and which writes can change that. */
sealed interface Index permits FieldIndex, ConflictIndex {
    /** What a write may do to its record's entries. */
    enum Effect {
        NONE,
        /** Nothing, if the record has entries already. */
        CREATES,
        CHANGES
    }

    /** Names its entries on disk. */
    long id();

    /** Null for all of them. */
    @Nullable
    String collection();

    /** For a write to a collection that it {@link #covers}. It is shown each write at least once. */
    Effect effectOf(Batch batch, int row);

    List<IndexEntry> entriesOf(Merged record);

    default boolean covers(String collection) {
        return collection() == null || collection.equals(collection());
    }
}
