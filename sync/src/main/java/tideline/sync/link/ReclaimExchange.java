package tideline.sync.link;

import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.retention.Reclaimer;
import tideline.sync.wire.Message.ReclaimedMap;

/**
 * What one link tells the {@link Reclaimer}, and its peer's. A depot sends a train its reclaimed map, which the train
 * must not pass, and the train answers with its newest map, which a streaming link otherwise never carries.
 */
public final class ReclaimExchange {
    /** A map takes tens of kilobytes, which a link that comes and goes has better uses for. */
    private static final long SETTLED_MILLIS = 5_000;

    private final Environment env;
    private final Reclaimer reclaimer;
    private final Session session;
    private ClockMap sent = ClockMap.EMPTY;
    private long askMillis = Long.MIN_VALUE;

    ReclaimExchange(Environment env, Reclaimer reclaimer, Session session) {
        this.env = env;
        this.reclaimer = reclaimer;
        this.session = session;
    }

    public void tick() {
        Link link = session.link();
        if (!env.isDepot() || link.ageMillis() < SETTLED_MILLIS) {
            return;
        }
        boolean asks = reclaimer.hasPending() && env.nowMillis() >= askMillis;
        if (asks) {
            askMillis = env.nowMillis() + reclaimer.intervalMillis();
            // The last map that it sent may cover a checkpoint that was taken since.
            reclaimer.noteHeld(link.name(), session.isDepot(), session.heldByPeer());
        }
        ClockMap reclaimed = env.store().reclaimed();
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
