package tideline.simulator.run;

import java.util.stream.Stream;

/** What the {@link Nemesis} can do. */
enum Fault {
    RESET_CONNECTION,
    BLOCK_ONE_WAY,
    SEPARATE_PAIR,
    TUNNEL,
    /** All the trains come out of one tunnel together. */
    STORM,
    /** A train loses every depot, but not its neighbours. */
    LOSE_DEPOTS,
    /** So do all the trains. */
    CUT_YARD_LINK,
    SLOW_ROUTE,
    LOSSY_ROUTE,
    /** All of one machine's connections, or of two machines', squeeze through one link, whose rate then changes. */
    SHARED_LINK,
    /** A slow route that comes and goes every few seconds, and resets its connections each time. */
    FLAPPING_ROUTE,
    PAUSE,
    SLOW_LANE,
    KILL,
    CUT_POWER,
    CUT_POWER_MID_WRITE,
    FAIL_SYNC,
    FILL_DISK,
    WIPE_DISK,
    RESTORE_DISK,
    CLONE_DISK,
    JUMP_WALL_CLOCK,
    /** A train goes back to a snapshot of its disk, its memory and its wall clock, and uses tags again. */
    REVERT_MACHINE,
    /** A stolen train tries a forgery, if the fleet has certificates and is upgraded. It is soon revoked. */
    FORGE_WRITES,
    /** The certificate of a scrapped train is revoked, which every replica notices. */
    REVOKE,
    /** Sixteen bytes of the log are zeroed while the replica is down. */
    DAMAGE_LOG,
    /** The store is set aside, and the log with it. The outbox stays. */
    LOSE_STORE,
    /** A file of an index, of a prepared snapshot or of one that is being received is lost or damaged. */
    SPOIL_CACHE,
    // These two occur only in a large fleet.
    /** A depot gets a core only for a moment now and then, so it is heard, but late. */
    STARVE_LOOP,
    /** Each of a depot's commits takes seconds. */
    SLOW_DISK,
    // These and all that follow occur only as a WiderFault.
    /** One of the two copies of a file in the outbox is deleted, or partly zeroed, while the replica is down. */
    DAMAGE_OUTBOX,
    /** Both copies of the whole outbox are deleted while the replica is down. */
    LOSE_OUTBOX,
    /** Every route to a machine has a round trip of 600 ms or more, and comes and goes every few seconds. */
    FLAPPING_DISTANT_ROUTES,
    /** As {@code tideline backup} and {@code tideline restore}, which keep the store and the parcels but not the log. */
    RESTORE_BACKUP;

    static Stream<Fault> usual() {
        return Stream.of(values()).filter(fault -> fault.compareTo(STARVE_LOOP) < 0);
    }

    boolean needsShippedStore() {
        return this == DAMAGE_LOG || this == SPOIL_CACHE;
    }

    /** Whether it can destroy the only copy of an acknowledged write. */
    boolean destroysData() {
        return this == WIPE_DISK
                || this == RESTORE_DISK
                || this == DAMAGE_LOG
                || this == LOSE_STORE
                || this == RESTORE_BACKUP;
    }
}
