package tideline.sync.refill;

import java.util.List;
import java.util.SplittableRandom;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.TickSet;
import tideline.sync.commit.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * Drops the parcels that are parked behind a hole, once another replica has reissued their writes. They could never be
 * admitted, and every later roll call would wait for them. No message says so: the clock of the copies is named after the
 * old one, so holding a copy is the sign. On the loop.
 */
public final class ReissuedParcels {
    private static final long REVIEW_MILLIS = 5_000;

    private final Environment env;
    private final Confirmations confirmations;
    private long reviewMillis;

    public ReissuedParcels(Environment env, Confirmations confirmations) {
        this.env = env;
        this.confirmations = confirmations;
        reviewMillis = env.nowMillis();
    }

    /** The clock under which a replica reissues an old clock's writes, the first time that it does. */
    static long clockFor(String reissuer, long oldClock) {
        return Clock.idFor(reissuer, new SplittableRandom(oldClock).nextLong());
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
        List<String> writers = env.lineage().writers();
        var gone = new TickSet();
        parked.spans().stream()
                .filter(span -> writers.stream().anyMatch(name -> logged.covers(clockFor(name, span.clock()), 1)))
                .forEach(span -> gone.add(span.clock(), span.firstTick(), span.lastTick()));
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
