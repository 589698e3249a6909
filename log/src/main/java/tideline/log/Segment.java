package tideline.log;

import java.util.List;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.record.block.Block;

/**
 * What the index knows of one file of the log, at one instant.
 *
 * @param end the position after its last write
 * @param after the newest map at its end
 */
record Segment(
        SegmentName name,
        SegmentHead head,
        long end,
        ClockMap after,
        Arrivals arrivals,
        long sizeBytes,
        Landmarks landmarks) {

    static Segment empty(SegmentName name, SegmentHead head, long headBytes) {
        Arrivals asOldAsPrevious = Arrivals.at(head.previousArrivals().lastMillis());
        Landmarks landmarks = new Landmarks(head.start(), headBytes);
        return new Segment(name, head, head.start(), head.checkpoint(), asOldAsPrevious, headBytes, landmarks);
    }

    long number() {
        return name.number();
    }

    long start() {
        return head.start();
    }

    boolean isEmpty() {
        return end == start();
    }

    /**
     * False only if every write here is held. Writes here lie between the two checkpoints, and each is implied by a head
     * that moved, so it is enough to look at those heads.
     */
    boolean hasNewsFor(Coverage held) {
        for (int i = 0; i < after.size(); i++) {
            long clock = after.clock(i);
            long tick = after.tick(i);
            if (head.checkpoint().headTick(clock) != tick && !held.covers(clock, tick)) {
                return true;
            }
        }
        return false;
    }

    Segment with(List<Block> blocks, long wallMillis, long newSizeBytes) {
        long newEnd = end;
        ClockMap newest = after;
        for (Block block : blocks) {
            newEnd += block.writeCount();
            newest = newest.advance(block.spans());
        }
        Arrivals widened = new Arrivals(isEmpty() ? wallMillis : arrivals.firstMillis(), wallMillis);
        return new Segment(name, head, newEnd, newest, widened, newSizeBytes, landmarks);
    }

    Segment sealedBy(SegmentHead next, long finalSizeBytes) {
        return new Segment(
                name, head, next.start(), next.checkpoint(), next.previousArrivals(), finalSizeBytes, landmarks);
    }

    Segment repacked(long headBytes, long newSizeBytes) {
        Landmarks fresh = new Landmarks(start(), headBytes);
        return new Segment(SegmentName.repacked(number()), head, end, after, arrivals, newSizeBytes, fresh);
    }

    Segment sized(long newSizeBytes) {
        return new Segment(name, head, end, after, arrivals, newSizeBytes, landmarks);
    }

    Segment notAfter(long wallMillis) {
        return new Segment(name, head, end, after, arrivals.notAfter(wallMillis), sizeBytes, landmarks);
    }
}
