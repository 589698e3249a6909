package tideline.sync.snapshot;

import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import tideline.record.block.HeaderCoder;
import tideline.sync.snapshot.staging.SpoolEntry;
import tideline.sync.snapshot.staging.StagedTransfer;
import tideline.sync.stream.ReceiveWindow;
import tideline.sync.stream.WriteReceiver;
import tideline.sync.wire.Message.VerdictReply;
import tideline.sync.wire.Message.Writes;
import tideline.sync.wire.Peer;

/** Stages the writes that bring the snapshots of an interrupted transfer to one map. They never reach the log. */
public final class TailReceiver implements WriteReceiver {
    private final StagedTransfer staged;
    private final long generation;
    private final long gapWrites;
    private final ReceiveWindow window;
    private final @Nullable HeaderCoder slices;
    private long receivedBytes;

    /** As of the last time that all which had come was loaded, and so counted. */
    private OptionalDouble bytesPerWrite = OptionalDouble.empty();

    private boolean closed;

    public TailReceiver(StagedTransfer staged, Peer peer, VerdictReply reply, boolean isScoped) {
        slices = isScoped ? new HeaderCoder() : null;
        this.staged = staged;
        this.generation = staged.generation();
        staged.noteSource(peer);
        gapWrites = staged.writesBelowCeiling();
        window = new ReceiveWindow(peer, reply.stream());
    }

    public void on(Writes writes) {
        if (isOver()) {
            return;
        }
        long sizeBytes =
                writes.blocks().stream().mapToLong(block -> block.length).sum();
        if (staged.isSettled() && loggedOfGap() > 0) {
            bytesPerWrite = OptionalDouble.of((double) receivedBytes / loggedOfGap());
        }
        receivedBytes += sizeBytes;
        window.received(sizeBytes);
        staged.add(new SpoolEntry.Writes(slices == null ? writes.blocks() : slices.restore(writes.blocks())), () -> {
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
        return staged.writesBelowCeiling();
    }

    @Override
    public OptionalDouble bytesPerWrite() {
        return bytesPerWrite;
    }

    @Override
    public OptionalDouble coresWritesPerSecond() {
        return OptionalDouble.empty();
    }

    @Override
    public long loggedOfGap() {
        return Math.max(0, gapWrites - missingWrites());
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
