package tideline.sync.retention;

import java.util.function.Consumer;
import tideline.clock.ClockMap;
import tideline.log.Log;
import tideline.log.LogRead;
import tideline.log.Retention;
import tideline.record.block.Block;
import tideline.sync.custody.Confirmations;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;

/** Keeps the log in bounds: truncates it, flushes the store so that it may be truncated, repacks and repairs it. */
public final class LogMaintenance {
    private static final long READ_AGAIN_MILLIS = 60_000;

    /** Derived data is asked to give way within a second of the disk's filling. */
    private static final long DERIVED_DATA_FIRST_MILLIS = 1_500;

    /** A depot's blocks go over many slow links, so it packs them as tightly as it can. */
    private static final int DEPOT_BLOCK_WRITES = Block.MAX_WRITES / 2;

    /** A train's are seldom read again. Packing its depot's batches once more would cost as much as applying them. */
    private static final int TRAIN_BLOCK_WRITES = 1_000;

    /** For the sake of a snapshot, the log may exceed its size by this share of the disk that is still free. */
    private static final int OVERRUN_ONE_IN = 4;

    private final Environment env;
    private final LogLeases leases;
    private final Confirmations confirmations;
    private boolean hasPeerDepots;

    /** The log is to be cut through this position, however young it is, or -1. */
    private long cutThrough = -1;

    private boolean sealWanted;
    private boolean flushWanted;
    private boolean maintaining;
    private boolean working;
    private long usableBytes;
    private long readAgainMillis;
    private long fullSinceMillis;
    private long fullUntilMillis = Long.MIN_VALUE;

    public LogMaintenance(Environment env, LogLeases leases, Confirmations confirmations) {
        this.env = env;
        this.leases = leases;
        this.confirmations = confirmations;
        this.readAgainMillis = env.nowMillis() + READ_AGAIN_MILLIS;
    }

    /**
     * What no other depot has is kept for twice the retention, if there is room. When it is gone, one depot's outage
     * ends in a snapshot for every other depot, and then for all their trains.
     */
    public void expectPeerDepots(boolean expected) {
        hasPeerDepots = expected;
    }

    /** Treats all that was logged before the first call as past its retention. Returns whether that has left the log. */
    public boolean cutAllSoFar() {
        if (cutThrough < 0) {
            cutThrough = env.log().extent().end();
            sealWanted = true;
        }
        return env.log().extent().start() >= cutThrough;
    }

    /** Whether it has segments that it will give up, or is giving up, if the disk stays full. */
    public boolean canGiveWay() {
        return env.log().hasSpareSegments(this::mayEverDrop);
    }

    /** @param holdsSnapshots whether those that are kept for peers have yet to be deleted */
    public void onTimer(boolean needsRoom, boolean holdsSnapshots) {
        boolean diskIsFull = isLastResort(needsRoom, holdsSnapshots);
        long wallMillis = env.steadyWallMillis();
        // A lease for an absent peer must not keep a store in use that is known to be wrong.
        long leasedFrom = env.log().extent().start() < cutThrough ? Long.MAX_VALUE : leases.leasedFrom();
        Log log = env.log();
        long retentionMillis = log.limits().retentionMillis();
        long cutMillis = wallMillis + (log.extent().start() < cutThrough ? retentionMillis : 0);
        var overrun = new Retention.Overrun(leases.leasedAfterSnapshotsFrom(), usableBytes / OVERRUN_ONE_IN);
        log.truncate(cutMillis, new Retention(this::mayEverDrop, this::mayDropByAge, leasedFrom, diskIsFull, overrun));
        if (hasPeerDepots) {
            long retentionAgoMillis = wallMillis - retentionMillis;
            log.truncate(retentionAgoMillis, new Retention(this::mayEverDrop, _ -> true, leasedFrom, false, overrun));
        }
        if (!maintaining) {
            maintaining = true;
            long sealMillis = wallMillis + (sealWanted ? retentionMillis : 0);
            sealWanted = false;
            env.loop().offload(Lane.COMMIT, () -> maintain(sealMillis), roomBytes -> {
                usableBytes = roomBytes;
                maintaining = false;
            });
        }
        if (env.nowMillis() >= readAgainMillis && log.hasRefusedReads()) {
            readAgainMillis = env.nowMillis() + READ_AGAIN_MILLIS;
            env.loop().offload(Lane.UPKEEP, log::readRefusedAgain);
        }
        work();
    }

    /**
     * Repairs the log, or else has it note what it cannot serve, so that peers which lack those writes get a snapshot.
     *
     * @param then runs once a stream will no longer meet the damage
     */
    public void repair(LogRead.Damaged damage, Runnable then) {
        env.loop().offload(Lane.UPKEEP, () -> env.log().repair(damage), repaired -> {
            onDamage(damage.through(), repaired);
            then.run();
        });
    }

    /** What cannot be read back from the log is only in the store's memory, until that is flushed. */
    public void onDamage(long through, boolean repaired) {
        env.report(new ReplicaEvent.LogDamaged(through, repaired));
        flushWanted |= !repaired;
        env.changed();
    }

    /** @param then is told whether the lineage's file could be written again */
    public void repairLineage(Consumer<Boolean> then) {
        env.loop().offload(Lane.COMMIT, env.log()::rewriteLineage, then);
    }

    /** Returns the room that is then left on the disk. On the commit lane. */
    private long maintain(long sealMillis) {
        DiskRoom.suffices(() -> env.log().maintain(sealMillis));
        return env.storage().disk().usableBytes();
    }

    /** Derived data goes first, since cutting the log costs every peer that is away a snapshot. */
    private boolean isLastResort(boolean needsRoom, boolean holdsSnapshots) {
        if (!needsRoom) {
            return false;
        }
        long nowMillis = env.nowMillis();
        // A small write may fit now and then, while a large one goes on waiting.
        fullSinceMillis = nowMillis > fullUntilMillis ? nowMillis : fullSinceMillis;
        fullUntilMillis = nowMillis + DERIVED_DATA_FIRST_MILLIS;
        return nowMillis - fullSinceMillis >= DERIVED_DATA_FIRST_MILLIS * (holdsSnapshots ? 3 : 1);
    }

    /** Beside a damaged store, any segment may have the last readable copy of a write. */
    private boolean mayEverDrop(ClockMap segmentEnd) {
        return confirmations.isSafe(segmentEnd)
                && isFlushed(segmentEnd)
                && env.storeHealth().damage() == null;
    }

    private boolean isFlushed(ClockMap segmentEnd) {
        boolean flushed = env.causalContext(env.store().flushed()).covers(segmentEnd);
        flushWanted |= !flushed;
        return flushed;
    }

    private boolean mayDropByAge(ClockMap segmentEnd) {
        return hasPeerDepots
                ? env.causalContext(confirmations.heldByDepots()).covers(segmentEnd)
                : confirmations.isBeyondDoubt(segmentEnd);
    }

    private void work() {
        if (working) {
            return;
        }
        working = true;
        boolean flush = flushWanted;
        flushWanted = false;
        if (flush) {
            env.runRetryable(Lane.UPKEEP, "flushing the store", env.store()::flush, _ -> repack());
        } else {
            repack();
        }
    }

    private void repack() {
        int blockWrites = env.isDepot() ? DEPOT_BLOCK_WRITES : TRAIN_BLOCK_WRITES;
        env.loop().offload(Lane.UPKEEP, () -> env.log().repack(blockWrites), more -> {
            working = false;
            if (more) {
                work();
            }
        });
    }
}
