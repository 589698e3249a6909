package tideline.log;

import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.record.block.Block;

/**
 * What the index knows of one file of the log, at one instant.
 *
 * @param end the position after its last write
 * @param after the newest map at its end
 * @param sparse the writes that sparse blocks have covered up to its end, of which the log has only some
 */
record Segment(
        SegmentName name,
        SegmentHead head,
        long end,
        ClockMap after,
        ClockMap sparse,
        ArrivalTimes arrivalTimes,
        long sizeBytes,
        PositionOffsets offsets) {

    static Segment empty(SegmentName name, SegmentHead head, long headBytes) {
        ArrivalTimes asOldAsPrevious = ArrivalTimes.at(head.previousArrivals().lastMillis());
        PositionOffsets offsets = new PositionOffsets(head.start(), headBytes);
        return new Segment(
                name, head, head.start(), head.checkpoint(), head.sparse(), asOldAsPrevious, headBytes, offsets);
    }

    long number() {
        return name.number();
    }

    long start() {
        return head.start();
    }

    /** Roughly. Its map has a tick for each clock, and mostly shares the clocks with the map before. */
    long heapBytes() {
        return 1_000 + 9L * (after.size() + sparse.size());
    }

    boolean isEmpty() {
        return end == start();
    }

    /**
     * False only if every write here is held. Writes here lie between the two checkpoints, and each is implied by a head
     * that moved, so it is enough to look at those heads.
     */
    boolean hasNewsFor(CausalContext held) {
        for (int i = 0; i < after.size(); i++) {
            long clock = after.clock(i);
            long tick = after.tick(i);
            if (head.checkpoint().headTick(clock) != tick && !held.covers(clock, tick)) {
                return true;
            }
        }
        return false;
    }

    Segment with(List<Block> blocks, long wallMillis) {
        long newEnd = end;
        ClockMap newest = after;
        ClockMap covered = sparse;
        for (Block block : blocks) {
            newEnd += block.writeCount();
            newest = newest.advance(block.ranges());
            covered = block.isSparse() ? covered.advance(block.ranges()) : covered;
        }
        ArrivalTimes widened = new ArrivalTimes(isEmpty() ? wallMillis : arrivalTimes.firstMillis(), wallMillis);
        return new Segment(name, head, newEnd, newest, covered, widened, sizeBytes, offsets);
    }

    Segment sealedBy(SegmentHead next, long finalSizeBytes) {
        return new Segment(
                name,
                head,
                next.start(),
                next.checkpoint(),
                next.sparse(),
                next.previousArrivals(),
                finalSizeBytes,
                offsets);
    }

    Segment repacked(long headBytes, long newSizeBytes) {
        PositionOffsets fresh = new PositionOffsets(start(), headBytes);
        return new Segment(SegmentName.repacked(number()), head, end, after, sparse, arrivalTimes, newSizeBytes, fresh);
    }

    Segment endingWith(ClockMap newest) {
        return new Segment(name, head, end, newest, sparse, arrivalTimes, sizeBytes, offsets);
    }

    Segment sized(long newSizeBytes) {
        return new Segment(name, head, end, after, sparse, arrivalTimes, newSizeBytes, offsets);
    }

    Segment notAfter(long wallMillis) {
        return new Segment(name, head, end, after, sparse, arrivalTimes.notAfter(wallMillis), sizeBytes, offsets);
    }
}
