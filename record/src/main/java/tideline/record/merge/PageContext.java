package tideline.record.merge;

import org.jspecify.annotations.Nullable;
import tideline.clock.Coverage;
import tideline.clock.Horizon;
import tideline.record.block.TextBuffer;

/**
 * What the {@link PageReader}s of one snapshot share on one thread.
 *
 * @param claimed the writes of the snapshot's map, which the entries are said to come from
 * @param highestStamp claimed for those writes
 * @param leftOut the entries of these writes are checked, and then passed over
 */
public record PageContext(
        Coverage claimed, long highestStamp, @Nullable Horizon leftOut, TextBuffer buffer) {
    public PageContext(Coverage claimed, long highestStamp) {
        this(claimed, highestStamp, null, new TextBuffer());
    }

    public PageContext leavingOut(Horizon held) {
        return new PageContext(claimed, highestStamp, held, buffer);
    }

    boolean wants(long clock, long tick) {
        return leftOut == null || !leftOut.covers(clock, tick);
    }
}
