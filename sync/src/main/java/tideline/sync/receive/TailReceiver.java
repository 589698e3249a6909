package tideline.sync.receive;

import org.jspecify.annotations.Nullable;
import tideline.sync.staging.SpoolEntry;
import tideline.sync.staging.StagedTransfer;
import tideline.sync.wire.Message.Ruling;
import tideline.sync.wire.Message.Writes;
import tideline.sync.wire.Peer;

/** Stages the writes that bring the snapshots of an interrupted transfer to one map. They never reach the log. */
final class TailReceiver implements Intake {
    private final StagedTransfer staged;
    private final long generation;
    private final Ruling ruling;
    private final Credit credit;
    private boolean closed;

    TailReceiver(StagedTransfer staged, Peer peer, Ruling ruling) {
        this.staged = staged;
        this.generation = staged.generation();
        this.ruling = ruling;
        credit = new Credit(peer, ruling.stream());
    }

    void on(Writes writes) {
        if (isOver()) {
            return;
        }
        long sizeBytes =
                writes.blocks().stream().mapToLong(block -> block.length).sum();
        credit.received(sizeBytes);
        staged.add(new SpoolEntry.Writes(writes.blocks()), () -> {
            if (!closed) {
                credit.confirm(sizeBytes);
            }
        });
    }

    @Override
    public boolean isOver() {
        return staged.generation() != generation || staged.hasReachedCeiling();
    }

    @Override
    public long missingWrites() {
        return ruling.verdict().missingWrites();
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
