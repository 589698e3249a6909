package tideline.sync.delta;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.sync.host.Environment;

/**
 * How far into this replica's log a peer's writes reach, apart from those that it is being sent.
 *
 * <p>A train that has been linked for a moment holds only what this log had by then, what the stream has brought since,
 * and the writes of the one clock that it is uploading. Knowing that much, a depot need not compare each live block
 * with the train's map, writer by writer. Anything else that the peer turns out to hold moves the frontier up to the
 * end of the log, once the log has it too.
 */
public final class PeerFrontier {
    private final Environment env;
    private long position;
    private @Nullable Tag uploaded;

    /** Writes that the peer holds, and that this log may have yet to get. */
    private ClockMap awaited = ClockMap.EMPTY;

    public PeerFrontier(Environment env) {
        this.env = env;
    }

    /** The last write of the clock that the peer is uploading, if it has uploaded any. */
    @Nullable
    Tag uploaded() {
        return uploaded;
    }

    /** Whether, from this position on, the peer holds only what it has been sent and its {@link #uploaded} clock. */
    boolean isAtOrBefore(long logPosition) {
        if (!awaited.isEmpty() && env.logged().covers(awaited)) {
            awaited = ClockMap.EMPTY;
            moveToEndOfLog();
        }
        return awaited.isEmpty() && position <= logPosition;
    }

    public void peerHolds(ClockMap map) {
        awaited = awaited.isEmpty() || awaited.equals(map) ? map : awaited.join(map, env.lineage());
    }

    public void peerUploaded(TickRanges ranges) {
        if (ranges.size() > 1) {
            awaited = awaited.advance(ranges);
            return;
        }
        if (uploaded != null && uploaded.clock() != ranges.clock(0)) {
            // A join could not drop the clock before, which the lineage has yet to learn, and would grow with each
            // block.
            awaited = awaited.union(ClockMap.of(List.of(uploaded))).advance(ranges);
        }
        uploaded = new Tag(ranges.clock(0), ranges.lastTick(0));
    }

    public void moveToEndOfLog() {
        position = env.log().extent().end();
    }
}
