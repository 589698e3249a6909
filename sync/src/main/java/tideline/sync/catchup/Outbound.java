package tideline.sync.catchup;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.clock.Verdict;
import tideline.log.LogExtent;
import tideline.sync.delta.DeltaSender;
import tideline.sync.delta.PeerFrontier;
import tideline.sync.host.Environment;
import tideline.sync.model.CatchUpMethod;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.Role;
import tideline.sync.model.TransferPlan;
import tideline.sync.snapshot.SnapshotSender;
import tideline.sync.stream.StreamSender;
import tideline.sync.stream.TransferNeed;
import tideline.sync.wire.Message.Ack;
import tideline.sync.wire.Message.Ancestry;
import tideline.sync.wire.Message.AncestryWanted;
import tideline.sync.wire.Message.Cancel;
import tideline.sync.wire.Message.CommonHeads;
import tideline.sync.wire.Message.End;
import tideline.sync.wire.Message.EstimateWanted;
import tideline.sync.wire.Message.PlanChosen;
import tideline.sync.wire.Message.ReclaimedMap;
import tideline.sync.wire.Message.Request;
import tideline.sync.wire.Message.Resume;
import tideline.sync.wire.Message.ToSource;
import tideline.sync.wire.Message.VerdictReply;
import tideline.sync.wire.Peer;

/** The source's side of one link: judges each request, and runs the transfer that the verdict calls for. */
public final class Outbound {
    private enum Inquiry {
        NOT_MADE,
        WAITING,
        ANSWERED
    }

    /** A request that has no verdict yet. */
    private record Pending(Request request, @Nullable Resume resume, CausalContext held) {}

    private final Source source;
    private final Environment env;
    private final Peer peer;
    private final CommonHeads common;

    /** Kept up only for a train, since a depot sends thousands of writers at a time. */
    private final PeerFrontier frontier;

    private long stream;
    private @Nullable Resume resume;
    private @Nullable Pending pending;
    private Inquiry inquiry = Inquiry.NOT_MADE;
    private @Nullable StreamSender sender;
    private @Nullable Verdict verdict;
    private @Nullable CatchUpMethod method;
    private @Nullable EstimateWanted estimateWanted;
    private boolean suspended;

    public Outbound(Source source, Peer peer, CommonHeads common) {
        this.source = source;
        this.env = source.env();
        this.peer = peer;
        this.common = common;
        this.frontier = new PeerFrontier(env);
    }

    /** Version 2 would add a whole snapshot to what it has, and so keep the records that were deleted meanwhile. */
    public static boolean canSendSnapshot(Peer peer, CausalContext held, Environment env) {
        return peer.canTake(ReclaimedMap.class) || held.covers(env.store().reclaimed());
    }

    public void on(ToSource message) {
        if (message.stream() != stream && !(message instanceof Request || message instanceof Resume)) {
            return;
        }
        MalformedException.unless(
                !(peer.isNeighbour() && (message instanceof Resume || message instanceof EstimateWanted)),
                "a neighbour asks for more than a delta");
        switch (message) {
            case Resume next -> resume = next;
            case EstimateWanted wanted -> estimate(wanted);
            case Request request -> {
                close();
                stream = request.stream();
                frontier.peerHolds(request.newest());
                pending = new Pending(
                        request, resume != null && resume.stream() == stream ? resume : null, heldBy(request.newest()));
                resume = null;
                inquiry = Inquiry.NOT_MADE;
                pump();
            }
            case Ancestry ancestry -> {
                MalformedException.unless(inquiry == Inquiry.WAITING, "lineage that nobody asked for");
                ancestry.clocks().forEach(env.lineage()::add);
                inquiry = ancestry.last() ? Inquiry.ANSWERED : inquiry;
                pump();
            }
            case Ack ack -> {
                if (sender != null) {
                    sender.onAck(ack.messages());
                }
            }
            case Cancel _ -> {
                close();
                source.leases().release(peer.name());
            }
        }
    }

    /** All that the peer is known to hold, given its newest map. */
    public CausalContext heldBy(ClockMap newest) {
        CausalContext held = env.causalContext(newest);
        held.add(common.heads());
        held.add(common.yours());
        return held;
    }

    /** The peer has sent these writes, so it must not be sent them back. */
    public void notePeerHolds(TickRanges ranges) {
        if (tracksFrontier()) {
            frontier.peerUploaded(ranges);
        }
        notePeerHolds(held -> held.add(ranges));
    }

    public void notePeerHolds(ClockMap map) {
        if (tracksFrontier()) {
            frontier.peerHolds(map);
        }
        notePeerHolds(held -> held.add(map));
    }

    /** The peer will not upload what a map says that this replica has, so it may hold any of that unannounced. */
    public void noteMapSent() {
        frontier.moveToEndOfLog();
    }

    public void announce(long logEnd) {
        if (sender instanceof DeltaSender delta) {
            delta.announce(logEnd);
        }
    }

    /**
     * While a snapshot is being installed here, local writes can come to depend on writes that the log will never
     * have. So streams end before it starts, and the next verdicts wait for the raised cutoff.
     */
    public void suspend(boolean installing) {
        suspended = installing;
        if (installing && sender instanceof DeltaSender) {
            end();
        }
    }

    public void pump() {
        if (pending != null && !suspended && inquiry != Inquiry.WAITING) {
            judge(pending.request(), pending.resume(), pending.held());
        }
        if (sender != null && sender.isStuck()) {
            end();
        }
        if (sender != null) {
            sender.pump();
        }
    }

    public void renewLease() {
        if (sender != null) {
            sender.renewLease();
        }
    }

    public void close() {
        if (sender != null) {
            sender.close();
        }
        sender = null;
        pending = null;
    }

    public @Nullable Verdict verdict() {
        return verdict;
    }

    public @Nullable CatchUpMethod method() {
        return method;
    }

    /** Whether the peer has shown, by taking a delta this far, that it holds all that came before a position. */
    public boolean isConfirmedThrough(long logPosition) {
        return method == CatchUpMethod.DELTA
                && sender instanceof DeltaSender delta
                && delta.confirmedThrough() >= logPosition;
    }

    public void noteLoggedFromPeer(long writes) {
        if (sender instanceof DeltaSender delta) {
            delta.noteLoggedFromPeer(writes);
        }
    }

    public long missingWrites() {
        return sender == null ? 0 : sender.missingWrites();
    }

    public @Nullable Long etaSeconds() {
        return sender == null ? null : sender.etaSeconds();
    }

    private void notePeerHolds(Consumer<CausalContext> credit) {
        if (pending != null) {
            credit.accept(pending.held());
        } else if (sender instanceof DeltaSender delta) {
            delta.notePeerHolds(credit);
        }
    }

    /** The verdict and the lease are one step on the loop, and so is truncation: neither can slip past the other. */
    private void judge(Request request, @Nullable Resume resumed, CausalContext held) {
        LogExtent extent = env.log().extent();
        if (inquiry == Inquiry.NOT_MADE) {
            List<Tag> doubtful = doubtfulHeads(request, held, extent.newest());
            if (!doubtful.isEmpty()) {
                inquiry = Inquiry.WAITING;
                peer.send(new AncestryWanted(stream, doubtful));
                return;
            }
        }
        pending = null;
        frontier.moveToEndOfLog();
        source.confirmations().confirm(peer, held);
        Verdict given = Verdict.of(request.newest(), held, extent.oldest(), extent.newest());
        long missing = given.missingWrites();
        long relayed = obtainableElsewhere(missing, held);
        TransferNeed need =
                TransferNeed.of(given, held, resumed, extent, source.snapshots().mayCompact());
        if (need.plan() == TransferPlan.SNAPSHOT && !canSendSnapshot(peer, held, env)) {
            // It is told why when it dials again, once its own writes have been taken.
            peer.drop("it has fallen below the reclaimed map");
            return;
        }
        sender = switch (need.plan()) {
            case DELTA -> new DeltaSender(source, peer, frontier, stream, need, missing, extent.end());
            case TAIL ->
                new DeltaSender(
                        source, peer, frontier, stream, need, need.held().countMissing(extent.newest()), extent.end());
            case SNAPSHOT -> peer.isNeighbour() ? null : new SnapshotSender(source, peer, request, need, missing);
            case DIVERGED -> null;
        };
        verdict = given;
        method = need.method();
        if (resumed != null) {
            peer.send(new PlanChosen(stream, need.plan()));
        }
        env.report(new ReplicaEvent.VerdictGiven(peer.name(), given));
        peer.send(new VerdictReply(stream, given, relayed, extent.end(), false));
    }

    /** How many of the missing writes the peer should fetch from one source at a time. The rest never wait. */
    private long obtainableElsewhere(long missing, CausalContext held) {
        if (peer.isNeighbour()) {
            return 0;
        }
        long relayed = missing - held.countMissing(source.confirmations().written());
        if (!env.settings().hasNeighbours()) {
            return relayed;
        }
        // A whole yard's only copies may be in this stream, and are not held up for the sake of a few others.
        long atOtherDepots =
                Math.min(relayed, held.countMissing(source.confirmations().heldByDepots()));
        return atOtherDepots > env.tuning().liveWrites() ? atOtherDepots : 0;
    }

    private boolean tracksFrontier() {
        return peer.role() == Role.TRAIN && env.isDepot();
    }

    /** The peer's unknown heads that might descend from writes which it seems to lack. */
    private List<Tag> doubtfulHeads(Request request, CausalContext held, ClockMap newest) {
        List<String> writersMissing = IntStream.range(0, newest.size())
                .filter(i -> !held.covers(newest.clock(i), newest.tick(i)))
                .mapToObj(i -> env.lineage().require(newest.clock(i)).writer())
                .distinct()
                .limit(2)
                .toList();
        if (writersMissing.isEmpty()) {
            return List.of();
        }
        // A returning train has only its own writes to give, and need not learn who restarted while it was away.
        if (writersMissing.equals(List.of(env.name()))
                && unknownAmong(request.yours()).isEmpty()) {
            return List.of();
        }
        // All at once, since more may be logged here before the answer comes, and there is no second inquiry.
        return unknownAmong(request.newest().notPlainlyIn(newest));
    }

    private List<Tag> unknownAmong(ClockMap map) {
        return map.heads().stream()
                .filter(head -> !env.lineage().knows(head.clock()))
                .toList();
    }

    /** One at a time, since each reads a sample of the store. Only the latest question needs an answer. */
    private void estimate(EstimateWanted wanted) {
        boolean isIdle = estimateWanted == null;
        estimateWanted = wanted;
        if (isIdle) {
            var rule = new CatchUpMethodRule(
                    source.scheduler(), source.snapshots(), env.tuning().longestDeltaMillis());
            rule.decide(peer, heldBy(wanted.newest()), wanted, answer -> {
                EstimateWanted latest = Objects.requireNonNull(estimateWanted);
                estimateWanted = null;
                if (latest.stream() == answer.stream()) {
                    peer.send(answer);
                } else {
                    estimate(latest);
                }
            });
        }
    }

    private void end() {
        close();
        peer.send(new End(stream));
    }
}
