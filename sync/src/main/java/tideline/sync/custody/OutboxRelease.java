package tideline.sync.custody;

import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * Drops a parcel from the outbox once it is settled, logged here, and flushed to the store. A busy store flushes often by
 * itself. A quiet one is made to, once parcels that wait only for that are large or old. On the loop.
 *
 * <p>A flush needs room, so a replica that is short of room does not wait for one. Its log keeps the writes until the flush.
 */
public final class OutboxRelease {
    private static final int MOST_LOG_SEGMENTS = 4;
    private static final long LONGEST_WAIT_MILLIS = 300_000;
    private static final long SHORTEST_WAIT_MILLIS = 5_000;
    private static final long NOT_WAITING = Long.MAX_VALUE;

    private final Environment env;
    private final UnsettledWrites unsettled;
    private final ParkedParcels parked;
    private final OutboxRoom room;
    private ClockMap pickedOut = ClockMap.EMPTY;
    private boolean isWorking;
    private long unflushedSinceMillis = NOT_WAITING;

    public OutboxRelease(Environment env, UnsettledWrites unsettled, ParkedParcels parked, OutboxRoom room) {
        this.room = room;
        this.env = env;
        this.unsettled = unsettled;
        this.parked = parked;
    }

    /** @param isUrgent whether a flush is worth it for any parcel */
    public void onTimer(boolean isDiskFull, boolean isUrgent, boolean keepsOwn) {
        if (isWorking || (env.outbox().sizeBytes() == 0 && !parked.needsReview())) {
            return;
        }
        isWorking = true;
        // Beside a damaged store, a parcel may be the last readable copy of its writes.
        boolean mayRelease = env.storeHealth().damage() == null;
        env.loop().offload(Lane.COMMIT, () -> release(mayRelease, isDiskFull, isUrgent, keepsOwn), awaitsFlush -> {
            unflushedSinceMillis = awaitsFlush ? Math.min(unflushedSinceMillis, env.nowMillis()) : NOT_WAITING;
            isWorking = awaitsFlush && env.nowMillis() - unflushedSinceMillis >= patienceMillis(isUrgent);
            if (isWorking) {
                unflushedSinceMillis = NOT_WAITING;
                env.runRetryable(Lane.UPKEEP, "flushing the store", env.store()::flush, _ -> isWorking = false);
            }
        });
    }

    /** Returns whether a flush would let more go, and none has since the last call. */
    private boolean release(boolean mayRelease, boolean isDiskFull, boolean isUrgent, boolean keepsOwn) {
        parked.review();
        if (!mayRelease) {
            return false;
        }
        long bytesBefore = env.outbox().sizeBytes();
        // The store has a snapshot a moment before the log does.
        ClockMap newest = env.newest();
        CausalContext logged =
                env.causalContext(keepsOwn ? newest.notPlainlyIn(newest.writtenBy(env.name(), env.lineage())) : newest);
        if (isDiskFull || room.isShort()) {
            ClockMap settled = unsettled.settledPartOf(newest).meet(logged);
            DiskRoom.suffices(() -> env.outbox().release(settled));
            return false;
        }
        ClockMap flushed = unsettled.settledPartOf(env.store().flushed()).meet(logged);
        DiskRoom.suffices(() -> env.outbox().release(flushed));
        if (isUrgent && !flushed.equals(pickedOut)) {
            DiskRoom.suffices(() -> pickOut(flushed));
        }
        return env.outbox().sizeBytes() == bytesBefore
                && !unsettled.settledPartOf(env.store().applied()).meet(logged).equals(flushed);
    }

    /** A release drops only whole segments, so one later write could keep a fork's parcels for hours. This reads every parcel. */
    private void pickOut(ClockMap flushed) {
        CausalContext safe = env.causalContext(flushed);
        env.outbox().discard(entry -> safe.covers(entry.parcel().lastTags()));
        pickedOut = flushed;
    }

    private long patienceMillis(boolean isUrgent) {
        var limits = env.log().limits();
        boolean isLarge = env.outbox().sizeBytes() > (long) MOST_LOG_SEGMENTS * limits.segmentBytes();
        return isUrgent
                ? 0
                : isLarge ? SHORTEST_WAIT_MILLIS : Math.min(limits.retentionMillis() / 2, LONGEST_WAIT_MILLIS);
    }
}
