package tideline.sync.catchup;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tideline.sync.delta.DeltaReceiver;
import tideline.sync.host.Environment;
import tideline.sync.model.Role;
import tideline.sync.wire.Peer;

/** One link's dealings with the {@link CatchUpPermit}: how long it has waited, and how it did when it last had a turn. */
final class PermitClaim {
    private static final long FIRST_PATIENCE_MILLIS = 5_000;
    private static final long LONGEST_PATIENCE_MILLIS = 40_000;

    /** A snapshot may take this long to begin, and one that is taken from its source may have to begin again. */
    private static final long LEAST_STAGING_MILLIS = 15_000;

    private static final long FIRST_MEMORY_MILLIS = 60_000;
    private static final long SAMPLE_MILLIS = 5_000;
    private static final double CLEARLY_FASTER = 2;

    private final Environment env;
    private final CatchUpPermit permit;
    private final CatchUpPermit.Holder stream;
    private final Peer peer;
    private final SourceProgress progress;
    private @Nullable Long waitingSinceMillis;
    private long patienceMillis = FIRST_PATIENCE_MILLIS;
    private boolean isRival;
    private long sampledMillis;
    private long sampledBytes;
    private double rate;

    /** Until then its last rate is believed. That lasts longer each time, so two slow sources cannot swap for ever. */
    private long rateKnownUntilMillis = Long.MIN_VALUE;

    private long memoryMillis = FIRST_MEMORY_MILLIS;

    PermitClaim(
            Environment env, CatchUpPermit permit, CatchUpPermit.Holder stream, Peer peer, SourceProgress progress) {
        this.env = env;
        this.permit = permit;
        this.stream = stream;
        this.peer = peer;
        this.progress = progress;
    }

    /** Whether a stream that needs the permit may go ahead, with it or beside its holder. */
    boolean allows(boolean stages, long askedInRound) {
        long nowMillis = env.nowMillis();
        waitingSinceMillis = Objects.requireNonNullElse(waitingSinceMillis, nowMillis);
        long waitedMillis = nowMillis - waitingSinceMillis;
        if (stages && !stream.hasFailed() && permit.holder() instanceof CatchUpPermit.Holder idle && idle.hasFailed()) {
            permit.seize(stream);
        } else if (!permit.take(stream, askedInRound)) {
            if (!(permit.holder() instanceof CatchUpPermit.Holder holder)
                    || waitedMillis < (holder.isBusy() ? LONGEST_PATIENCE_MILLIS : patienceMillis)) {
                return false;
            }
            if (stages && mayReplace(holder)) {
                permit.seize(stream);
                progress.beginTrial();
                memoryMillis *= 2;
            } else if (!stages && permit.addRival()) {
                isRival = true;
                patienceMillis = Math.min(2 * patienceMillis, LONGEST_PATIENCE_MILLIS);
            } else {
                return false;
            }
        }
        waitingSinceMillis = null;
        sampledMillis = nowMillis;
        sampledBytes = peer.receivedBytes();
        return true;
    }

    /** The peer has nothing that needs the permit. */
    void settle() {
        waitingSinceMillis = null;
        patienceMillis = FIRST_PATIENCE_MILLIS;
    }

    /** Whether this delta should end, since another source is bringing the same writes sooner. */
    boolean isOutrun(DeltaReceiver delta) {
        if (isRival && delta.hasBacklog() && !permit.isTaken()) {
            permit.seize(stream);
        }
        if (!delta.hasBacklog() || permit.isHeldBy(stream)) {
            endRivalry();
        }
        return (isRival || (permit.isHeldBy(stream) && permit.hasRivals())) && delta.bringsMostlyDuplicates();
    }

    /** For as long as the stream runs. */
    void measure() {
        long nowMillis = env.nowMillis();
        if (nowMillis - sampledMillis >= SAMPLE_MILLIS) {
            rate = 1000.0 * (peer.receivedBytes() - sampledBytes) / (nowMillis - sampledMillis);
            sampledMillis = nowMillis;
            sampledBytes = peer.receivedBytes();
            rateKnownUntilMillis = permit.isHeldBy(stream) ? nowMillis + memoryMillis : rateKnownUntilMillis;
        }
    }

    double rate() {
        return rate;
    }

    boolean isRival() {
        return isRival;
    }

    void release() {
        if (permit.isHeldBy(stream) && stream.hasFailed()) {
            rate = 0;
            rateKnownUntilMillis = env.nowMillis() + memoryMillis;
        }
        endRivalry();
        permit.release(stream);
    }

    private void endRivalry() {
        if (isRival) {
            isRival = false;
            permit.removeRival();
        }
    }

    private boolean mayReplace(CatchUpPermit.Holder holder) {
        // A snapshot raises this replica's cutoff, so any depot's delta that is moving at all is better.
        boolean isDepotsDelta = holder.isTakingDelta() && holder.peerRole() == Role.DEPOT;
        boolean isSlow = holder.rate() < env.tuning().readBytes() / (isDepotsDelta ? 100.0 : 1);
        boolean mayBeFaster = env.nowMillis() >= rateKnownUntilMillis || rate > CLEARLY_FASTER * holder.rate();
        return permit.heldMillis() >= LEAST_STAGING_MILLIS && isSlow && mayBeFaster && !holder.isBusy();
    }
}
