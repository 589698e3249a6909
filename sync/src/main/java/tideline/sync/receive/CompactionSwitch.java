package tideline.sync.receive;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.Coverage;
import tideline.sync.CatchUpMode;
import tideline.sync.Role;
import tideline.sync.local.Context;
import tideline.sync.staging.StagedTransfer;
import tideline.sync.wire.Message.Estimate;
import tideline.sync.wire.Message.EstimateWanted;
import tideline.sync.wire.Message.Resume;
import tideline.sync.wire.Peer;

/** One link's side of the {@link CompactionPolicy}: whether this peer will do, and what it is asked. */
final class CompactionSwitch {
    private final Context context;
    private final Installation installation;
    private final StagedTransfer staged;
    private final CompactionPolicy policy;
    private final Peer peer;
    private final Supplier<Coverage> heldByPeer;

    CompactionSwitch(Context context, Installation installation, Peer peer, Supplier<Coverage> heldByPeer) {
        this.context = context;
        this.installation = installation;
        this.staged = installation.staged();
        this.policy = installation.compaction();
        this.peer = peer;
        this.heldByPeer = heldByPeer;
    }

    /** What must go before the next request, if there is a transfer to begin or to go on with. */
    @Nullable
    Resume resumeFor(long stream) {
        boolean compacted = isPossible() && (policy.isWanted() || !staged.isEmpty());
        boolean resumes = peer.canTake(Resume.class) && !staged.isEmpty() && !staged.isComplete();
        return compacted || resumes ? new Resume(stream, staged.progress(), compacted) : null;
    }

    /** Asks for an estimate if this backlog is too slow. */
    void watch(long stream, DeltaReceiver delta) {
        if (isPossible()) {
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
        return isPossible() && !context.isBelowCutoff(heldByPeer.get()) && policy.shouldSwitch(peer.name(), answer);
    }

    private void ask(long stream, long missingWrites) {
        peer.send(new EstimateWanted(stream, context.newest(), policy.costOf(missingWrites)));
    }

    /** One that is complete already is waiting for this replica's upload, and a delta makes use of the time. */
    private boolean isPossible() {
        return context.settings().catchUp() == CatchUpMode.AUTO
                && peer.role() == Role.DEPOT
                && peer.canTake(EstimateWanted.class)
                && !staged.isComplete()
                && installation.hasRoom();
    }
}
