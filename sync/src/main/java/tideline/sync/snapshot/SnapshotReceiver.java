package tideline.sync.snapshot;

import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.clock.Verdict;
import tideline.sync.host.Environment;
import tideline.sync.snapshot.staging.SpoolEntry;
import tideline.sync.snapshot.staging.StagedTransfer;
import tideline.sync.stream.EtaEstimator;
import tideline.sync.stream.ReceiveWindow;
import tideline.sync.stream.StreamReceiver;
import tideline.sync.wire.Message.Chunk;
import tideline.sync.wire.Message.KeyReached;
import tideline.sync.wire.Message.Offer;
import tideline.sync.wire.Message.VerdictReply;
import tideline.sync.wire.Peer;

/** Adds one snapshot to the staged transfer, from its offer to its last chunk. */
public final class SnapshotReceiver implements StreamReceiver {
    private enum Phase {
        AWAITING_OFFER,
        RECEIVING,
        RECEIVED,
        CLOSED
    }

    private final Environment env;
    private final SnapshotInstallation installation;
    private final StagedTransfer staged;
    private final Peer peer;
    private final VerdictReply reply;
    private final boolean continues;
    private final ReceiveWindow window;
    private Phase phase = Phase.AWAITING_OFFER;
    private long generation;
    private EtaEstimator eta;
    private long totalChunks;

    /** @param continues whether the source goes on from what is staged; if not, its snapshot takes the place of that */
    public SnapshotReceiver(
            Environment env, SnapshotInstallation installation, Peer peer, VerdictReply reply, boolean continues) {
        this.env = env;
        this.installation = installation;
        this.staged = installation.staged();
        this.peer = peer;
        this.reply = reply;
        this.continues = continues;
        generation = staged.generation();
        window = new ReceiveWindow(peer, reply.stream());
        eta = new EtaEstimator(env.nowMillis(), 0);
    }

    public void on(Offer offer) {
        if (!isStillWanted(Phase.AWAITING_OFFER)) {
            return;
        }
        if (offer.firstChunk() == 0) {

            boolean compacted = reply.verdict().kind() != Verdict.Kind.BELOW_CUTOFF;
            installation.stage(
                    new SpoolEntry.Start(
                            offer.snapshotId(),
                            offer.base(),
                            offer.map(),
                            env.store().applied(),
                            compacted),
                    continues);
            generation = staged.isEmpty() ? generation : staged.generation();
        } else {
            MalformedException.unless(
                    staged.snapshotId() == offer.snapshotId() && staged.snapshotChunks() == offer.firstChunk(),
                    "it resumes a snapshot in the wrong place");
        }
        staged.noteSource(peer);
        phase = Phase.RECEIVING;
        eta = new EtaEstimator(env.nowMillis(), -offer.firstChunk());
    }

    public void on(Chunk chunk) {
        if (isStillWanted(Phase.RECEIVING)) {
            int sizeBytes = chunk.bytes().length;
            window.received(sizeBytes);
            totalChunks = chunk.total();
            eta.note(env.nowMillis(), -staged.snapshotChunks());
            staged.add(new SpoolEntry.Chunk(chunk.bytes()), () -> confirm(sizeBytes));
        }
    }

    public void on(KeyReached reached) {
        if (isStillWanted(Phase.RECEIVING)) {
            staged.reach(reached.key());
        }
    }

    public void onLastChunk() {
        if (isStillWanted(Phase.RECEIVING)) {
            phase = Phase.RECEIVED;
            staged.add(new SpoolEntry.End());
        }
    }

    /** Not before the store has taken it all in, since the source holds its log for this stream until then. */
    @Override
    public boolean isOver() {
        return staged.generation() != generation || (phase == Phase.RECEIVED && staged.isSettled());
    }

    @Override
    public long missingWrites() {
        return reply.verdict().missingWrites();
    }

    @Override
    public @Nullable Long etaSeconds() {
        return phase != Phase.RECEIVING || totalChunks == 0
                ? null
                : eta.etaSeconds(Math.max(0, totalChunks - staged.snapshotChunks()));
    }

    @Override
    public void close() {
        phase = Phase.CLOSED;
    }

    /** False if the staged transfer has been thrown away meanwhile, which the source cannot know. */
    private boolean isStillWanted(Phase expected) {
        if (staged.generation() != generation) {
            return false;
        }
        MalformedException.unless(phase == expected, "a snapshot's messages are out of order");
        return true;
    }

    private void confirm(int sizeBytes) {
        if (phase != Phase.CLOSED) {
            window.confirm(sizeBytes);
        }
    }
}
