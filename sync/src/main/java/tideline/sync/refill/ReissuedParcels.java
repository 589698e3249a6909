package tideline.sync.refill;

import java.util.List;
import java.util.function.Supplier;
import tideline.clock.CausalContext;
import tideline.clock.TickSet;
import tideline.sync.custody.Confirmations;
import tideline.sync.custody.ParkedParcels;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.link.Session;

/**
 * Drops the parcels that are parked behind a hole, once another replica has reissued their writes. They could never be
 * admitted, and every later roll call would wait for them. No message says so: the {@link CopyFinder} tells from the log's
 * map. On the loop.
 */
public final class ReissuedParcels {
    private static final long REVIEW_MILLIS = 5_000;

    private final Environment env;
    private final Confirmations confirmations;
    private final ParkedParcels parkedParcels;
    private final CopyFinder copies;
    private long reviewMillis;

    public ReissuedParcels(
            Environment env, Confirmations confirmations, ParkedParcels parkedParcels, CopyFinder copies) {
        this.env = env;
        this.confirmations = confirmations;
        this.parkedParcels = parkedParcels;
        this.copies = copies;
        reviewMillis = env.nowMillis();
    }

    public void onTimer(Supplier<List<Session>> linked) {
        if (env.nowMillis() < reviewMillis || parkedParcels.isEmpty()) {
            return;
        }
        reviewMillis = Long.MAX_VALUE;
        TickSet parked = parkedParcels.writes();
        env.loop().offload(Lane.BULK, () -> reissuedAmong(parked), gone -> {
            reviewMillis = env.nowMillis() + REVIEW_MILLIS;
            if (!gone.isEmpty()) {
                // A peer that has logged an original may be sending it in a snapshot, and relies on its parcel here.
                linked.get().stream()
                        .filter(peer -> !peer.mayBeUnableToServe())
                        .forEach(peer -> gone.remove(peer.copies().writes()));
            }
            if (!gone.isEmpty()) {
                env.runRetryable(Lane.COMMIT, "dropping reissued parcels", () -> discard(gone), _ -> env.changed());
            }
        });
    }

    private TickSet reissuedAmong(TickSet parked) {
        var copied = new TickSet();
        copies.runsOf(parked, env.causalContext(env.newest()))
                .forEach(run -> copied.add(run.first().clock(), run.first().tick(), run.lastOriginalTick()));
        TickSet gone = parked.within(copied);
        return gone.isEmpty() ? gone : gone.minus(env.causalContext(env.outbox().reachableFrom(env.newest())));
    }

    private void discard(TickSet gone) {
        CausalContext logged = env.causalContext(env.newest());
        var kept = new TickSet();
        env.outbox().discard(entry -> {
            var ticks = new TickSet();
            entry.parcel().blocks().forEach(block -> ticks.add(block.ranges()));
            TickSet unlogged = ticks.minus(logged);
            boolean isGone = !unlogged.isEmpty() && unlogged.minus(gone).isEmpty();
            kept.add(isGone ? new TickSet() : unlogged);
            return isGone;
        });
        confirmations.forgetDiscarded(gone.minus(kept));
    }
}
