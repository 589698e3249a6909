package tideline.sync.link;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.TickRanges;
import tideline.sync.catchup.Inbound;
import tideline.sync.catchup.Outbound;
import tideline.sync.commit.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.model.Role;
import tideline.sync.state.PeerAnnouncements;
import tideline.sync.state.ReplicaStateTracker;
import tideline.sync.topology.DepotTree;
import tideline.sync.topology.LinkManager;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.Arrived;
import tideline.sync.wire.Message.CommonHeads;
import tideline.sync.wire.Message.Comparison;
import tideline.sync.wire.Message.Continuation;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.HeldByDepots;
import tideline.sync.wire.Message.Hello;
import tideline.sync.wire.Message.MapAnnouncement;
import tideline.sync.wire.Message.MembershipUpdate;
import tideline.sync.wire.Message.PeerStatus;
import tideline.sync.wire.Message.PrefixHeld;
import tideline.sync.wire.Message.Queued;
import tideline.sync.wire.Message.ReclaimedMap;
import tideline.sync.wire.Message.Refusal;
import tideline.sync.wire.Message.Revoked;
import tideline.sync.wire.Message.ToRequester;
import tideline.sync.wire.Message.ToSource;
import tideline.sync.wire.Message.TreePlace;
import tideline.sync.wire.Message.VerdictReply;
import tideline.sync.wire.Message.WaitQuoted;
import tideline.sync.wire.Message.WaitWanted;
import tideline.sync.wire.UpstreamLag;

/** A link that is up: a stream each way if either end wants them, and the heartbeats and maps that go beside them. */
public final class Session implements Inbound.Link {
    public static final long HEARTBEAT_MILLIS = 1_000;

    private final Parts parts;
    private final Environment env;
    private final LinkManager links;
    private final Link link;
    private final PayloadResumption resumption;
    private final RevocationExchange revocations;
    private final PeerAnnouncements heard;
    private final Inbound inbound;
    private final Outbound outbound;
    private final ReclaimExchange reclaiming;
    private final NeighbourExchange neighbouring;
    private final DepotTree.Tally tally = new DepotTree.Tally();
    private final @Nullable OutdatedPeer outdatedPeer;
    private boolean wanted;
    private @Nullable PeerStatus stanceSent;
    private long heartbeatSentMillis;
    private MapAnnouncement mapSent;
    private long mapSentMillis;
    private long creditedSalvagings;
    private long positionSent = -1;
    private long positionBeforeMap = -1;

    Session(
            Parts parts,
            LinkManager links,
            Link link,
            PayloadResumption resumption,
            MapAnnouncement sent,
            MapAnnouncement received,
            CommonHeads common) {
        this.parts = parts;
        this.env = parts.env();
        this.links = links;
        this.link = link;
        this.resumption = resumption;
        revocations = new RevocationExchange(env, link);
        heard = new PeerAnnouncements(env, link.role(), received);
        inbound = new Inbound(parts.sink(), link, this);
        outbound = new Outbound(parts.source(), link, common);
        outbound.suspend(parts.sink().installation().isMerging());
        reclaiming = new ReclaimExchange(env, links.reclaimer(), this);
        neighbouring = new NeighbourExchange(env, link, outbound, parts.source().confirmations());
        outdatedPeer = OutdatedPeer.of(link, received.newest(), heldByPeer(), env);
        mapSent = sent;
        mapSentMillis = env.nowMillis();
        notePeerHolds(received);
    }

    public Link link() {
        return link;
    }

    public PeerAnnouncements heard() {
        return heard;
    }

    public Inbound inbound() {
        return inbound;
    }

    public Outbound outbound() {
        return outbound;
    }

    public ReclaimExchange reclaiming() {
        return reclaiming;
    }

    public NeighbourExchange neighbouring() {
        return neighbouring;
    }

    public DepotTree.Tally tally() {
        return tally;
    }

    public boolean isDepot() {
        return link.role() == Role.DEPOT;
    }

    public boolean isStreaming() {
        return wanted || isWantedByPeer();
    }

    public boolean isWanted() {
        return wanted;
    }

    public boolean isWantedByPeer() {
        return heard.status() instanceof PeerStatus status && status.wantsStream();
    }

    /** Whether this is a depot's link to a train that gets its writes from a neighbour. */
    public boolean isFollower() {
        return env.isDepot() && neighbouring.peerPlace() != null && !isStreaming();
    }

    /** A train answers for all that its depot says, wherever its writes come from. */
    public boolean isJudgedAsStreaming() {
        return isStreaming() || isOwnDepot();
    }

    public void want(boolean stream) {
        wanted = stream;
    }

    void on(Message message) {
        switch (message) {
            case ToSource _ when outdatedPeer != null -> {}
            case ToSource toSource -> outbound.on(toSource);
            case VerdictReply reply -> {
                // It answers a request, which carried a map.
                outbound.noteMapSent();
                inbound.on(reply);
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
            case MapAnnouncement announcement -> {
                heard.on(announcement);
                notePeerHolds(announcement);
                links.reconsider();
            }
            case Heartbeat heartbeat -> {
                boolean streams = wanted || heartbeat.status().wantsStream();
                heard.on(heartbeat, streams || isOwnDepot(), parts.readable());
                links.reconsider();
            }
            case MembershipUpdate(var membership) -> {
                link.join(membership);
                env.changed();
            }
            case Revoked revoked -> revocations.on(revoked);
            case Arrived arrived -> link.arrivals().on(arrived);
            case PrefixHeld held -> resumption.on(held);
            case Continuation continuation -> resumption.complete(continuation).ifPresent(this::on);
            case Hello _, CommonHeads _, Refusal _, WaitWanted _, WaitQuoted _ ->
                throw new MalformedException("a second handshake");
        }
    }

    public void updateTargets() {
        if (!isJudgedAsStreaming()) {
            heard.deadlines().forgetPositions();
        }
        heard.deadlines().update(parts.logged(), parts.readable(), parts.sink().applier());
    }

    public void pump() {
        Confirmations confirmations = parts.source().confirmations();
        if (creditedSalvagings != confirmations.salvagings()) {
            creditedSalvagings = confirmations.salvagings();
            confirmations.confirm(link, heldByPeer());
        }
        revocations.pump();
        inbound.pump(isStreaming());
        outbound.pump();
        if (outdatedPeer != null && outdatedPeer.isDue(parts.logged())) {
            // The map tells the peer that its writes are safe.
            sendMap(true);
            link.refuse(outdatedPeer.reason());
        }
    }

    /** Sends a heartbeat if one is due, or if there is news that cannot wait for that. */
    public void sendHeartbeatIfDue(ReplicaStateTracker.Report report, int root, List<UpstreamLag> lacks) {
        link.tellMembership();
        PeerStatus status =
                new PeerStatus(report.state(), report.cutOff(), wanted, lacks, report.newFleetRadius(), root);

        long nowMillis = env.nowMillis();
        if (stanceSent == null || isNews(stanceSent, status) || nowMillis - heartbeatSentMillis >= HEARTBEAT_MILLIS) {
            stanceSent = status;
            heartbeatSentMillis = nowMillis;
            long logEnd = env.log().extent().end();
            long unsent = parts.source().confirmations().unsentWrites();
            link.send(new Heartbeat(nowMillis, heard.echoMillis(), env.loop().wallMillis(), logEnd, unsent, status));
            outbound.announce(logEnd);
            positionSent = logEnd;
        }
        if (isFollower() && positionBeforeMap != positionSent) {
            // With no stream, only a map can say what that position stands for.
            sendMap(false);
        }
    }

    /** What the streams have yet to bring, in whichever direction that is more. */
    public long backlogWrites() {
        return Math.max(inbound.missingWrites(), outbound.missingWrites());
    }

    public long mapSentMillis() {
        return mapSentMillis;
    }

    /** A depot that was last told that it could have a delta would wait for one for ever, and take no snapshot. */
    public boolean knowsMap() {
        return mapSent.newest().equals(env.newest()) && mapSent.needsSnapshot() == needsSnapshot();
    }

    /** Whether each end's log covers the other's gap, by the maps that they last exchanged. */
    public boolean allowsDeltas() {
        return !mapSent.needsSnapshot() && !heard.announcement().needsSnapshot();
    }

    public void sendMap(boolean urgent) {
        mapSent = new MapAnnouncement(env.newest(), links.isRestoring(), urgent, needsSnapshot());
        mapSentMillis = env.nowMillis();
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

    public ReplicaStatus.Link describe() {
        Heartbeat heartbeat = heard.heartbeat();
        Queued queued = inbound.queued();
        OptionalLong rate = link.linkBytesPerSecond();
        return new ReplicaStatus.Link(
                link.name(),
                link.role(),
                true,
                link.version(),
                isStreaming(),
                heartbeat == null ? null : heartbeat.status().state(),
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
    public CausalContext heldByPeer() {
        return outbound.heldBy(heard.announcement().newest());
    }

    @Override
    public void sent(TickRanges ranges) {
        outbound.notePeerHolds(ranges);
    }

    @Override
    public void logged(long through, long logEnd) {
        heard.deadlines().logged(through, logEnd);
    }

    @Override
    public void counted(long freshWrites, long duplicates) {
        outbound.noteLoggedFromPeer(freshWrites);
        tally.count(freshWrites, duplicates, env.nowMillis());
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
        return !env.isDepot() && isDepot() && link.address() != null;
    }

    private boolean needsSnapshot() {
        return env.isBelowCutoff(heldByPeer());
    }

    private void notePeerHolds(MapAnnouncement announcement) {
        outbound.notePeerHolds(announcement.newest());
        CausalContext held = heldByPeer();
        parts.source().confirmations().confirm(link, held);
        links.reclaimer().noteHeld(link.name(), isDepot(), held);
        if (isDepot()) {
            parts.source().confirmations().noteHeldByDepot(held);
        }
    }

    /** A lack's witness changes all the time, and is worth no heartbeat of its own. */
    private static boolean isNews(PeerStatus before, PeerStatus now) {
        return before.state() != now.state()
                || before.wantsStream() != now.wantsStream()
                || before.newFleetRadius() != now.newFleetRadius()
                || !hopsOf(before).equals(hopsOf(now));
    }

    private static List<Integer> hopsOf(PeerStatus status) {
        return status.lags().stream().map(UpstreamLag::hops).toList();
    }
}
