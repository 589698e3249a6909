package tideline.sync.parcel;

import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.TickSet;
import tideline.sync.custody.Confirmations;
import tideline.sync.custody.ParcelSeal;
import tideline.sync.custody.ParkedParcels;
import tideline.sync.custody.PeerCustody;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.custody.UnverifiedClaims;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.link.Session;
import tideline.sync.parcel.ParcelPacker.Packed;
import tideline.sync.wire.ParcelMessage.Offer;
import tideline.sync.wire.ParcelMessage.ParcelAck;
import tideline.sync.wire.Peer;

/**
 * Offers one peer the unsettled writes that this replica keeps, and sends the parcels that it lacks and wants. The
 * acks also say which are settled, so an offer is repeated for as long as any are not.
 *
 * <p>Under TLS, the parcels of a train's first offer go ahead of its stream. The peer could not log the stream without them,
 * and the stream would otherwise take the whole of each short stay.
 *
 * <pre>
 * Ready   -> Offered   an offer is due, and there is no parcel to send
 * Ready   -> Packing   the peer lacks parcels that it wants
 * Packing -> Offered   they have been read from the outbox
 * Offered -> Ready     the ack has come</pre>
 */
final class ParcelSender {
    private static final long INTERVAL_MILLIS = 1_000;

    /** An offer takes a dozen bytes for each clock, and a cut-off depot's trains keep the writes of hundreds. */
    private static final long MILLIS_FOR_A_SPAN = 10;

    private static final long LONGEST_INTERVAL_MILLIS = 10_000;

    /** Offers grow while their acks take less than this beyond the round trip, so that no heartbeat waits long behind one. */
    private static final long PROMPT_MILLIS = 500;

    private static final int LEAST_SHARE_OF_A_READ = 64;

    private sealed interface Phase {}

    private record Ready() implements Phase {}

    private record Packing() implements Phase {}

    /** @param base for the next parcel's needs, if the peer takes this offer's */
    private record Offered(TickSet writes, boolean hasParcels, ClockMap base, long atMillis) implements Phase {}

    private record Closed() implements Phase {}

    private final Environment env;
    private final Session session;
    private final Peer peer;
    private final Confirmations confirmations;
    private final ParkedParcels parked;
    private final UnverifiedClaims claims;
    private final UnsettledWrites unsettled;
    private final PeerCustody custody;
    private final ParcelRoute route;
    private final FreedParcelResends resends;
    private final long leastBytes;
    private Phase phase = new Ready();

    /** What the peer last heard of. Only an ack for those shows what it lacks, so no parcel goes with the first offer. */
    private TickSet offered = new TickSet();

    private boolean hasAck;
    private boolean wantsAll;
    private long offerBytes;

    /** The least time that an ack has taken. The first offer has no parcels, and so measures the link alone. */
    private long roundTripMillis = Long.MAX_VALUE;

    private ClockMap base = ClockMap.EMPTY;

    /** How far it has read the outbox. It starts again from the front if it reaches the end with writes still wanted. */
    private long position;

    /** A write that overtook an earlier one of its clock would stay parked at the peer, if this disk were then lost. */
    private long resumeAt;

    private boolean hasSoughtOnlyParked;

    /** The writes of the last parcels. */
    private TickSet lastSent = new TickSet();

    /** What the peer has left out in this pass for want of a signature, and what is useless without that. */
    private TickSet passedOver = new TickSet();

    /** What is left of the first offer, until the peer refuses some of it or wants no more. */
    private TickSet aheadOfStream = new TickSet();

    private long seenRevision = -1;
    private long offerMillis = Long.MIN_VALUE;
    private long restUntilMillis = Long.MIN_VALUE;
    private long reviewMillis = Long.MIN_VALUE;

    /** Each of a scoped train's parcels has a map of the whole fleet, so once it has sent its backlog it lets writes gather. */
    private long pacedUntilMillis = Long.MIN_VALUE;

    ParcelSender(
            Environment env,
            Session session,
            Confirmations confirmations,
            UnsettledWrites unsettled,
            ParkedParcels parked,
            UnverifiedClaims claims,
            ParcelRoute route) {
        this.env = env;
        this.session = session;
        this.confirmations = confirmations;
        this.unsettled = unsettled;
        this.parked = parked;
        this.claims = claims;
        peer = session.link();
        custody = session.outbound().peerCustody();
        this.route = route;
        resends = new FreedParcelResends(env, session, unsettled.versions());
        leastBytes = Math.ceilDiv(env.tuning().readBytes(), LEAST_SHARE_OF_A_READ);
        offerBytes = leastBytes;
    }

    void pump() {
        if (env.isDepot()
                && session.isDepot()
                && unsettled.isSettlingLate()
                && env.nowMillis() >= reviewMillis
                && !session.state().isFar()) {
            // A train may bring writes that the peer announced long ago. This needs no offer to get through.
            reviewMillis = env.nowMillis() + INTERVAL_MILLIS;
            confirmations.noteLoggedByPeerDepot(session.heldByPeer());
        }
        if (!(phase instanceof Ready) || (offered.isEmpty() && !route.isOpen()) || claims.mayHoldOnlyTags(peer)) {
            return;
        }
        boolean isDue = env.nowMillis() >= offerMillis;
        long revision = unsettled.revision() + parked.revision();
        boolean isEager = (sendsAll() || !parked.isEmpty()) && env.nowMillis() >= pacedUntilMillis;
        if (!isDue && !(isEager && revision != seenRevision)) {
            return;
        }
        seenRevision = revision;
        TickSet writes = route.writesToOffer();
        TickSet wanted = wantedAmong(writes);
        if (!wanted.isEmpty() && hasAck && env.nowMillis() >= restUntilMillis) {
            pack(wanted);
        } else if (isDue || !wanted.minus(offered).isEmpty()) {
            offer(writes, List.of(), base);
        }
    }

    /** The peer must hear of the parcels before it is offered a snapshot, since they may be all that it lacks. */
    void offerNow() {
        if (phase instanceof Ready) {
            offer(route.writesToOffer(), List.of(), base);
        }
    }

    void on(ParcelAck ack) {
        if (!(phase instanceof Offered last)) {
            throw new MalformedException("a receipt for no offer");
        }
        phase = new Ready();
        hasAck = true;
        wantsAll = ack.wantsAll();
        seenRevision = -1;
        if (ack.isDeclined()) {
            restUntilMillis = env.nowMillis() + INTERVAL_MILLIS;
            position = 0;
        } else {
            base = last.base();
        }
        long tookMillis = env.nowMillis() - last.atMillis();
        roundTripMillis = Math.min(roundTripMillis, tookMillis);
        if (last.hasParcels()) {
            offerBytes = tookMillis - roundTripMillis < PROMPT_MILLIS ? 2 * offerBytes : offerBytes / 2;
        }
        offerBytes = Math.clamp(offerBytes, leastBytes, Math.max(leastBytes, ack.creditBytes()));
        TickSet kept = ack.kept().within(last.writes());
        custody.noteKept(kept);
        custody.waiveParcels(session.isDepot() && ack.waivesParcels());
        custody.noteLacking(last.writes().minus(kept));
        if (last.hasParcels() && !ack.isDeclined()) {
            passOver(lastSent.minus(kept));
        }
        boolean isGoingWell = wantsAll && !ack.isDeclined() && passedOver.isEmpty();
        sendAheadOfStream(isGoingWell ? sendableAmong(aheadOfStream.within(last.writes())) : new TickSet());
        if (!passedOver.isEmpty()
                && (position >= env.outbox().end() || wantedAmong(last.writes()).isEmpty())) {
            passedOver = new TickSet();
            position = 0;
            restUntilMillis = env.nowMillis() + INTERVAL_MILLIS;
        }
        confirmations.noteKept(peer, custody.kept());
        route.noteSettled(ack);
        env.changed();
    }

    void close() {
        phase = new Closed();
        confirmations.forgetKept(peer);
    }

    private void sendAheadOfStream(TickSet writes) {
        aheadOfStream = writes;
        custody.pauseStream(!writes.isEmpty());
    }

    private TickSet wantedAmong(TickSet writes) {
        if (session.outbound().withholdsFork()) {
            return new TickSet();
        }
        TickSet wanted = sendableAmong(sendsAll() ? writes : writes.minus(env.logged()));
        if (sendsAll()) {
            wanted.add(resends.dueAmong(writes));
        }
        return wanted.minus(passedOver);
    }

    /** A neighbour asks again for writes whose signature has lapsed, and only their writer can give it a better one. */
    private TickSet sendableAmong(TickSet writes) {
        TickSet lacking = custody.lackingAmong(writes);
        if (lacking.isEmpty() || !peer.isNeighbour()) {
            return lacking;
        }
        TickSet lapsed = unsettled.versions().lapsedAmong(lacking);
        return lacking.minus(lapsed.minus(CausalContext.ofTicks(confirmations.ownPartOf(lapsed.lastTags()))));
    }

    /** A depot could apply no later tick of these clocks, and sending those would only hold up this replica's own writes. */
    private void passOver(TickSet refused) {
        ClockMap own = confirmations.ownPartOf(refused.lastTags());
        for (TickSet.Span span : refused.spans()) {
            boolean endsClock = session.isDepot() && own.headTick(span.clock()) == 0;
            passedOver.add(span.clock(), span.firstTick(), endsClock ? ByteReader.MAX_TICK : span.lastTick());
        }
    }

    private boolean sendsAll() {
        return wantsAll || session.outbound().offersSnapshot();
    }

    private void pack(TickSet wanted) {
        phase = new Packing();
        CausalContext logged = env.logged().copy();
        long first = Math.max(env.outbox().firstPositionOf(wanted), sendsAll() ? 0 : parked.firstPosition());
        boolean startsAgain = position >= env.outbox().end() || (hasSoughtOnlyParked && sendsAll());
        hasSoughtOnlyParked = !sendsAll();
        long from = startsAgain ? first : Math.max(Math.min(position, resumeAt), first);
        boolean isSigned = peer.isNeighbour();
        var packer = new ParcelPacker(
                wanted,
                base,
                offerBytes,
                block -> !confirmations.ownPartOf(List.of(block)).isEmpty(),
                parcel -> isSigned ? ParcelSeal.sign(parcel, env) : parcel);
        env.loop()
                .offload(
                        Lane.LIVE,
                        () -> packer.pack(
                                env.outbox(), from, env.tuning().readBytes(), unsettled.versions()::isSuperseded),
                        packed -> onPacked(packed, logged, from == first));
    }

    private void onPacked(Packed packed, CausalContext logged, boolean readFromFront) {
        if (phase instanceof Closed) {
            return;
        }
        phase = new Ready();
        position = packed.next();
        resumeAt = packed.resumeAt();
        if (!packed.parcels().isEmpty() && !session.outbound().withholdsFork()) {
            // A parked parcel of an earlier run may follow writes of which the peer holds only the tags.
            ClockMap own = confirmations.ownPartOf(packed.writes().lastTags());
            confirmations.noteSent(
                    peer,
                    own.where(last -> logged.covers(last) || env.runningClock().isOfThisBoot(last.clock())));
            env.counters().writesSent += packed.writes().writeCount();
            TickSet writes = route.writesToOffer();
            writes.add(packed.writes());
            peer.willSendWrites(env.log().extent().end());
            offer(writes, packed.parcels(), packed.base());
            lastSent = packed.writes();
            pacedUntilMillis = env.isScoped() && packed.isLast() ? env.nowMillis() + INTERVAL_MILLIS : pacedUntilMillis;
            resends.noteSent(lastSent);
            return;
        }
        if (position >= env.outbox().end()) {
            sendAheadOfStream(new TickSet());
        }
        if (readFromFront && position >= env.outbox().end()) {
            // They were settled and released meanwhile, or both their copies are damaged.
            restUntilMillis = env.nowMillis() + INTERVAL_MILLIS;
        }
        seenRevision = -1;
        if (env.nowMillis() >= offerMillis) {
            // However long the search takes, the acks must go on saying what is settled and what is still wanted.
            offer(route.writesToOffer(), List.of(), base);
        }
        pump();
    }

    private void offer(TickSet writes, List<byte[]> parcels, ClockMap nextBase) {
        long intervalMillis =
                INTERVAL_MILLIS + MILLIS_FOR_A_SPAN * writes.spans().size();
        offerMillis = env.nowMillis() + Math.min(intervalMillis, LONGEST_INTERVAL_MILLIS);
        if (!writes.isEmpty() || !offered.isEmpty()) {
            if (!hasAck && !env.isDepot() && env.signatures() != null) {
                sendAheadOfStream(writes);
            }
            offered = writes;
            phase = new Offered(writes, !parcels.isEmpty(), nextBase, env.nowMillis());
            peer.send(new Offer(writes, writes.minus(env.logged()), parcels));
        }
    }
}
