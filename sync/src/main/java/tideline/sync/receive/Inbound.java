package tideline.sync.receive;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.clock.MalformedException;
import tideline.clock.Spans;
import tideline.clock.Verdict;
import tideline.sync.Event;
import tideline.sync.Role;
import tideline.sync.local.Context;
import tideline.sync.wire.Message.Ancestry;
import tideline.sync.wire.Message.AncestryWanted;
import tideline.sync.wire.Message.Cancel;
import tideline.sync.wire.Message.Chunk;
import tideline.sync.wire.Message.End;
import tideline.sync.wire.Message.Offer;
import tideline.sync.wire.Message.Request;
import tideline.sync.wire.Message.Ruling;
import tideline.sync.wire.Message.SnapshotSent;
import tideline.sync.wire.Message.ToRequester;
import tideline.sync.wire.Message.Writes;
import tideline.sync.wire.Peer;

/**
 * The requester's side of one link: asks for a verdict, and decides whether to take what it offers. Whatever goes wrong
 * with a stream, the cure is the same: keep what has been logged, and ask again.
 */
public final class Inbound {
    private static final long MIN_ASK_INTERVAL_MILLIS = 100;
    private static final long SNAPSHOT_RETRY_MILLIS = 1_000;
    private static final int CLOCKS_IN_A_MESSAGE = 10_000;

    /** What a stream needs from the rest of its link. */
    public interface Link {
        /** As of the peer's last heartbeat. */
        long announcedEnd();

        Coverage heldByPeer();

        /** The peer has sent these writes. */
        void sent(Spans spans);

        /** The peer's log before {@code through} is durable here, before {@code logEnd}. */
        void logged(long through, long logEnd);

        void counted(long freshWrites, long duplicates);

        /** False while there is hope of a delta from another peer. */
        boolean settlesForSnapshot();
    }

    private sealed interface Phase {}

    /** @param needsTurn whether the last verdict was turned down for want of the turn */
    private record Idle(boolean needsTurn) implements Phase {}

    private record Asked(long round, boolean answeredInquiry) implements Phase {}

    private record Receiving(Intake intake) implements Phase {}

    private final Sink sink;
    private final Context context;
    private final Peer peer;
    private final Link link;
    private Phase phase = new Idle(false);
    private long stream;
    private long nextAskMillis;
    private @Nullable Ruling ruling;

    public Inbound(Sink sink, Peer peer, Link link) {
        this.sink = sink;
        this.context = sink.context();
        this.peer = peer;
        this.link = link;
        this.nextAskMillis = context.nowMillis();
    }

    /** Starts or stops the stream, as the link is wanted or not. */
    public void pump(boolean wanted) {
        if (phase instanceof Receiving(DeltaReceiver delta)) {
            reviewTurn(delta);
        }
        if (!wanted) {
            cancel();
        } else if (phase instanceof Idle(boolean needsTurn) && mayAsk(needsTurn)) {
            StagedSnapshot staged = sink.installation().resumable();
            phase = new Asked(sink.turn().round(), false);
            nextAskMillis = context.nowMillis() + MIN_ASK_INTERVAL_MILLIS;
            ClockMap newest = context.newest();
            peer.send(new Request(
                    ++stream,
                    newest,
                    newest.writtenBy(peer.name(), context.lineage()),
                    staged == null ? 0 : staged.id(),
                    staged == null ? 0 : staged.chunks()));
        }
    }

    public void on(ToRequester message) {
        if (message.stream() != stream || phase instanceof Idle) {
            return;
        }
        switch (message) {
            case AncestryWanted wanted -> answer(wanted);
            case Ruling given -> consider(given);
            case Writes writes -> intake(DeltaReceiver.class).on(writes);
            case Offer offer -> intake(SnapshotReceiver.class).on(offer);
            case Chunk chunk -> intake(SnapshotReceiver.class).on(chunk);
            case SnapshotSent _ -> intake(SnapshotReceiver.class).onLastChunk();
            case End _ -> close();
        }
    }

    /** Ends the stream without a word to the peer, which leaves its lease standing. */
    public void close() {
        if (phase instanceof Receiving(var intake)) {
            intake.close();
        }
        phase = new Idle(false);
        sink.turn().release(this);
        wakeAt(nextAskMillis);
    }

    public boolean holdsTurn() {
        return sink.turn().isHeldBy(this);
    }

    /** Whether the peer said that it was busy, and has indeed sent nothing. */
    public boolean isKeptWaiting() {
        return ruling != null && ruling.busy() && phase instanceof Receiving(var intake) && !intake.hasBegun();
    }

    public @Nullable Verdict verdict() {
        return ruling == null ? null : ruling.verdict();
    }

    public long missingWrites() {
        return phase instanceof Receiving(var intake) ? intake.missingWrites() : 0;
    }

    public @Nullable Long etaSeconds() {
        return phase instanceof Receiving(var intake) ? intake.etaSeconds() : null;
    }

    Role peerRole() {
        return peer.role();
    }

    void cancel() {
        if (!(phase instanceof Idle)) {
            close();
            peer.send(new Cancel(stream));
        }
    }

    /** A depot's live stream that has fallen far behind is a backlog again, and no other should fetch it too. */
    private void reviewTurn(DeltaReceiver delta) {
        if (peer.role() == Role.DEPOT && delta.isFarBehind()) {
            if (!sink.turn().isTaken()) {
                sink.turn().take(this, sink.turn().round());
            }
        } else if (holdsTurn() && !delta.hasBacklog()) {
            sink.turn().release(this);
            context.changed();
        }
    }

    private boolean mayAsk(boolean needsTurn) {
        // Blocks of an ended stream may still be reaching the log, and a map without them would fetch them twice.
        boolean mapIsSettled =
                !sink.installation().isUnderWay() && !sink.committer().isLoggingOrphans();
        return mapIsSettled
                && context.nowMillis() >= nextAskMillis
                && (!needsTurn || sink.turn().isOpenTo(this));
    }

    private void answer(AncestryWanted wanted) {
        if (!(phase instanceof Asked(long round, boolean answered)) || answered) {
            throw new MalformedException("an inquiry out of turn");
        }
        phase = new Asked(round, true);
        List<Clock> clocks = link.heldByPeer().clocksMissing(ClockMap.of(wanted.heads()));
        int from = 0;
        do {
            int to = Math.min(clocks.size(), from + CLOCKS_IN_A_MESSAGE);
            peer.send(new Ancestry(stream, clocks.subList(from, to), to == clocks.size()));
            from = to;
        } while (from < clocks.size());
    }

    private void consider(Ruling given) {
        if (!(phase instanceof Asked asked)) {
            throw new MalformedException("a second verdict");
        }
        ruling = given;
        context.report(new Event.VerdictReceived(peer.name(), given.verdict()));
        boolean snapshot = given.verdict().kind() == Verdict.Kind.BELOW_CUTOFF;
        long obtainableElsewhere = peer.role() == Role.DEPOT ? given.verdict().missingWrites() : given.relayedWrites();
        boolean lacksRoom =
                sink.committer().isDiskFull() || sink.installation().shortfall().persists();
        if (snapshot && (sink.installation().isUnderWay() || lacksRoom || !link.settlesForSnapshot())) {
            nextAskMillis = context.nowMillis() + SNAPSHOT_RETRY_MILLIS;
            cancel();
        } else if ((snapshot || obtainableElsewhere > 0) && !sink.turn().take(this, asked.round())) {
            // No cancel is sent, so the peer's lease keeps the delta possible until the turn comes.
            phase = new Idle(true);
            wakeAt(nextAskMillis);
        } else {
            phase = new Receiving(
                    snapshot
                            ? new SnapshotReceiver(sink, peer, given, this::close)
                            : new DeltaReceiver(sink, peer, link, given));
        }
    }

    private <T extends Intake> T intake(Class<T> kind) {
        if (phase instanceof Receiving(var intake) && kind.isInstance(intake)) {
            return kind.cast(intake);
        }
        throw new MalformedException("a message that does not fit the verdict");
    }

    private void wakeAt(long millis) {
        context.loop().schedule(Math.max(0, millis - context.nowMillis()), context::changed);
    }
}
