package tideline.sync.delta;

import java.util.ArrayDeque;
import java.util.Deque;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.log.Checkpoint;
import tideline.log.LogRead;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.host.Environment;

/**
 * Follows one stream through the log, and gives the map of the log as far as the peer holds all of it. A seal takes that for
 * its needs. Unlike the peer's own map it is the same for every peer, so a depot signs each block once. For one thread at a time.
 */
final class HeldPrefix {
    private final Environment env;

    /** The blocks between the end of the map and {@link #readThrough}. */
    private final Deque<Block> ahead = new ArrayDeque<>();

    private ClockMap map = ClockMap.EMPTY;
    private long checkpointPosition = -1;
    private long readThrough = -1;

    HeldPrefix(Environment env) {
        this.env = env;
    }

    /** The stream has read from this position. If it skipped no block, they need not be read again. */
    void noteRead(long from, LogRead read) {
        if (read instanceof LogRead.Found(var blocks, long next)
                && from == readThrough
                && ahead.isEmpty()
                && Blocks.writeCount(blocks) == next - from) {
            ahead.addAll(blocks);
            readThrough = next;
        }
    }

    /**
     * May read the log.
     *
     * @param limit the end of the stream's last read
     */
    ClockMap of(CausalContext held, long limit) {
        skipToCheckpoint(held, limit);
        while (!ahead.isEmpty() || readThrough < limit) {
            if (ahead.isEmpty() && !readOn(limit)) {
                // That part of the log is damaged or gone. This has the prefix too, but suits only this peer.
                return env.newest().meet(held);
            }
            if (!held.covers(ahead.element().ranges())) {
                return map.union(heldPartOf(ahead.element(), held));
            }
            map = map.advance(ahead.remove().ranges());
        }
        return map;
    }

    /** Only a checkpoint has the writes of a snapshot. */
    private void skipToCheckpoint(CausalContext held, long limit) {
        boolean mayPassSnapshot = env.log().extent().raisedAt() > checkpointPosition;
        if (readThrough < limit || mayPassSnapshot) {
            Checkpoint last = env.log().checkpointBefore(Math.min(env.log().find(held), limit - 1));
            if (last.position() > checkpointPosition
                    && (mayPassSnapshot || last.position() >= readThrough)
                    && held.covers(last.held())) {
                ahead.clear();
                map = last.held();
                checkpointPosition = last.position();
                readThrough = last.position();
            }
        }
    }

    private boolean readOn(long limit) {
        var nothing = CausalContext.ofTicks(ClockMap.EMPTY);
        if (env.log().read(readThrough, limit, nothing, env.tuning().readBytes()) instanceof LogRead.Found found) {
            ahead.addAll(found.blocks());
            readThrough = found.next();
        }
        return !ahead.isEmpty();
    }

    private static ClockMap heldPartOf(Block block, CausalContext held) {
        return ClockMap.of(block.ranges().lastTags().stream()
                .map(last -> new Tag(last.clock(), Math.min(last.tick(), held.tickOf(last.clock()))))
                .filter(tag -> tag.tick() > 0)
                .toList());
    }
}
