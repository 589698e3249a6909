package tideline.sync.refill;

import tideline.clock.CausalContext;
import tideline.clock.TickSet;
import tideline.record.origin.Reissue;
import tideline.sync.commit.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * Drops the parcels that are parked behind a hole, once another replica has reissued their writes. They could never be
 * admitted, and every later roll call would wait for them. No message says so: a {@linkplain Reissue#markClock mark} names
 * the clock of the copies, whose tick says which have been copied. The others stay. On the loop.
 */
public final class ReissuedParcels {
    private static final long REVIEW_MILLIS = 5_000;

    private final Environment env;
    private final Confirmations confirmations;
    private long reviewMillis;

    /** For the one review that is under way. */
    private final ReissueMarks marks;

    public ReissuedParcels(Environment env, Confirmations confirmations) {
        this.env = env;
        this.confirmations = confirmations;
        reviewMillis = env.nowMillis();
        marks = new ReissueMarks(env.lineage());
    }

    public void tick() {
        if (env.nowMillis() < reviewMillis || confirmations.parked().isEmpty()) {
            return;
        }
        reviewMillis = Long.MAX_VALUE;
        TickSet parked = confirmations.parked().writes();
        env.loop().offload(Lane.BULK, () -> reissuedAmong(parked), gone -> {
            reviewMillis = env.nowMillis() + REVIEW_MILLIS;
            if (!gone.isEmpty()) {
                env.runRetryable(Lane.COMMIT, "dropping reissued parcels", () -> discard(gone), _ -> env.changed());
            }
        });
    }

    private TickSet reissuedAmong(TickSet parked) {
        CausalContext logged = env.causalContext(env.newest());
        var copied = new TickSet();
        marks.forEachRun(
                parked,
                logged,
                (first, lastCopy) -> copied.add(first.clock(), first.tick(), first.tick() + lastCopy.tick() - 1));
        TickSet gone = parked.within(copied);
        return gone.isEmpty() ? gone : gone.minus(env.causalContext(env.outbox().reachableFrom(env.newest())));
    }

    private void discard(TickSet reissued) {
        TickSet gone = confirmations.parked().withoutLoggedElsewhere(reissued);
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
