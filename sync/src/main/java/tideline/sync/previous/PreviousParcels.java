package tideline.sync.previous;

import tideline.log.LogExtent;
import tideline.sync.commit.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.link.LinkFeature;
import tideline.sync.link.Session;
import tideline.sync.wire.Message;

/**
 * Stands in for the exchange of parcels with a peer that has no outbox. Only the streams carry writes. A depot keeps all
 * that such a train sends until it is settled. Such a depot never says what is settled, so a train takes a write to be
 * settled once the depot holds it and the train's own log has let it go.
 */
final class PreviousParcels implements LinkFeature {
    private static final long INTERVAL_MILLIS = 1_000;

    private final Environment env;
    private final Session session;
    private final Confirmations confirmations;
    private long reviewMillis = Long.MIN_VALUE;

    PreviousParcels(Environment env, Session session, Confirmations confirmations) {
        this.env = env;
        this.session = session;
        this.confirmations = confirmations;
        session.outbound().peerCustody().noteNoOutbox();
        if (env.isDepot() && !session.isDepot()) {
            session.inbound().assumeUnsettled();
        }
    }

    @Override
    public boolean on(Message.Tagged message) {
        return false;
    }

    @Override
    public void pump() {
        if (env.isDepot() || !session.isDepot() || env.nowMillis() < reviewMillis) {
            return;
        }
        reviewMillis = env.nowMillis() + INTERVAL_MILLIS;
        LogExtent log = env.log().extent();
        boolean holdsAll = session.outbound().isConfirmedThrough(log.start());
        confirmations.settle(
                env.causalContext(holdsAll ? log.oldest() : log.oldest().meet(session.heldByPeer())));
    }
}
