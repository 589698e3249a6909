package tideline.record.page;

import org.jspecify.annotations.Nullable;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.record.column.TextBuffer;
import tideline.record.entry.TombstoneListener;
import tideline.record.entry.TombstoneWatch;

/**
 * What the {@link PageReader}s of one snapshot share on one thread.
 *
 * @param claimed the writes of the snapshot's map, which the entries are said to come from
 * @param highestStamp claimed for those writes
 * @param leftOut the entries of these writes are checked, and then passed over
 */
public record PageContext(
        CausalContext claimed,
        long highestStamp,
        @Nullable CachedCausalContext leftOut,
        TombstoneListener watch,
        TextBuffer buffer) {
    public PageContext(CausalContext claimed, long highestStamp) {
        this(claimed, highestStamp, new TombstoneWatch());
    }

    public PageContext(CausalContext claimed, long highestStamp, TombstoneListener watch) {
        this(claimed, highestStamp, null, watch, new TextBuffer());
    }

    public PageContext leavingOut(CachedCausalContext held) {
        return new PageContext(claimed, highestStamp, held, watch, buffer);
    }

    boolean wants(long clock, long tick) {
        return leftOut == null || !leftOut.covers(clock, tick);
    }
}
