package tideline.sync.link;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tideline.clock.Coverage;
import tideline.clock.MalformedException;
import tideline.clock.Spans;
import tideline.sync.Role;
import tideline.sync.Status;
import tideline.sync.local.Confirmations;
import tideline.sync.local.Context;
import tideline.sync.receive.Inbound;
import tideline.sync.send.Outbound;
import tideline.sync.wire.Lack;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.Arrived;
import tideline.sync.wire.Message.Common;
import tideline.sync.wire.Message.Comparison;
import tideline.sync.wire.Message.Continuation;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.HeldByDepots;
import tideline.sync.wire.Message.Hello;
import tideline.sync.wire.Message.Holding;
import tideline.sync.wire.Message.Joined;
import tideline.sync.wire.Message.PrefixHeld;
import tideline.sync.wire.Message.Queued;
import tideline.sync.wire.Message.ReclaimedMap;
import tideline.sync.wire.Message.Refusal;
import tideline.sync.wire.Message.Revoked;
import tideline.sync.wire.Message.Ruling;
import tideline.sync.wire.Message.Stance;
import tideline.sync.wire.Message.ToRequester;
import tideline.sync.wire.Message.ToSource;
import tideline.sync.wire.Message.TreePlace;
import tideline.sync.wire.Message.WaitQuoted;
import tideline.sync.wire.Message.WaitWanted;

/** A link that is up: a stream each way if either end wants them, and the heartbeats and maps that go beside them. */
final class Session implements Inbound.Link {
    static final long HEARTBEAT_MILLIS = 1_000;

    private final Parts parts;
    private final Context context;
    private final Links links;
    private final Link link;
    private final PayloadResumption resumption;
    private final RevocationExchange revocations;
    private final Announcements heard;
    private final Inbound inbound;
    private final Outbound outbound;
    private final ReclaimExchange reclaiming;
    private final NeighbourExchange neighbouring;
    private final Tree.Tally tally = new Tree.Tally();
    private final @Nullable Dismissal dismissal;
    private boolean wanted;
    private @Nullable Stance stanceSent;
    private long heartbeatSentMillis;
    private Holding mapSent;
    private long mapSentMillis;
    private long creditedSalvagings;
    private long positionSent = -1;
    private long positionBeforeMap = -1;

    Session(
            Parts parts,
            Links links,
            Link link,
            PayloadResumption resumption,
            Holding sent,
            Holding received,
            Common common) {
        this.parts = parts;
        this.context = parts.context();
        this.links = links;
        this.link = link;
        this.resumption = resumption;
        revocations = new RevocationExchange(context, link);
        heard = new Announcements(context, link.role(), received);
        inbound = new Inbound(parts.sink(), link, this);
        outbound = new Outbound(parts.source(), link, common);
        outbound.suspend(parts.sink().installation().isMerging());
        reclaiming = new ReclaimExchange(context, links.reclaimer(), this);
        neighbouring =
                new NeighbourExchange(context, link, outbound, parts.source().confirmations());
        dismissal = Dismissal.of(link, received.newest(), heldByPeer(), context);
        mapSent = sent;
        mapSentMillis = context.nowMillis();
        credit(received);
    }

    Link link() {
        return link;
    }

    Announcements heard() {
        return heard;
    }

    Inbound inbound() {
        return inbound;
    }

    Outbound outbound() {
        return outbound;
    }

    ReclaimExchange reclaiming() {
        return reclaiming;
    }

    NeighbourExchange neighbouring() {
        return neighbouring;
    }

    Tree.Tally tally() {
        return tally;
    }

    boolean isDepot() {
        return link.role() == Role.DEPOT;
    }

    boolean isStreaming() {
        return wanted || isWantedByPeer();
    }

    boolean isWanted() {
        return wanted;
    }

    boolean isWantedByPeer() {
        return heard.stance() instanceof Stance stance && stance.wantsStream();
    }

    /** Whether this is a depot's link to a train that gets its writes from a neighbour. */
    boolean isFollower() {
        return context.isDepot() && neighbouring.peerPlace() != null && !isStreaming();
    }

    /** A train answers for all that its depot says, wherever its writes come from. */
    boolean isJudgedAsStreaming() {
        return isStreaming() || isOwnDepot();
    }

    void want(boolean stream) {
        wanted = stream;
    }

    void on(Message message) {
        switch (message) {
            case ToSource _ when dismissal != null -> {}
            case ToSource toSource -> outbound.on(toSource);
            case Ruling ruling -> {
                // It answers a request, which carried a map.
                outbound.noteMapSent();
                inbound.on(ruling);
            }
            case Queued queued
            when queued.mayLookElsewhere() && isDepot() -> {
                inbound.on(queued);
                links.onInvitedElsewhere(this);
            }
            case ToRequester toRequester -> inbound.on(toRequester);
            case ReclaimedMap _, Comparison _
            when link.isNeighbour() -> throw new MalformedException("a neighbour speaks as a depot");
            case TreePlace place -> neighbouring.on(place);
            case HeldByDepots held -> neighbouring.on(held);
            case ReclaimedMap reclaimed -> reclaiming.on(reclaimed);
            case Comparison comparison -> links.onComparison(link, comparison);
            case Holding holding -> {
                heard.on(holding);
                credit(holding);
                links.reconsider();
            }
            case Heartbeat heartbeat -> {
                boolean streams = wanted || heartbeat.stance().wantsStream();
                heard.on(heartbeat, streams || isOwnDepot(), parts.readable());
                links.reconsider();
            }
            case Joined(var membership) -> {
                link.join(membership);
                context.changed();
            }
            case Revoked revoked -> revocations.on(revoked);
            case Arrived arrived -> link.arrivals().on(arrived);
            case PrefixHeld held -> resumption.on(held);
            case Continuation continuation -> resumption.complete(continuation).ifPresent(this::on);
            case Hello _, Common _, Refusal _, WaitWanted _, WaitQuoted _ ->
                throw new MalformedException("a second handshake");
        }
    }

    void updateTargets() {
        if (!isJudgedAsStreaming()) {
            heard.targets().forgetPositions();
        }
        heard.targets().update(parts.logged(), parts.readable(), parts.sink().applier());
    }

    void pump() {
        Confirmations confirmations = parts.source().confirmations();
        if (creditedSalvagings != confirmations.salvagings()) {
            creditedSalvagings = confirmations.salvagings();
            confirmations.confirm(link, heldByPeer());
        }
        revocations.pump();
        inbound.pump(isStreaming());
        outbound.pump();
        if (dismissal != null && dismissal.isDue(parts.logged())) {
            // The map tells the peer that its writes are safe.
            sendMap(true);
            link.refuse(dismissal.reason());
        }
    }

    /** Sends a heartbeat if one is due, or if there is news that cannot wait for that. */
    void beat(Standing.Report report, int root, List<Lack> lacks) {
        link.tellMembership();
        Stance stance = new Stance(report.state(), report.cutOff(), wanted, lacks, report.newFleetRadius(), root);

        long nowMillis = context.nowMillis();
        if (stanceSent == null || isNews(stanceSent, stance) || nowMillis - heartbeatSentMillis >= HEARTBEAT_MILLIS) {
            stanceSent = stance;
            heartbeatSentMillis = nowMillis;
            long logEnd = context.log().extent().end();
            long unsent = parts.source().confirmations().unsentWrites();
            link.send(
                    new Heartbeat(nowMillis, heard.echoMillis(), context.loop().wallMillis(), logEnd, unsent, stance));
            outbound.announce(logEnd);
            positionSent = logEnd;
        }
        if (isFollower() && positionBeforeMap != positionSent) {
            // With no stream, only a map can say what that position stands for.
            sendMap(false);
        }
    }

    /** What the streams have yet to bring, in whichever direction that is more. */
    long backlogWrites() {
        return Math.max(inbound.missingWrites(), outbound.missingWrites());
    }

    long mapSentMillis() {
        return mapSentMillis;
    }

    /** A depot that was last told that it could have a delta would wait for one for ever, and take no snapshot. */
    boolean knowsMap() {
        return mapSent.newest().equals(context.newest()) && mapSent.needsSnapshot() == needsSnapshot();
    }

    /** Whether each end's log covers the other's gap, by the maps that they last exchanged. */
    boolean allowsDeltas() {
        return !mapSent.needsSnapshot() && !heard.holding().needsSnapshot();
    }

    void sendMap(boolean urgent) {
        mapSent = new Holding(context.newest(), links.isRestoring(), urgent, needsSnapshot());
        mapSentMillis = context.nowMillis();
        positionBeforeMap = positionSent;
        link.send(mapSent);
        outbound.noteMapSent();
    }

    /** Returns how many writes the peer was still to be sent. */
    long close() {
        long undelivered = outbound.missingWrites();
        inbound.close();
        outbound.close();
        return undelivered;
    }

    Status.Link describe() {
        Heartbeat heartbeat = heard.heartbeat();
        Queued queued = inbound.queued();
        OptionalLong rate = link.linkBytesPerSecond();
        return new Status.Link(
                link.name(),
                link.role(),
                true,
                link.version(),
                isStreaming(),
                heartbeat == null ? null : heartbeat.stance().state(),
                inbound.verdict() == null ? null : inbound.verdict().kind().toString(),
                inbound.method(),
                inbound.methodReason(),
                missingWrites(),
                inbound.etaSeconds(),
                queued == null ? null : queued.place(),
                queued == null ? null : queued.startsInMillis() / 1000,
                outbound.verdict() == null ? null : outbound.verdict().kind().toString(),
                outbound.method(),
                outbound.missingWrites(),
                outbound.etaSeconds(),
                heartbeat == null ? 0 : heartbeat.unsentWrites(),
                neighbouring.peerPlace() instanceof TreePlace place ? place.parent() : null,
                rate.isPresent() ? rate.getAsLong() : null,
                link.silentMillis(),
                heard.skewMillis(),
                null);
    }

    @Override
    public long announcedEnd() {
        return heard.heartbeat() instanceof Heartbeat heartbeat ? heartbeat.logEnd() : 0;
    }

    @Override
    public Coverage heldByPeer() {
        return outbound.heldBy(heard.holding().newest());
    }

    @Override
    public void sent(Spans spans) {
        outbound.credit(spans);
    }

    @Override
    public void logged(long through, long logEnd) {
        heard.targets().logged(through, logEnd);
    }

    @Override
    public void counted(long freshWrites, long duplicates) {
        outbound.noteLoggedFromPeer(freshWrites);
        tally.count(freshWrites, duplicates, context.nowMillis());
    }

    @Override
    public boolean settlesForSnapshot(long offeredMillis) {
        return links.settlesForSnapshotFrom(this, offeredMillis);
    }

    private long missingWrites() {
        if (isOwnDepot() && !isStreaming()) {
            return heard.missingFromMap();
        }
        boolean bringsFleetsWrites = isDepot() ? isStreaming() : link.isNeighbour() && wanted;
        return inbound.missingWrites()
                + (bringsFleetsWrites ? parts.sink().applier().unappliedWrites() : 0);
    }

    private boolean isOwnDepot() {
        return !context.isDepot() && isDepot() && link.address() != null;
    }

    private boolean needsSnapshot() {
        return context.isBelowCutoff(heldByPeer());
    }

    private void credit(Holding holding) {
        outbound.credit(holding.newest());
        Coverage held = heldByPeer();
        parts.source().confirmations().confirm(link, held);
        links.reclaimer().noteHeld(link.name(), isDepot(), held);
        if (isDepot()) {
            parts.source().confirmations().noteHeldByDepot(held);
        }
    }

    /** A lack's witness changes all the time, and is worth no heartbeat of its own. */
    private static boolean isNews(Stance before, Stance now) {
        return before.state() != now.state()
                || before.wantsStream() != now.wantsStream()
                || before.newFleetRadius() != now.newFleetRadius()
                || !hopsOf(before).equals(hopsOf(now));
    }

    private static List<Integer> hopsOf(Stance stance) {
        return stance.lacks().stream().map(Lack::hops).toList();
    }
}
