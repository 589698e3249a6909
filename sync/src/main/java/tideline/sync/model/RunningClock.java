package tideline.sync.model;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import tideline.clock.CausalContext;

/**
 * The clock under which this replica writes. It is <em>spent</em>, and the next commit opens another, once its later
 * ticks may name other writes somewhere: on a machine that was reverted together with its memory, or where a thief has
 * forged them. Thread-safe.
 */
public final class RunningClock {
    /** The two clocks are read a moment apart, and time daemons step the wall clock by fractions of a second. */
    private static final long JUMP_MILLIS = 2_000;

    private static final int MOST_REMEMBERED = 64;

    /** The latest clocks of this process, since its wall clock last jumped, oldest first. */
    private final SequencedSet<Long> ofThisRun = new LinkedHashSet<>();

    private long id;
    private long usedTick;
    private boolean isSpent;
    private long wallLeadMillis;
    private long revocations;

    /** The last two are as in {@link #review}. */
    public RunningClock(long id, long wallLeadMillis, long revocations) {
        this.wallLeadMillis = wallLeadMillis;
        this.revocations = revocations;
        replace(id);
    }

    public synchronized long id() {
        return id;
    }

    /** Before the writes are logged, since a peer may have them before the commit is over. */
    public synchronized void useThrough(long tick) {
        usedTick = tick;
    }

    /** No peer is refused for holding ticks that have yet to be used, since a reverted machine hears that from honest ones. */
    public synchronized void notePeerHolds(CausalContext held) {
        isSpent |= held.covers(id, usedTick + 1);
    }

    /**
     * A jump of the wall clock may be a reverted machine's only sign. And a thief that has been revoked knew this clock,
     * but will never learn of the next.
     *
     * @param leadMillis how far the wall clock is ahead of the steady one
     * @param revocationsNow the digest of the revoked certificates
     */
    public synchronized void review(long leadMillis, long revocationsNow) {
        if (Math.abs(leadMillis - wallLeadMillis) > JUMP_MILLIS) {
            isSpent = true;
            ofThisRun.clear();
        }
        isSpent |= revocationsNow != revocations && usedTick > 0;
        wallLeadMillis = leadMillis;
        revocations = revocationsNow;
    }

    /** If so, this process has seen all that was done under it, unless the machine was reverted with no sign at all. */
    public synchronized boolean isOfThisRun(long clock) {
        return ofThisRun.contains(clock);
    }

    public synchronized boolean isSpent() {
        return isSpent;
    }

    public synchronized void replace(long newId) {
        id = newId;
        usedTick = 0;
        isSpent = false;
        ofThisRun.add(newId);
        if (ofThisRun.size() > MOST_REMEMBERED) {
            ofThisRun.removeFirst();
        }
    }
}
