package tideline.sync.snapshot;

import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.store.api.SnapshotChunk;
import tideline.sync.catchup.Source;
import tideline.sync.host.Environment;
import tideline.sync.model.CatchUpMethod;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.Role;
import tideline.sync.stream.EtaEstimator;
import tideline.sync.stream.SendWindow;
import tideline.sync.stream.StreamSender;
import tideline.sync.stream.TransferNeed;
import tideline.sync.wire.Message.Chunk;
import tideline.sync.wire.Message.KeyReached;
import tideline.sync.wire.Message.Offer;
import tideline.sync.wire.Message.ReclaimedMap;
import tideline.sync.wire.Message.Request;
import tideline.sync.wire.Message.SnapshotSent;
import tideline.sync.wire.Peer;

/**
 * Sends one peer a snapshot. What is logged after the snapshot stays leased meanwhile, so that however slow the link,
 * a delta can finish the job.
 */
public final class SnapshotSender implements StreamSender {
    private final Source source;
    private final Environment env;
    private final Peer peer;
    private final Request request;
    private final TransferNeed need;
    private final long missingWrites;
    private final SendWindow<Integer> window;
    private final EtaEstimator eta;
    private @Nullable ServedSnapshot snapshot;
    private long leasedFrom;
    private int nextChunk;
    private int confirmedChunks;
    private long confirmedMillis;
    private boolean reading;
    private boolean finished;

    public SnapshotSender(Source source, Peer peer, Request request, TransferNeed need, long missingWrites) {
        this.source = source;
        this.env = source.env();
        this.peer = peer;
        this.request = request;
        this.need = need;
        this.missingWrites = missingWrites;
        window = new SendWindow<>(env.tuning().minWindowBytes());
        confirmedMillis = env.nowMillis();
        eta = new EtaEstimator(confirmedMillis, 0);
        // Until it has a snapshot, any that the log still reaches may turn out to be the one.
        leasedFrom = env.log().extent().start();
    }

    CausalContext held() {
        return need.held();
    }

    byte[] fromKey() {
        return need.progress().nextKey();
    }

    /** A prepared snapshot has chunks that an old peer cannot read. */
    boolean takesPrepared() {
        return peer.canTake(KeyReached.class);
    }

    boolean hasBegun(ServedSnapshot candidate) {
        return request.snapshotId() == candidate.id()
                && request.stagedChunks() <= candidate.chunks().count();
    }

    void begin(ServedSnapshot chosen) {
        if (chosen.isWhole() && !peer.canTake(ReclaimedMap.class)) {
            // The reclaimed map has moved since the verdict. The peer is told what that means when it dials again.
            peer.drop("it has fallen below the reclaimed map");
            return;
        }
        snapshot = chosen;
        chosen.retain(peer.canTake(KeyReached.class));
        leasedFrom = firstNeededAfter(chosen);
        confirmedMillis = env.nowMillis();
        renewLease();
        nextChunk = hasBegun(chosen) ? (int) request.stagedChunks() : 0;
        confirmedChunks = nextChunk;
        if (nextChunk > 0) {
            source.counters().snapshotsResumed++;
        } else {
            source.counters().snapshotsSent++;
        }
        env.report(new ReplicaEvent.SnapshotOffered(peer.name(), nextChunk));
        peer.send(
                nextChunk == 0
                        ? new Offer(
                                request.stream(),
                                chosen.id(),
                                chosen.scope().base(),
                                chosen.scope().map(),
                                0)
                        : new Offer(request.stream(), chosen.id(), ClockMap.EMPTY, ClockMap.EMPTY, nextChunk));
        pump();
    }

    @Override
    public void pump() {
        ServedSnapshot from = snapshot;
        if (from == null || reading || finished || !window.hasRoom() || !peer.isWritable()) {
            return;
        }
        if (nextChunk < from.chunks().count()) {
            if (source.scheduler().admits(this)) {
                reading = true;
                from.chunks().read(nextChunk, chunk -> send(from, chunk));
            }
        } else if (from.isComplete()) {
            finished = true;
            // A delta follows, which keeps this place in the queue.
            source.scheduler().interrupt(this);
            peer.send(new SnapshotSent(request.stream()));
        }
    }

    @Override
    public void onAck(long messages) {
        boolean accepted = !window.isOpen();
        confirmedMillis = env.nowMillis();
        window.confirm(messages, confirmedMillis, chunk -> confirmedChunks = chunk + 1);
        if (accepted) {
            renewLease();
            source.snapshots().await(this);
        }
        eta.note(confirmedMillis, -confirmedChunks);
        pump();
    }

    @Override
    public void renewLease() {
        boolean waitsForUs =
                snapshot == null || snapshot.isBeingMade() || source.scheduler().isQueued(this);
        if (window.isOpen() && (waitsForUs || env.nowMillis() - confirmedMillis < STALL_MILLIS)) {
            source.leases().hold(peer.name(), leasedFrom);
        }
    }

    @Override
    public boolean isStuck() {
        return snapshot != null && !finished && !snapshot.isComplete() && !snapshot.isBeingMade();
    }

    @Override
    public Peer peer() {
        return peer;
    }

    @Override
    public long stream() {
        return request.stream();
    }

    @Override
    public long confirmedBytes() {
        return window.confirmedBytes();
    }

    @Override
    public long bytesLeft() {
        int chunks = snapshot == null ? 0 : snapshot.chunks().count();
        return snapshot == null || chunks == 0 ? 0 : snapshot.chunks().sizeBytes() * (chunks - nextChunk) / chunks;
    }

    @Override
    public boolean isUrgent() {
        return peer.role() == Role.DEPOT;
    }

    @Override
    public boolean isReading() {
        return reading;
    }

    @Override
    public long missingWrites() {
        return missingWrites;
    }

    @Override
    public @Nullable Long etaSeconds() {
        return snapshot != null && snapshot.isComplete()
                ? eta.etaSeconds(snapshot.chunks().count() - confirmedChunks)
                : null;
    }

    @Override
    public void close() {
        finished = true;
        source.snapshots().leave(this);
        source.scheduler().interrupt(this);
        if (snapshot != null) {
            snapshot.release();
        }
    }

    /** A transfer that is being resumed will need the log from its first snapshot's map, which is older than this one's. */
    private long firstNeededAfter(ServedSnapshot chosen) {
        if (fromKey().length > 0) {
            return leasedFrom;
        }
        long position = env.log().find(env.causalContext(chosen.scope().map()));
        // A compacted transfer may yet be given up, and the delta must then still be there.
        return need.method() == CatchUpMethod.COMPACTED
                ? Math.min(position, env.log().find(held()))
                : position;
    }

    private void send(ServedSnapshot from, SnapshotChunk chunk) {
        reading = false;
        if (!finished) {
            window.sent(chunk.bytes().length, env.nowMillis(), nextChunk++);
            peer.send(new Chunk(
                    request.stream(), from.isComplete() ? from.chunks().count() : 0, chunk.bytes()));
            if (chunk.completeBefore() instanceof byte[] key && peer.canTake(KeyReached.class)) {
                peer.send(new KeyReached(request.stream(), key));
            }
            pump();
        }
    }
}
