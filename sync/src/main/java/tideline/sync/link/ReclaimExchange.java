package tideline.sync.link;

import java.util.function.Supplier;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.model.Role;
import tideline.sync.retention.Reclaimer;
import tideline.sync.wire.Message.ReclaimedMap;

/**
 * What one link tells the {@link Reclaimer}, and its peer's. A depot sends a train its reclaimed map, which the train
 * must not pass, and the train answers with its newest map, which a streaming link otherwise never carries.
 */
final class ReclaimExchange {
    /** A map takes tens of kilobytes, which a link that comes and goes has better uses for. */
    private static final long SETTLED_MILLIS = 5_000;

    private final Environment env;
    private final Reclaimer reclaimer;
    private final Link link;
    private ClockMap sent = ClockMap.EMPTY;
    private long askMillis = Long.MIN_VALUE;

    ReclaimExchange(Environment env, Reclaimer reclaimer, Link link) {
        this.env = env;
        this.reclaimer = reclaimer;
        this.link = link;
    }

    public void tick(Supplier<CausalContext> heldByPeer) {

        if (!env.isDepot() || link.ageMillis() < SETTLED_MILLIS) {
            return;
        }
        boolean asks = reclaimer.hasPending() && env.nowMillis() >= askMillis;
        if (asks) {
            askMillis = env.nowMillis() + reclaimer.intervalMillis();
            // The last map that it sent may cover a checkpoint that was taken since.
            noteHeld(heldByPeer.get());
        }
        ClockMap reclaimed = env.store().reclaimed();
        if (link.role() == Role.TRAIN && link.canTake(ReclaimedMap.class) && (asks || !reclaimed.equals(sent))) {
            sent = reclaimed;
            link.send(new ReclaimedMap(reclaimed));
        }
    }

    void on(ReclaimedMap message) {
        reclaimer.noteReclaimedByDepot(message.map());
    }

    void noteHeld(CausalContext held) {
        reclaimer.noteHeld(link.name(), link.role() == Role.DEPOT, held);
    }
}
