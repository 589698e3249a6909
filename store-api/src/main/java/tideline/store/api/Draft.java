package tideline.store.api;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;
import tideline.clock.WallTime;
import tideline.record.block.Block;

/** Edits whose records have been read, away from the local thread. All its calls are on that thread. */
public interface Draft extends AutoCloseable {
    /** @param tags one for each edit, which may have become several writes */
    record Finished(List<Block> blocks, List<Tag> tags) {}

    /**
     * Gives the edits ticks and stamps, as {@link Store#prepare} does. Changes nothing that is shown. At most once.
     *
     * @param first of the clock that the draft was made for, which is in the lineage by now
     * @param isStillRight is given the very view whose stamps the writes will outrank
     * @return null if that says no
     */
    @Nullable
    Finished finish(Tag first, WallTime now, Predicate<View> isStillRight);

    /** As {@link Store#applyLocal}, once those blocks are logged. If the disk is full, it must be called again. */
    void show();

    @Override
    void close();
}
