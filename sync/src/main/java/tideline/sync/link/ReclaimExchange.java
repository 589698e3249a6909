package tideline.sync.link;

import java.util.List;
import tideline.clock.ClockMap;
import tideline.sync.custody.Copies;
import tideline.sync.host.Environment;
import tideline.sync.model.Role;
import tideline.sync.retention.Reclaimer;
import tideline.sync.snapshot.staging.StagedTransfer;
import tideline.sync.wire.Message.HoldReclaiming;
import tideline.sync.wire.Message.ReclaimedMap;

/**
 * What one link tells the {@link Reclaimer}, and its peer's. A depot sends a train its reclaimed map, which the train
 * must not pass, and the train answers with its newest map, which a streaming link otherwise never carries. A long
 * transfer asks depots to keep the tombstones that it will need.
 */
public final class ReclaimExchange implements LinkFeature {
    /** A map takes tens of kilobytes, which a link that comes and goes has better uses for. */
    private static final long SETTLED_MILLIS = 5_000;

    /** Of a period, by how often the transfer has had to begin again since it stood still for too long. */
    private static final List<Long> HOLD_THOUSANDTHS = List.of(1_000L, 3_000L, 10_000L);

    private final Environment env;
    private final Reclaimer reclaimer;
    private final Session session;
    private final Link link;
    private ClockMap sent = ClockMap.EMPTY;
    private long askMillis = Long.MIN_VALUE;
    private final StagedTransfer staged;
    private long entriesAtLastHold;
    private long generationAtLastHold;
    private long holdMillis = Long.MIN_VALUE;
    private long holdsPassedOn;

    public ReclaimExchange(Environment env, Reclaimer reclaimer, Session session) {
        this.session = session;
        staged = session.inbound().staged();
        this.entriesAtLastHold = staged.entries();
        this.env = env;
        this.reclaimer = reclaimer;
        link = session.link();
    }

    @Override
    public void register(MessageRoutes routes) {
        routes.add(ReclaimedMap.class, this::on);
        routes.add(HoldReclaiming.class, reclaimer::on);
    }

    @Override
    public void onTimer() {
        if (link.role() == Role.DEPOT) {
            holdIfAdvancing();
            holdsPassedOn = reclaimer.passHoldsOn(holdsPassedOn, link::send);
        }
        if (!env.isDepot() || link.ageMillis() < SETTLED_MILLIS) {
            return;
        }
        boolean asks = reclaimer.hasPending() && env.nowMillis() >= askMillis;
        if (asks) {
            askMillis = env.nowMillis() + reclaimer.intervalMillis();
            // The last map that it sent may cover a checkpoint that was taken since.
            onPeerHolds(session.copies());
        }
        ClockMap reclaimed = env.store().reclaimed();
        if (link.role() == Role.TRAIN && (asks || !reclaimed.equals(sent))) {
            sent = reclaimed;
            link.send(new ReclaimedMap(reclaimed));
        }
    }

    private void on(ReclaimedMap message) {
        reclaimer.noteReclaimedByDepot(message.map());
        if (!session.told().isMapCurrent()) {
            session.told().sendMap(false);
        }
    }

    @Override
    public void onPeerHolds(Copies atPeer) {
        reclaimer.noteHeld(link.name(), link.role() == Role.DEPOT, atPeer.writes());
    }

    private void holdIfAdvancing() {
        if (staged.entries() != entriesAtLastHold
                && (env.nowMillis() >= holdMillis || staged.generation() != generationAtLastHold)
                && staged.isOlderThan(staged.timesStale() > 0 ? 0 : reclaimer.renewalMillis())) {
            entriesAtLastHold = staged.entries();
            generationAtLastHold = staged.generation();
            holdMillis = env.nowMillis() + reclaimer.renewalMillis();
            link.send(new HoldReclaiming(
                    staged.oldestMap().join(staged.appliedAtStart(), env.lineage()),
                    HOLD_THOUSANDTHS.get(Math.min(staged.timesStale(), HOLD_THOUSANDTHS.size() - 1))));
        }
    }
}
