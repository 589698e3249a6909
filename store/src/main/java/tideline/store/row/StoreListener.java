package tideline.store.row;

import java.util.List;
import tideline.clock.ClockMap;

/**
 * Is shown every row that enters a store, while the store has it in hand, so that derived data need not read it back. It
 * may throw nothing.
 *
 * <p>The store's contents move in numbered steps, each of which is some writes or the install of a snapshot. The
 * {@code before} calls come in order of step, before any view shows it, and hold up every writer, so they must be quick.
 */
public interface StoreListener {
    StoreListener NONE = new StoreListener() {};

    /** What a {@code View} shows once it shows the step. */
    record Step(long number, ClockMap map, long highestStamp) {}

    /** Takes the rows of one staged file, in order of key. Files may overlap, and one may be left before its end. */
    interface StagedRows {
        void add(RowCursor row);

        void end();
    }

    default void beforeWrites(Step step, List<SortedRun> runs) {}

    /** In place of {@link #beforeWrites}, for writes that are too large to be in hand. {@link #afterInstall} follows. */
    default void beforeUnseenWrites(Step step, List<KeyRange> keys) {}

    /** @param areRemote whether this is the thread that applies peers' writes, which unlike the other may be held up */
    default void afterWrites(List<SortedRun> runs, boolean areRemote) {}

    /** A snapshot begins, whose files so many threads will write. May block. */
    default void beginStaging(int threads) {}

    /** On the thread that writes the file. */
    default List<StagedRows> stageFile() {
        return List.of();
    }

    /** The files that it is shown will not be just what is installed, since the transfer has a second pass or a tail. */
    default void stageUnseen() {}

    default void beforeInstall(Step step) {}

    default void afterInstall() {}

    /** Whether or not the snapshot was installed. */
    default void endStaging() {}
}
