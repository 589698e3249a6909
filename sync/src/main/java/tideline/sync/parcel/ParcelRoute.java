package tideline.sync.parcel;

import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.TickSet;
import tideline.sync.commit.Confirmations;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.trust.SignatureExchange;
import tideline.sync.wire.ParcelMessage.Receipt;

/**
 * Which unsettled writes are offered on one link, and which the peer wants. Parcels follow the streams, so that each
 * crosses a link about once. A healthy depot offers nothing.
 *
 * <table>
 *   <caption>What is offered</caption>
 *   <tr><th>from<th>to<th>what
 *   <tr><td>a train<td>a peer that it streams with<td>all
 *   <tr><td>a train<td>its depot on standby, or a neighbour that is too far apart for a delta<td>the overdue
 *   <tr><td>a depot<td>a depot that it streams with<td>the overdue, but no parked ones that it is about to admit or that a linked depot gave it, and its own that are parked
 *   <tr><td>a depot<td>a train that is scoped, or that it offers a snapshot<td>the overdue that it has logged
 * </table>
 */
record ParcelRoute(Environment env, Session session, Confirmations confirmations, Admission admission) {
    /** False if there is certainly nothing to offer. It is asked very often. */
    boolean isOpen() {
        boolean hasRoute = env.isDepot()
                ? session.isDepot()
                        ? session.isStreaming()
                        : (session.outbound().offersSnapshot() || session.link().isScoped())
                                && session.link().grant().isAll()
                : session.isStreaming() || session.isDepot() || !session.allowsDeltas();
        return hasRoute && !confirmations.unsettled().isEmpty();
    }

    TickSet writesToOffer() {
        UnsettledWrites unsettled = confirmations.unsettled();
        if (!isOpen()) {
            return new TickSet();
        } else if (!env.isDepot()) {
            return session.isStreaming() ? unsettled.all() : unsettled.overdue();
        } else if (!session.isDepot()) {
            return unsettled.overdueInLog();
        }
        TickSet parked = confirmations.parked().writes().within(unsettled.all());
        TickSet writes = unsettled.overdueInLog();
        // Two depots keep a parcel safe. If each passed it on, every depot would have to admit the whole fleet's, and
        // none could.
        writes.add(confirmations
                .parked()
                .withoutGivenByDepots(unsettled.overdue().within(parked).minus(admission.queued())));
        writes.add(parked.within(CausalContext.ofTicks(
                parked.lastTags().where(last -> env.runningClock().isOfThisRun(last.clock())))));
        return writes;
    }

    /** Whether this end wants the logged writes of an offer as parcels too, since no stream will bring them soon. */
    boolean wantsAll(TickSet offered) {
        if (session.link().isScoped()) {
            return true;
        }
        if (!session.isStreaming()) {
            return session.link().isNeighbour();
        }
        if (session.inbound().isHeldUp()
                || session.feature(SignatureExchange.class).needsParcels()) {
            return true;
        }
        // A depot that is being refilled from a train's log would get that train's newest writes last.
        long aheadOfThem =
                session.inbound().missingWrites() - offered.minus(env.logged()).writeCount();
        return env.isDepot() && !session.isDepot() && aheadOfThem > env.tuning().liveWrites();
    }

    /** A depot takes only another depot's word. */
    void noteSettled(Receipt receipt) {
        session.noteLoggedByPeer(receipt.settled());
        if (session.isDepot() || (!env.isDepot() && env.settings().peers().isEmpty())) {
            confirmations.settle(env.causalContext(receipt.settled()));
        } else if (!env.isDepot()) {
            // A depot may hold other writes under this train's tags, which only their own link can show.
            ClockMap own = confirmations.ownPartOf(receipt.settled());
            ClockMap others = receipt.settled().notPlainlyIn(own);
            confirmations.settle(
                    env.causalContext(others.union(own.meet(env.causalContext(confirmations.confirmed())))));
        }
        if (env.isDepot() && session.isDepot()) {
            confirmations.noteLoggedByPeerDepot(env.causalContext(receipt.logged()));
        }
    }
}
