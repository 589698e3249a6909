package tideline.sync.parcel;

import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.TickSet;
import tideline.sync.custody.Confirmations;
import tideline.sync.custody.ParkedParcels;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.trust.SignatureExchange;
import tideline.sync.wire.ParcelMessage.ParcelAck;

/**
 * Which unsettled writes are offered on one link, and which the peer wants. Parcels follow the streams, so that each
 * crosses a link about once. A depot offers only what is overdue, or its own and parked, so a healthy depot offers nothing.
 *
 * <table>
 *   <caption>What is offered</caption>
 *   <tr><th>from<th>to<th>what
 *   <tr><td>a train<td>a peer that it streams with<td>all
 *   <tr><td>a train<td>its depot on standby, or a neighbour that is too far apart for a delta<td>the overdue
 *   <tr><td>a depot<td>a depot that it streams with<td>its own that are parked, and the overdue, but none that it is about to
 *       admit or that a linked depot gave it
 *   <tr><td>a depot<td>a train that it offers a snapshot<td>the overdue that it has logged
 * </table>
 */
record ParcelRoute(
        Environment env,
        Session session,
        Confirmations confirmations,
        UnsettledWrites unsettledWrites,
        ParkedParcels parkedParcels,
        Admission admission,
        GivenByDepots given) {
    /** False if there is certainly nothing to offer. It is asked very often. */
    boolean isOpen() {
        boolean hasRoute = env.isDepot()
                ? session.isDepot() ? session.isStreaming() : session.outbound().offersSnapshot()
                : session.isStreaming() || session.isDepot() || !session.allowsDeltas();
        return hasRoute && !(unsettledWrites.isEmpty() && unprovenToAskAbout().isEmpty());
    }

    TickSet writesToOffer() {
        if (!isOpen()) {
            return new TickSet();
        } else if (!env.isDepot()) {
            TickSet writes = session.isStreaming() ? unsettledWrites.all() : unsettledWrites.overdue();
            unprovenToAskAbout()
                    .headsIn(env.logged())
                    .headsIn(session.heldByPeer())
                    .heads()
                    .forEach(head -> writes.add(head.clock(), head.tick(), head.tick()));
            return writes;
        } else if (!session.isDepot()) {
            return unsettledWrites.overdue().within(env.logged());
        }
        TickSet writes = unsettledWrites.overdue().minus(admission.queued()).minus(given.all());
        TickSet parked = parkedParcels.writes().within(unsettledWrites.all());
        writes.add(parked.within(CausalContext.ofTicks(confirmations.ownPartOf(parked.lastTags()))));
        return writes;
    }

    /** The peer's parcels of these writes have been saved here. */
    void noteParked(TickSet writes) {
        if (session.kind().settlesWrites()) {
            given.add(session.link(), writes);
        }
    }

    /** A train has no parcels of these. It names those that the peer holds, since only an ack says what is settled. */
    private ClockMap unprovenToAskAbout() {
        return !env.isDepot() && takesPeersWord() ? unsettledWrites.unproven() : ClockMap.EMPTY;
    }

    private boolean takesPeersWord() {
        return session.isDepot() || (!env.isDepot() && env.settings().peers().isEmpty());
    }

    /** Whether this end wants the logged writes of an offer as parcels too, since no stream will bring them soon. */
    boolean wantsAll(TickSet offered) {
        if (!session.isStreaming()) {
            return session.link().isNeighbour();
        }
        if (session.inbound().isHeldUp()
                || session.feature(SignatureExchange.class).needsParcels(offered)) {
            return true;
        }
        // A depot that is being refilled from a train's log would get that train's newest writes last.
        long aheadOfThem =
                session.inbound().missingWrites() - offered.minus(env.logged()).writeCount();
        return session.kind().servesTrain() && aheadOfThem > env.tuning().liveWrites();
    }

    /** A depot takes only another depot's word. */
    void noteSettled(ParcelAck ack) {
        if (takesPeersWord()) {
            confirmations.settle(env.causalContext(ack.settled()));
        } else if (!env.isDepot()) {
            // A depot may hold other writes under this train's tags, which only their own link can show.
            ClockMap own = confirmations.ownPartOf(ack.settled());
            ClockMap others = ack.settled().notPlainlyIn(own);
            confirmations.settle(
                    env.causalContext(others.union(own.meet(env.causalContext(confirmations.confirmed())))));
        }
        if (session.kind().settlesWrites()) {
            confirmations.noteLoggedByPeerDepot(env.causalContext(ack.logged()));
        }
    }
}
