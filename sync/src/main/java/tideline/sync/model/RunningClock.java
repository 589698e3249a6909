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
    private static final int MOST_REMEMBERED = 64;

    /** The latest clocks of this process, since the last sign of a revert, oldest first. */
    private final SequencedSet<Long> ofThisBoot = new LinkedHashSet<>();

    private long id;
    private long usedTick;
    private boolean isSpent;
    private long revocations;

    /** @param revocations as in {@link #review} */
    public RunningClock(long id, long revocations) {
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

    /** For a machine that may have been reverted, so that others may know more of this boot than the process does. */
    public synchronized void doubtBoot() {
        isSpent = true;
        ofThisBoot.clear();
    }

    /**
     * A thief that has been revoked knew this clock, but will never learn of the next.
     *
     * @param revocationsNow the digest of the revoked certificates
     */
    public synchronized void review(long revocationsNow) {
        isSpent |= revocationsNow != revocations && usedTick > 0;
        revocations = revocationsNow;
    }

    /** If so, this process has seen all that was done under it, unless the machine was reverted with no sign at all. */
    public synchronized boolean isOfThisBoot(long clock) {
        return ofThisBoot.contains(clock);
    }

    public synchronized boolean isSpent() {
        return isSpent;
    }

    public synchronized void replace(long newId) {
        id = newId;
        usedTick = 0;
        isSpent = false;
        ofThisBoot.add(newId);
        if (ofThisBoot.size() > MOST_REMEMBERED) {
            ofThisBoot.removeFirst();
        }
    }
}
