package tideline.sync.snapshot;

import org.jspecify.annotations.Nullable;
import tideline.sync.snapshot.staging.SpoolEntry;
import tideline.sync.snapshot.staging.StagedTransfer;
import tideline.sync.stream.ReceiveWindow;
import tideline.sync.stream.StreamReceiver;
import tideline.sync.wire.Message.VerdictReply;
import tideline.sync.wire.Message.Writes;
import tideline.sync.wire.Peer;

/** Stages the writes that bring the snapshots of an interrupted transfer to one map. They never reach the log. */
public final class TailReceiver implements StreamReceiver {
    private final StagedTransfer staged;
    private final long generation;
    private final VerdictReply reply;
    private final ReceiveWindow window;
    private boolean closed;

    public TailReceiver(StagedTransfer staged, Peer peer, VerdictReply reply) {
        this.staged = staged;
        this.generation = staged.generation();
        this.reply = reply;
        staged.noteSource(peer);
        window = new ReceiveWindow(peer, reply.stream());
    }

    public void on(Writes writes) {
        if (isOver()) {
            return;
        }
        long sizeBytes =
                writes.blocks().stream().mapToLong(block -> block.length).sum();
        window.received(sizeBytes);
        staged.add(new SpoolEntry.Writes(writes.blocks()), () -> {
            if (!closed) {
                window.confirm(sizeBytes);
            }
        });
    }

    @Override
    public boolean isOver() {
        return staged.generation() != generation || staged.hasReachedCeiling();
    }

    @Override
    public long missingWrites() {
        return reply.verdict().missingWrites();
    }

    @Override
    public @Nullable Long etaSeconds() {
        return null;
    }

    @Override
    public void close() {
        closed = true;
    }
}
