package tideline.sync.link;

import tideline.clock.ClockMap;
import tideline.sync.local.Context;
import tideline.sync.reclaim.Reclaimer;
import tideline.sync.wire.Message.ReclaimedMap;

/**
 * What one link tells the {@link Reclaimer}, and its peer's. A depot sends a train its reclaimed map, which the train
 * must not pass, and the train answers with its newest map, which a streaming link otherwise never carries.
 */
final class ReclaimExchange {
    /** A map takes tens of kilobytes, which a link that comes and goes has better uses for. */
    private static final long SETTLED_MILLIS = 5_000;

    private final Context context;
    private final Reclaimer reclaimer;
    private final Session session;
    private ClockMap sent = ClockMap.EMPTY;
    private long askMillis = Long.MIN_VALUE;

    ReclaimExchange(Context context, Reclaimer reclaimer, Session session) {
        this.context = context;
        this.reclaimer = reclaimer;
        this.session = session;
    }

    void tick() {
        Link link = session.link();
        if (!context.isDepot() || link.ageMillis() < SETTLED_MILLIS) {
            return;
        }
        boolean asks = reclaimer.hasPending() && context.nowMillis() >= askMillis;
        if (asks) {
            askMillis = context.nowMillis() + reclaimer.intervalMillis();
            // The last map that it sent may cover a checkpoint that was taken since.
            reclaimer.noteHeld(link.name(), session.isDepot(), session.heldByPeer());
        }
        ClockMap reclaimed = context.store().reclaimed();
        if (!session.isDepot() && link.canTake(ReclaimedMap.class) && (asks || !reclaimed.equals(sent))) {
            sent = reclaimed;
            link.send(new ReclaimedMap(reclaimed));
        }
    }

    void on(ReclaimedMap message) {
        reclaimer.noteReclaimedByDepot(message.map());
        if (!session.knowsMap()) {
            session.sendMap(false);
        }
    }
}
