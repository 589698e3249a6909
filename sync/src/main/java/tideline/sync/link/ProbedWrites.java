package tideline.sync.link;

import java.util.Iterator;
import java.util.List;
import tideline.clock.TickSet;
import tideline.sync.commit.ForkEvidence;
import tideline.sync.commit.TickSpan;
import tideline.sync.wire.ForkMessage.Finding;

/** Adds up what a peer's records say of one clock's writes, in tick order. */
final class ProbedWrites {
    private final long clock;
    private final TickSet superseded = new TickSet();
    /** The last that the peer was seen to hold. The two sets of a fork part after it. */
    private long presentTick;

    private long lastTick;
    /** Of the writes since then, the first and the last that would change the peer's record, or 0. */
    private long firstUnknownTick;

    private long lastUnknownTick;
    private boolean isForked;
    private boolean hasCopied;
    private boolean isBeyondReclaiming;

    ProbedWrites(TickSpan span) {
        clock = span.clock();
        presentTick = span.afterTick();
        lastTick = presentTick;
    }

    boolean isContinuedBy(TickSpan span) {
        return clock == span.clock() && lastTick == span.afterTick();
    }

    void add(List<Finding> findings, ForkEvidence.Case evidence) {
        for (Iterator<Finding> next = findings.iterator(); next.hasNext() && !isForked; ) {
            Finding finding = next.next();
            switch (++lastTick == evidence.differsFromTick() && finding != Finding.PRESENT && finding != Finding.COPIED
                    ? Finding.LACKED
                    : finding) {
                case PRESENT -> {
                    presentTick = lastTick;
                    firstUnknownTick = 0;
                    lastUnknownTick = 0;
                    isBeyondReclaiming = false;
                }
                case SUPERSEDED -> superseded.add(clock, lastTick, lastTick);
                case COPIED -> {
                    superseded.add(clock, lastTick, lastTick);
                    hasCopied = true;
                }
                case UNKNOWN, OVERWRITTEN -> {
                    isBeyondReclaiming |= finding == Finding.UNKNOWN;
                    firstUnknownTick = hasUnknown() ? firstUnknownTick : lastTick;
                    lastUnknownTick = lastTick;
                }
                case LACKED -> isForked = true;
            }
        }
    }

    long presentTick() {
        return presentTick;
    }

    long lastTick() {
        return lastTick;
    }

    /** Whether any since {@link #presentTick} would change the peer's record. */
    boolean hasUnknown() {
        return firstUnknownTick > 0;
    }

    /** Whether the evidence speaks against any of those, or against a write of the span that has no finding. */
    boolean areDoubted(TickSpan span, ForkEvidence.Case evidence) {
        long firstTick = Math.max(hasUnknown() ? firstUnknownTick : lastTick + 1, evidence.doubtedAfterTick() + 1);
        return firstTick <= (lastTick < span.lastTick() ? span.lastTick() : lastUnknownTick)
                && evidence.doubts(firstTick);
    }

    boolean isBeyondReclaiming() {
        return isBeyondReclaiming;
    }

    boolean hasCopied() {
        return hasCopied;
    }

    boolean isForked() {
        return isForked;
    }

    TickSet superseded() {
        return superseded;
    }
}
