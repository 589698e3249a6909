package tideline.sync.send;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Spans;
import tideline.clock.Tag;
import tideline.sync.local.Context;

/**
 * How far into this replica's log a peer's writes reach, apart from those that it is being sent.
 *
 * <p>A train that has been linked for a moment holds only what this log had by then, what the stream has brought since,
 * and the writes of the one clock that it is uploading. Knowing that much, a depot need not compare each live block
 * with the train's map, writer by writer. Anything else that the peer turns out to hold moves the frontier up to the
 * end of the log, once the log has it too.
 */
final class PeerFrontier {
    private final Context context;
    private long position;
    private @Nullable Tag uploaded;

    /** Writes that the peer holds, and that this log may have yet to get. */
    private ClockMap awaited = ClockMap.EMPTY;

    PeerFrontier(Context context) {
        this.context = context;
    }

    /** The last write of the clock that the peer is uploading, if it has uploaded any. */
    @Nullable
    Tag uploaded() {
        return uploaded;
    }

    /** Whether, from this position on, the peer holds only what it has been sent and its {@link #uploaded} clock. */
    boolean isAtOrBefore(long logPosition) {
        if (!awaited.isEmpty() && context.coverage(context.newest()).covers(awaited)) {
            awaited = ClockMap.EMPTY;
            moveToEndOfLog();
        }
        return awaited.isEmpty() && position <= logPosition;
    }

    void peerHolds(ClockMap map) {
        awaited = awaited.isEmpty() ? map : awaited.join(map, context.lineage());
    }

    void peerUploaded(Spans spans) {
        if (spans.size() > 1) {
            awaited = awaited.advance(spans);
            return;
        }
        if (uploaded != null && uploaded.clock() != spans.clock(0)) {
            peerHolds(ClockMap.of(List.of(uploaded)));
        }
        uploaded = new Tag(spans.clock(0), spans.lastTick(0));
    }

    void moveToEndOfLog() {
        position = context.log().extent().end();
    }
}
