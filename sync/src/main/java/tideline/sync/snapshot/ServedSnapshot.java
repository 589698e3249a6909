package tideline.sync.snapshot;

import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.record.range.RangeSet;
import tideline.sync.host.Environment;
import tideline.sync.stream.StreamSender;

/** One snapshot at its source, and who is using it. It is kept for a while after its last sender, to be resumed. */
final class ServedSnapshot {
    /** @param fromKey empty if it has every key */
    record Scope(ClockMap base, ClockMap map, byte[] fromKey, RangeSet ranges) {}

    private final Environment env;
    private final long id;
    private final Scope scope;
    private final long writes;
    private final boolean isWhole;
    private final ChunkSource chunks;
    private final long madeMillis;
    private boolean hasAdvancedTaker;
    private int senders;
    private long usedMillis;

    ServedSnapshot(Environment env, long id, Scope scope, ChunkSource chunks) {
        this.env = env;
        this.id = id;
        this.scope = scope;
        this.writes = env.causalContext(scope.base()).countMissing(scope.map());
        this.isWhole = needsWhole(env.causalContext(scope.base()));
        this.chunks = chunks;
        madeMillis = env.nowMillis();
        usedMillis = env.nowMillis();
    }

    long id() {
        return id;
    }

    Scope scope() {
        return scope;
    }

    ChunkSource chunks() {
        return chunks;
    }

    /** Whether its receiver must delete the records that it lacks, since their tombstones have been reclaimed. */
    boolean isWhole() {
        return isWhole;
    }

    boolean isBeingMade() {
        return chunks.phase() == ChunkSource.Phase.MAKING;
    }

    boolean isComplete() {
        return chunks.phase() == ChunkSource.Phase.COMPLETE;
    }

    boolean isCutShort() {
        return chunks.phase() == ChunkSource.Phase.CUT_SHORT;
    }

    boolean isAbandoned() {
        return chunks.phase() == ChunkSource.Phase.ABANDONED;
    }

    /** A prepared one costs nothing to open again, and so each peer gets one that is cut to its own measure. */
    boolean isPrepared() {
        return chunks instanceof PreparedChunks;
    }

    /**
     * A peer that needs a whole snapshot could get none smaller, however little it lacks. For any other, the writes that
     * this one stands for are the only measure of its size before it is made.
     */
    boolean isWorthSharing(CausalContext held) {
        if (isPrepared() || scope.fromKey().length > 0) {
            return false;
        }
        long missingWrites = held.countMissing(scope.map());
        return needsWhole(held) ? missingWrites > 0 : !isWhole && writes <= 2 * missingWrites;
    }

    /** Whether it will end, and the log still reaches back to it. If not, a receiver would only need another. */
    boolean isUseful() {
        return !isAbandoned() && !isCutShort() && !env.isBelowCutoff(env.causalContext(scope.map()));
    }

    boolean suits(CausalContext held, RangeSet ranges) {
        return scope.ranges().equals(ranges) && held.covers(scope.base()) && isUseful();
    }

    void retain() {
        senders++;
        noteProgress();
    }

    void noteProgress() {
        usedMillis = env.nowMillis();
    }

    /** A taker has been sent a key that it can go on from, or the end. */
    void noteAdvance() {
        hasAdvancedTaker = true;
    }

    /** Whether it is so old, and giving it up now would not undo all that it has done. */
    boolean hasHadTurnOf(long millis) {
        return hasAdvancedTaker && env.nowMillis() - madeMillis >= millis;
    }

    boolean isBeingTaken() {
        return senders > 0 && env.nowMillis() - usedMillis < StreamSender.STALL_MILLIS;
    }

    void release() {
        senders--;
        usedMillis = env.nowMillis();
    }

    boolean isUnusedFor(long millis) {
        return senders == 0 && env.nowMillis() - usedMillis >= millis;
    }

    private boolean needsWhole(CausalContext held) {
        return !held.covers(env.store().reclaimed());
    }
}
