package tideline.sync.snapshot;

import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.store.api.SnapshotChunk;
import tideline.sync.custody.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.model.CatchUpMethod;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.Role;
import tideline.sync.stream.EtaEstimator;
import tideline.sync.stream.StreamSender;
import tideline.sync.stream.TransferNeed;
import tideline.sync.wire.Message.Chunk;
import tideline.sync.wire.Message.KeyReached;
import tideline.sync.wire.Message.Offer;
import tideline.sync.wire.Message.Request;
import tideline.sync.wire.Message.ResumeHints;
import tideline.sync.wire.Message.SnapshotSent;

/**
 * Sends one peer a snapshot. What is logged after the snapshot stays leased meanwhile, so that however slow the link,
 * a delta can finish the job.
 */
public final class SnapshotSender extends StreamSender<Integer> implements SnapshotPool.Taker {
    private sealed interface Phase {}

    /** For the receiver to accept the verdict, and then for the pool to find it a snapshot. */
    private record Waiting() implements Phase {}

    private record Serving(ServedSnapshot snapshot, Step step) implements Phase {}

    private record Closed() implements Phase {}

    private enum Step {
        READY,
        /** A lane is fetching the next chunk. */
        READING,
        ALL_SENT
    }

    private final Request request;
    private final ResumeHints hints;
    private final TransferNeed need;
    private final SnapshotPool pool;
    private final Confirmations confirmations;
    private final EtaEstimator eta;
    private Phase phase = new Waiting();
    private long leasedFrom;
    private int nextChunk;
    private int confirmedChunks;

    public SnapshotSender(
            Environment env,
            Outlet outlet,
            TransferNeed need,
            Request request,
            ResumeHints hints,
            SnapshotPool pool,
            Confirmations confirmations) {
        super(env, outlet);
        this.hints = hints;
        this.request = request;
        this.need = need;
        this.pool = pool;
        this.confirmations = confirmations;
        eta = new EtaEstimator(env.nowMillis(), 0);
        // Until it has a snapshot, any that the log still reaches may turn out to be the one.
        leasedFrom = env.log().extent().start();
    }

    @Override
    public CausalContext held() {
        return need.held();
    }

    @Override
    public byte[] fromKey() {
        return need.progress().nextKey();
    }

    @Override
    public ResumeHints hints() {
        return hints;
    }

    @Override
    public boolean hasBegun(ServedSnapshot candidate) {
        return request.snapshotId() == candidate.id()
                && request.stagedChunks() <= candidate.chunks().count();
    }

    @Override
    public boolean wasInterrupted() {
        return request.snapshotId() != 0;
    }

    @Override
    public void begin(ServedSnapshot chosen) {
        phase = new Serving(chosen, Step.READY);
        confirmations.noteSent(confirmations.ownPartOf(chosen.scope().map()));
        chosen.retain();
        leasedFrom = firstNeededAfter(chosen);
        noteProgress();
        renewLease();
        nextChunk = hasBegun(chosen) ? (int) request.stagedChunks() : 0;
        confirmedChunks = nextChunk;
        env.report(new ReplicaEvent.SnapshotOffered(peer.name(), nextChunk));
        if (nextChunk > 0) {
            env.counters().snapshotsResumed++;
            peer.willSendWrites(env.log().extent().end());
            peer.send(new Offer(stream(), chosen.id(), ClockMap.EMPTY, ClockMap.EMPTY, nextChunk));
        } else {
            env.counters().snapshotsSent++;
            peer.willSendWrites(env.log().extent().end());
            custody.warnOfUnproven();
            peer.send(new Offer(
                    stream(), chosen.id(), chosen.scope().base(), chosen.scope().map(), 0));
        }
        pump();
    }

    @Override
    public void pump() {
        if (!(phase instanceof Serving(var snapshot, var step)) || step != Step.READY || !hasRoom() || isStuck()) {
            return;
        }
        if (nextChunk < snapshot.chunks().count()) {
            if (isAdmitted()) {
                phase = new Serving(snapshot, Step.READING);
                snapshot.chunks().read(nextChunk, this::send);
            }
        } else if (snapshot.isComplete()
                && custody.keepsParcelsOf(snapshot.scope().map())) {
            // The peer installs nothing before this message, and so holds no unsettled write without its parcel.
            phase = new Serving(snapshot, Step.ALL_SENT);
            snapshot.noteAdvance();
            noteSnapshotSent();
            // A delta follows.
            leaveQueue(true);
            peer.send(new SnapshotSent(stream()));
        }
    }

    @Override
    public void onAck(long messages) {
        boolean accepted = !window.isOpen();
        noteProgress();
        if (phase instanceof Serving serving) {
            serving.snapshot().noteProgress();
        }
        window.confirm(messages, env.nowMillis(), chunk -> confirmedChunks = chunk + 1);
        if (accepted) {
            renewLease();
            pool.await(this);
        }
        eta.note(env.nowMillis(), -confirmedChunks);
        pump();
    }

    @Override
    public void renewLease() {
        if (window.isOpen()) {
            leaseFrom(
                    leasedFrom,
                    !(phase instanceof Serving serving) || serving.snapshot().isBeingMade());
        }
    }

    @Override
    public boolean isStuck() {
        return phase instanceof Serving(var snapshot, var step)
                && step != Step.ALL_SENT
                && !snapshot.isComplete()
                && !snapshot.isBeingMade()
                && !(snapshot.isCutShort() && nextChunk < snapshot.chunks().count());
    }

    @Override
    public long bytesLeft() {
        if (!(phase instanceof Serving serving)) {
            return 0;
        }
        ChunkSource chunks = serving.snapshot().chunks();
        return chunks.sizeBytes() * (chunks.count() - nextChunk) / Math.max(1, chunks.count());
    }

    @Override
    public boolean isUrgent() {
        return peer.role() == Role.DEPOT;
    }

    @Override
    public boolean isSnapshot() {
        return true;
    }

    @Override
    public boolean isReading() {
        return phase instanceof Serving serving && serving.step() == Step.READING;
    }

    @Override
    public long missingWrites() {
        return need.missingWrites();
    }

    @Override
    public @Nullable Long etaSeconds() {
        return phase instanceof Serving(var snapshot, var _) && snapshot.isComplete()
                ? eta.etaSeconds(snapshot.chunks().count() - confirmedChunks)
                : null;
    }

    @Override
    public void close() {
        pool.leave(this);
        leaveQueue(true);
        if (phase instanceof Serving serving) {
            serving.snapshot().release();
        }
        phase = new Closed();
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

    private void send(SnapshotChunk chunk) {
        if (phase instanceof Serving(var snapshot, var _)) {
            phase = new Serving(snapshot, Step.READY);
            window.sent(chunk.bytes().length, env.nowMillis(), nextChunk++);
            env.counters().snapshotBytesSent += chunk.bytes().length;
            peer.send(new Chunk(
                    stream(), snapshot.isComplete() ? snapshot.chunks().count() : 0, chunk.bytes()));
            if (chunk.completeBefore() instanceof byte[] key) {
                snapshot.noteAdvance();
                peer.send(new KeyReached(stream(), key));
            }
            pump();
        }
        noteRead();
    }
}
