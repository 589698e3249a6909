package tideline.sync.receive;

import org.jspecify.annotations.Nullable;
import tideline.clock.MalformedException;
import tideline.sync.local.Context;
import tideline.sync.local.Pace;
import tideline.sync.wire.Message.Chunk;
import tideline.sync.wire.Message.Offer;
import tideline.sync.wire.Message.Ruling;
import tideline.sync.wire.Peer;

/** Takes in a snapshot's chunks, and has it installed after the last. */
final class SnapshotReceiver implements Intake {
    private final Sink sink;
    private final Context context;
    private final Peer peer;
    private final Ruling ruling;
    private final Runnable askAgain;
    private final Credit credit;
    private final long startedMillis;
    private @Nullable StagedSnapshot staging;
    private Pace pace;
    private long totalChunks;
    private long receivedBytes;
    private boolean complete;
    private boolean closed;

    SnapshotReceiver(Sink sink, Peer peer, Ruling ruling, Runnable askAgain) {
        this.sink = sink;
        this.context = sink.context();
        this.peer = peer;
        this.ruling = ruling;
        this.askAgain = askAgain;
        startedMillis = context.nowMillis();
        credit = new Credit(peer, ruling.stream());
        pace = new Pace(context.nowMillis(), 0);
    }

    void on(Offer offer) {
        MalformedException.unless(staging == null, "a second offer");
        MalformedException.unless(
                context.coverage(context.newest()).covers(offer.base()), "a snapshot trimmed too far");
        StagedSnapshot staged = sink.installation().resumable();
        if (offer.firstChunk() == 0) {
            staging = sink.installation().stage(offer.snapshotId(), offer.map());
        } else if (staged != null && staged.id() == offer.snapshotId() && staged.chunks() == offer.firstChunk()) {
            staging = staged;
        } else {
            askAgain.run();
        }
        pace = new Pace(context.nowMillis(), -offer.firstChunk());
    }

    void on(Chunk chunk) {
        StagedSnapshot staged = offered();
        int sizeBytes = chunk.bytes().length;
        credit.received(sizeBytes);
        receivedBytes += sizeBytes;
        totalChunks = chunk.total();
        pace.note(context.nowMillis(), -staged.chunks());
        staged.add(chunk.bytes(), outcome -> react(outcome, () -> credit.confirm(sizeBytes)));
    }

    void onLastChunk() {
        StagedSnapshot staged = offered();
        complete = true;
        sink.installation().install(staged, peer.name(), outcome -> react(outcome, askAgain));
    }

    @Override
    public boolean hasBegun() {
        return staging != null && staging.chunks() > 0;
    }

    @Override
    public long missingWrites() {
        return ruling.verdict().missingWrites();
    }

    @Override
    public @Nullable Long etaSeconds() {
        return staging == null || totalChunks == 0
                ? null
                : pace.etaSeconds(Math.max(0, totalChunks - staging.chunks()));
    }

    @Override
    public void close() {
        closed = true;
    }

    private StagedSnapshot offered() {
        if (staging == null || complete) {
            throw new MalformedException("a chunk of no snapshot");
        }
        return staging;
    }

    private void react(StagedSnapshot.Outcome outcome, Runnable onDone) {
        if (!closed) {
            switch (outcome) {
                case DONE -> onDone.run();
                case DISK_FULL -> {
                    sink.installation().shortfall().note(receivedBytes, context.nowMillis() - startedMillis);
                    askAgain.run();
                }
                case MALFORMED -> peer.drop("bad snapshot");
            }
        }
    }
}
