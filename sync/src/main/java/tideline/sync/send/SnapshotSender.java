package tideline.sync.send;

import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.sync.Event;
import tideline.sync.local.Context;
import tideline.sync.local.Pace;
import tideline.sync.wire.Message.Chunk;
import tideline.sync.wire.Message.Offer;
import tideline.sync.wire.Message.Request;
import tideline.sync.wire.Message.SnapshotSent;
import tideline.sync.wire.Peer;

/**
 * Sends one peer a snapshot. What is logged after the snapshot stays leased meanwhile, so that however slow the link,
 * a delta can finish the job.
 */
final class SnapshotSender implements Transfer {
    private final Source source;
    private final Context context;
    private final Peer peer;
    private final Request request;
    private final Coverage held;
    private final long missingWrites;
    private final Window<Integer> window;
    private final Pace pace;
    private @Nullable Snapshot snapshot;
    private long leasedFrom;
    private int nextChunk;
    private int confirmedChunks;
    private long confirmedMillis;
    private boolean reading;
    private boolean finished;

    SnapshotSender(Source source, Peer peer, Request request, Coverage held, long missingWrites) {
        this.source = source;
        this.context = source.context();
        this.peer = peer;
        this.request = request;
        this.held = held;
        this.missingWrites = missingWrites;
        window = new Window<>(context.tuning().minWindowBytes());
        confirmedMillis = context.nowMillis();
        pace = new Pace(confirmedMillis, 0);
        // Until it has a snapshot, any that the log still reaches may turn out to be the one.
        leasedFrom = context.log().extent().start();
    }

    Coverage held() {
        return held;
    }

    boolean hasBegun(Snapshot candidate) {
        return request.snapshotId() == candidate.id() && request.stagedChunks() <= candidate.chunks();
    }

    void begin(Snapshot chosen) {
        snapshot = chosen;
        chosen.retain();
        leasedFrom = context.log().find(context.coverage(chosen.map()));
        confirmedMillis = context.nowMillis();
        renewLease();
        nextChunk = hasBegun(chosen) ? (int) request.stagedChunks() : 0;
        confirmedChunks = nextChunk;
        if (nextChunk > 0) {
            source.counters().snapshotsResumed++;
        } else {
            source.counters().snapshotsSent++;
        }
        context.report(new Event.SnapshotOffered(peer.name(), nextChunk));
        peer.send(
                nextChunk == 0
                        ? new Offer(request.stream(), chosen.id(), chosen.base(), chosen.map(), 0)
                        : new Offer(request.stream(), chosen.id(), ClockMap.EMPTY, ClockMap.EMPTY, nextChunk));
        pump();
    }

    @Override
    public void pump() {
        Snapshot from = snapshot;
        if (from == null || reading || finished || awaitsPeer()) {
            return;
        }
        if (nextChunk < from.chunks()) {
            if (source.snapshotSlots().admits(this)) {
                reading = true;
                from.read(nextChunk, bytes -> send(from, bytes));
            }
        } else if (from.isComplete()) {
            finished = true;
            source.snapshotSlots().leave(this);
            peer.send(new SnapshotSent(request.stream()));
        }
    }

    @Override
    public void onAck(long messages) {
        boolean accepted = !window.isOpen();
        confirmedMillis = context.nowMillis();
        window.confirm(messages, confirmedMillis, chunk -> confirmedChunks = chunk + 1);
        if (accepted) {
            renewLease();
            source.snapshots().await(this);
        }
        pace.note(confirmedMillis, -confirmedChunks);
        pump();
    }

    @Override
    public void renewLease() {
        boolean waitsForUs = snapshot == null
                || snapshot.isBeingMade()
                || source.snapshotSlots().isQueued(this);
        if (window.isOpen() && (waitsForUs || context.nowMillis() - confirmedMillis < STALL_MILLIS)) {
            source.leases().hold(peer.name(), leasedFrom);
        }
    }

    @Override
    public boolean isStuck() {
        return snapshot != null && !finished && !snapshot.isComplete() && !snapshot.isBeingMade();
    }

    @Override
    public long sentBytes() {
        return window.sentBytes();
    }

    @Override
    public boolean awaitsPeer() {
        return !window.hasRoom() || !peer.isWritable();
    }

    @Override
    public long missingWrites() {
        return missingWrites;
    }

    @Override
    public @Nullable Long etaSeconds() {
        return snapshot != null && snapshot.isComplete() ? pace.etaSeconds(snapshot.chunks() - confirmedChunks) : null;
    }

    @Override
    public void close() {
        finished = true;
        source.snapshots().leave(this);
        source.snapshotSlots().leave(this);
        if (snapshot != null) {
            snapshot.release();
        }
    }

    private void send(Snapshot from, byte[] bytes) {
        reading = false;
        if (!finished) {
            window.sent(bytes.length, context.nowMillis(), nextChunk++);
            peer.send(new Chunk(request.stream(), from.isComplete() ? from.chunks() : 0, bytes));
            pump();
        }
    }
}
