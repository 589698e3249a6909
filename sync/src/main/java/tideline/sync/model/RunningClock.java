package tideline.sync.model;

import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;

/**
 * The clock under which this replica writes, and what its peers say of it. A peer that holds ticks of it which it has
 * yet to use has <em>overtaken</em> it: either this machine was reverted together with its memory, or a thief has forged
 * them. The two look alike, so neither is refused. The clock is given up instead. Thread-safe.
 */
public final class RunningClock {
    private long id;
    private long usedTick;
    private long sentTick;

    /** The last that this process has put in any stream. */
    private long handedOutTick;

    /** A peer's map with ticks that were used here, but never handed out. */
    private @Nullable ClockMap doubted;

    private boolean isAnyRevoked;

    /** Whether a peer has said if anybody is revoked, since those ticks were first doubted. */
    private boolean hasHeardOfRevocations;

    private boolean overtaken;

    /** What the peer that last overtook a clock held. Null unless the unsent writes of that clock have yet to be copied. */
    private @Nullable ClockMap claimed;

    private boolean isCopyingUrgent;

    public RunningClock(long id) {
        this.id = id;
    }

    public synchronized long id() {
        return id;
    }

    /** Before the writes are logged, since a peer may have them before the commit is over. */
    public synchronized void useThrough(long tick) {
        usedTick = tick;
    }

    /** Only a head of this very clock counts, which a forged successor does not have. */
    public synchronized void notePeerHolds(ClockMap map, boolean isNeighbour) {
        long tick = map.headTick(id);
        overtaken |= tick > usedTick;
        claimed = tick > usedTick ? map : claimed;
        hasHeardOfRevocations &= doubted != null;
        doubted = tick > handedOutTick ? map : tick > 0 ? null : doubted;
        sentTick = overtaken || doubted != null || isNeighbour ? sentTick : Math.max(sentTick, tick);
        reviewDoubt();
    }

    public synchronized void noteHandedOut(ClockMap writes) {
        handedOutTick = Math.max(handedOutTick, writes.headTick(id));
    }

    /**
     * Ticks that were never handed out are forged, or came from a copy of this disk that was made while it ran. That is
     * harmless, so they are taken for forged only in a fleet that has revoked somebody.
     */
    public synchronized void noteRevocations(boolean areAny) {
        isAnyRevoked |= areAny;
        hasHeardOfRevocations = true;
        reviewDoubt();
    }

    /** Whether a peer may say that it holds this replica's writes, and hold only their tags. */
    public synchronized boolean doubtsConfirmations() {
        return claimed != null || (doubted != null && !hasHeardOfRevocations);
    }

    /** The replica is about to stop, so any copying can wait no longer. Returns whether there is any. */
    public synchronized boolean hurry() {
        isCopyingUrgent = claimed != null;
        return isCopyingUrgent;
    }

    /** A snapshot may erase the unsent writes, so any copying must come first. Returns whether it is free to go in. */
    public synchronized boolean allowsInstalling(ClockMap map, CausalContext writes) {
        if (writes.covers(id, usedTick + 1)) {
            overtaken = true;
            claimed = map;
        }
        isCopyingUrgent = claimed != null;
        return claimed == null;
    }

    /**
     * On a reverted machine the unsent writes may have been sent after all, and replaced. So they are copied only once
     * this replica has what the peer held. Null if no copies are owed.
     */
    public synchronized @Nullable ClockMap awaitedBeforeCopying() {
        return isCopyingUrgent ? ClockMap.EMPTY : claimed;
    }

    public synchronized void noteCopied() {
        if (!overtaken) {
            claimed = null;
            isCopyingUrgent = false;
        }
    }

    public synchronized boolean isOvertaken() {
        return overtaken;
    }

    /** The last that a peer said that it held, before anything put such words in doubt. */
    public synchronized long sentTick() {
        return sentTick;
    }

    public synchronized void replace(long newId) {
        id = newId;
        usedTick = 0;
        sentTick = 0;
        handedOutTick = 0;
        doubted = null;
        overtaken = false;
    }

    private void reviewDoubt() {
        if (doubted != null && isAnyRevoked) {
            overtaken = true;
            claimed = doubted;
        }
    }
}
