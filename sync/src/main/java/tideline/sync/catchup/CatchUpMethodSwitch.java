package tideline.sync.catchup;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.sync.host.Environment;
import tideline.sync.model.CatchUpMode;
import tideline.sync.model.Role;
import tideline.sync.snapshot.SnapshotInstallation;
import tideline.sync.snapshot.staging.StagedTransfer;
import tideline.sync.stream.WriteReceiver;
import tideline.sync.wire.Message.Estimate;
import tideline.sync.wire.Message.EstimateWanted;
import tideline.sync.wire.Message.Resume;
import tideline.sync.wire.Message.ResumeHints;
import tideline.sync.wire.Peer;

/** One link's side of the {@link CatchUpMethodPolicy}: whether this peer will do, and what it is asked. */
final class CatchUpMethodSwitch {
    /** An evening's upload is over by then on a yard's link. After that, the delta may be the only way forward. */
    private static final long UPLOAD_MILLIS = 20_000;

    private final Environment env;
    private final SnapshotInstallation installation;
    private final StagedTransfer staged;
    private final CatchUpMethodPolicy policy;
    private final Peer peer;
    private final Supplier<CausalContext> heldByPeer;
    private long deltaPutOffUntilMillis = Long.MIN_VALUE;

    CatchUpMethodSwitch(
            Environment env,
            SnapshotInstallation installation,
            CatchUpMethodPolicy policy,
            Peer peer,
            Supplier<CausalContext> heldByPeer) {
        this.env = env;
        this.installation = installation;
        this.staged = installation.staged();
        this.policy = policy;
        this.peer = peer;
        this.heldByPeer = heldByPeer;
    }

    /** What must go before the next request, if there is a transfer to begin or to go on with. */
    @Nullable
    Resume resumeFor(long stream) {
        boolean compacted = isPossible() && (isWanted() || !staged.isEmpty());
        boolean resumes = !staged.isEmpty() && !staged.isComplete();
        return compacted || resumes ? new Resume(stream, staged.progress(), compacted) : null;
    }

    /** What may go before that. */
    @Nullable
    ResumeHints hintsFor(long stream) {
        boolean hasAny = staged.progress().nextKey().length > 0 || installation.needsSmallSteps();
        return hasAny ? new ResumeHints(stream, staged.knownClocks(), installation.needsSmallSteps()) : null;
    }

    void noteSnapshotSent() {
        deltaPutOffUntilMillis = env.nowMillis() + UPLOAD_MILLIS;
    }

    /** While a scoped train's transfer waits for its upload, a delta would have the depot filter hours of log for nothing. */
    boolean putsOffDelta() {
        return env.nowMillis() < deltaPutOffUntilMillis
                && env.isScoped()
                && staged.isComplete()
                && staged.isCompacted();
    }

    /** Asks for an estimate if this backlog is too slow. */
    void watch(long stream, WriteReceiver delta) {
        if (isPossible() && !env.isScoped()) {
            policy.observe(peer.linkBytesPerSecond(), delta);
            if (policy.shouldAsk(delta.missingWrites())) {
                ask(stream, delta.missingWrites());
            }
        }
    }

    /** Returns whether it has asked for an estimate, which the delta should wait for. */
    boolean askFirst(long stream, long missingWrites) {
        boolean asks = isPossible() && policy.shouldAskFirst(missingWrites);
        if (asks) {
            ask(stream, missingWrites);
        }
        return asks;
    }

    /** A peer that is below this replica's cutoff may not take its upload, and the install would wait for that. */
    boolean shouldSwitch(Estimate answer) {
        boolean switches =
                isPossible() && !env.isBelowCutoff(heldByPeer.get()) && policy.shouldSwitch(peer.name(), answer);
        if (switches) {
            staged.shunTail();
        }
        return switches;
    }

    /** A scoped train measures nothing, and leaves it to the depot, which goes by the length of the gap. */
    private boolean isWanted() {
        return env.isScoped() ? policy.hasAttemptsLeft() && !env.isBelowCutoff(heldByPeer.get()) : policy.isWanted();
    }

    private void ask(long stream, long missingWrites) {
        peer.send(new EstimateWanted(
                stream, env.newest().join(staged.map(), env.lineage()), policy.costOf(missingWrites)));
    }

    /** One that is complete already is waiting for this replica's upload, and a delta makes use of the time. */
    private boolean isPossible() {
        return env.settings().catchUp() == CatchUpMode.AUTO
                && peer.role() == Role.DEPOT
                && !staged.isComplete()
                && installation.hasRoom();
    }
}
