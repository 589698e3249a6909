package tideline.sync.custody;

import java.util.function.UnaryOperator;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.host.Scopes;

/**
 * Drops a parcel from the outbox once it is settled, logged here, and flushed to the store. A busy store flushes often by
 * itself. A quiet one is made to, once parcels that wait only for that are large or old. On the loop.
 */
public final class OutboxRelease {
    private static final int MOST_LOG_SEGMENTS = 4;
    private static final long LONGEST_WAIT_MILLIS = 300_000;
    private static final long SHORTEST_WAIT_MILLIS = 5_000;
    private static final long NOT_WAITING = Long.MAX_VALUE;

    private final Environment env;
    private final UnsettledWrites unsettled;
    private final ParkedParcels parked;
    private final UnaryOperator<ClockMap> provablePart;
    private volatile boolean keepsOwnWhileLogged;
    private boolean isWorking;
    private long unflushedSinceMillis = NOT_WAITING;

    /** @param provablePart of some writes, those that a depot which has lost them would take back without their parcels */
    public OutboxRelease(
            Environment env, UnsettledWrites unsettled, ParkedParcels parked, UnaryOperator<ClockMap> provablePart) {
        this.provablePart = provablePart;
        this.env = env;
        this.unsettled = unsettled;
        this.parked = parked;
    }

    /** A fleet's only depot settles writes alone. If it loses its disk, a scoped train can give its own back only as parcels. */
    public void noteOnlyOneDepot(boolean isSo) {
        keepsOwnWhileLogged = isSo && Scopes.isScoped(env);
    }

    /** @param isUrgent whether a flush is worth it for any parcel */
    public void tick(boolean isUrgent, boolean keepsOwn, boolean keepsAll) {
        if (isWorking || (env.outbox().sizeBytes() == 0 && !parked.needsReview())) {
            return;
        }
        isWorking = true;
        // Beside a damaged store, a parcel may be the last readable copy of its writes.
        boolean mayRelease = !keepsAll && env.storeHealth().damage() == null;
        // The store has a snapshot a moment before the log does.
        ClockMap newest = isUrgent ? env.newest() : provablePart.apply(env.newest());
        env.loop().offload(Lane.COMMIT, () -> release(newest, mayRelease, keepsOwn), awaitsFlush -> {
            unflushedSinceMillis = awaitsFlush ? Math.min(unflushedSinceMillis, env.nowMillis()) : NOT_WAITING;
            isWorking = awaitsFlush && env.nowMillis() - unflushedSinceMillis >= patienceMillis(isUrgent);
            if (isWorking) {
                unflushedSinceMillis = NOT_WAITING;
                env.runRetryable(Lane.UPKEEP, "flushing the store", env.store()::flush, _ -> isWorking = false);
            }
        });
    }

    /** Returns whether a flush would let more go, and none has since the last call. */
    private boolean release(ClockMap newest, boolean mayRelease, boolean keepsOwn) {
        parked.review();
        if (!mayRelease) {
            return false;
        }
        long bytesBefore = env.outbox().sizeBytes();
        CausalContext logged = env.causalContext(
                keepsOwn || keepsOwnWhileLogged
                        ? newest.notPlainlyIn(newest.writtenBy(env.name(), env.lineage()))
                        : newest);
        if (!keepsOwn && keepsOwnWhileLogged) {
            logged.add(env.log().extent().oldest());
        }
        ClockMap flushed = unsettled.settledPartOf(env.store().flushed().meet(logged));
        DiskRoom.suffices(() -> env.outbox().release(flushed));
        return env.outbox().sizeBytes() == bytesBefore
                && !unsettled.settledPartOf(env.store().applied().meet(logged)).equals(flushed);
    }

    private long patienceMillis(boolean isUrgent) {
        var limits = env.log().limits();
        boolean isLarge = env.outbox().sizeBytes() > (long) MOST_LOG_SEGMENTS * limits.segmentBytes();
        return isUrgent
                ? 0
                : isLarge ? SHORTEST_WAIT_MILLIS : Math.min(limits.retentionMillis() / 2, LONGEST_WAIT_MILLIS);
    }
}
