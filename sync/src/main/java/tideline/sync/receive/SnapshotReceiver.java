package tideline.sync.receive;

import org.jspecify.annotations.Nullable;
import tideline.clock.MalformedException;
import tideline.clock.Verdict;
import tideline.sync.local.Context;
import tideline.sync.local.Pace;
import tideline.sync.staging.SpoolEntry;
import tideline.sync.staging.StagedTransfer;
import tideline.sync.wire.Message.Chunk;
import tideline.sync.wire.Message.KeyReached;
import tideline.sync.wire.Message.Offer;
import tideline.sync.wire.Message.Ruling;
import tideline.sync.wire.Peer;

/** Adds one snapshot to the staged transfer, from its offer to its last chunk. */
final class SnapshotReceiver implements Intake {
    private enum Phase {
        AWAITING_OFFER,
        RECEIVING,
        RECEIVED,
        CLOSED
    }

    private final Context context;
    private final Installation installation;
    private final StagedTransfer staged;
    private final Ruling ruling;
    private final boolean continues;
    private final Credit credit;
    private Phase phase = Phase.AWAITING_OFFER;
    private long generation;
    private Pace pace;
    private long totalChunks;

    /** @param continues whether the source goes on from what is staged; if not, its snapshot takes the place of that */
    SnapshotReceiver(Context context, Installation installation, Peer peer, Ruling ruling, boolean continues) {
        this.context = context;
        this.installation = installation;
        this.staged = installation.staged();
        this.ruling = ruling;
        this.continues = continues;
        generation = staged.generation();
        credit = new Credit(peer, ruling.stream());
        pace = new Pace(context.nowMillis(), 0);
    }

    void on(Offer offer) {
        if (!isStillWanted(Phase.AWAITING_OFFER)) {
            return;
        }
        if (offer.firstChunk() == 0) {
            boolean compacted = ruling.verdict().kind() != Verdict.Kind.BELOW_CUTOFF;
            installation.stage(
                    new SpoolEntry.Start(
                            offer.snapshotId(),
                            offer.base(),
                            offer.map(),
                            context.store().applied(),
                            compacted),
                    continues);
            generation = staged.generation();
        } else {
            MalformedException.unless(
                    staged.snapshotId() == offer.snapshotId() && staged.snapshotChunks() == offer.firstChunk(),
                    "it resumes a snapshot in the wrong place");
        }
        phase = Phase.RECEIVING;
        pace = new Pace(context.nowMillis(), -offer.firstChunk());
    }

    void on(Chunk chunk) {
        if (isStillWanted(Phase.RECEIVING)) {
            int sizeBytes = chunk.bytes().length;
            credit.received(sizeBytes);
            totalChunks = chunk.total();
            pace.note(context.nowMillis(), -staged.snapshotChunks());
            staged.add(new SpoolEntry.Chunk(chunk.bytes()), () -> confirm(sizeBytes));
        }
    }

    void on(KeyReached reached) {
        if (isStillWanted(Phase.RECEIVING)) {
            staged.reach(reached.key());
        }
    }

    void onLastChunk() {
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
        return ruling.verdict().missingWrites();
    }

    @Override
    public @Nullable Long etaSeconds() {
        return phase != Phase.RECEIVING || totalChunks == 0
                ? null
                : pace.etaSeconds(Math.max(0, totalChunks - staged.snapshotChunks()));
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
            credit.confirm(sizeBytes);
        }
    }
}
