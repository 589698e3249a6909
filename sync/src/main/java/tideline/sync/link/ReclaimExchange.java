package tideline.sync.link;

import java.util.List;
import java.util.function.Supplier;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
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
final class ReclaimExchange {
    /** A map takes tens of kilobytes, which a link that comes and goes has better uses for. */
    private static final long SETTLED_MILLIS = 5_000;

    /** Of a period, by how often the transfer has had to begin again since it stood still for too long. */
    private static final List<Long> HOLD_THOUSANDTHS = List.of(1_000L, 3_000L, 10_000L);

    private final Environment env;
    private final Reclaimer reclaimer;
    private final Link link;
    private ClockMap sent = ClockMap.EMPTY;
    private long askMillis = Long.MIN_VALUE;
    private final StagedTransfer staged;
    private long entriesAtLastHold;
    private long generationAtLastHold;
    private long holdMillis = Long.MIN_VALUE;
    private long holdsPassedOn;

    ReclaimExchange(Environment env, Reclaimer reclaimer, Link link, StagedTransfer staged) {
        this.staged = staged;
        this.entriesAtLastHold = staged.entries();
        this.env = env;
        this.reclaimer = reclaimer;
        this.link = link;
    }

    public void onTimer(Supplier<CausalContext> heldByPeer) {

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
            noteHeld(heldByPeer.get());
        }
        ClockMap reclaimed = env.store().reclaimed();
        if (link.role() == Role.TRAIN && (asks || !reclaimed.equals(sent))) {
            sent = reclaimed;
            link.send(new ReclaimedMap(reclaimed));
        }
    }

    void on(ReclaimedMap message) {
        reclaimer.noteReclaimedByDepot(message.map());
    }

    void on(HoldReclaiming hold) {
        reclaimer.on(hold);
    }

    void noteHeld(CausalContext held) {
        reclaimer.noteHeld(link.name(), link.role() == Role.DEPOT, held);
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
