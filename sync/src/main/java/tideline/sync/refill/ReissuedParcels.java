package tideline.sync.refill;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.sync.commit.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * Drops the parcels that are parked behind a hole, once another replica has reissued their writes. They could never be
 * admitted, and every later roll call would wait for them. No message says so: the clock of the copies is named after the
 * first original, so its tick says which have been copied. The others stay. On the loop.
 */
public final class ReissuedParcels {
    private static final long REVIEW_MILLIS = 5_000;

    private final Environment env;
    private final Confirmations confirmations;
    private long reviewMillis;

    /** Where parked runs have begun. Copies may come a few at a time, so what is left of a run may begin later. */
    private final Set<Tag> firsts = new LinkedHashSet<>();

    public ReissuedParcels(Environment env, Confirmations confirmations) {
        this.env = env;
        this.confirmations = confirmations;
        reviewMillis = env.nowMillis();
    }

    /** The clock under which a replica reissues the run of writes that begins here, the first time that it does. */
    static long clockFor(String reissuer, Tag first) {
        return Clock.idFor(reissuer, new SplittableRandom(first.clock() + first.tick()).nextLong());
    }

    public void tick() {
        if (env.nowMillis() < reviewMillis || confirmations.parked().isEmpty()) {
            return;
        }
        reviewMillis = Long.MAX_VALUE;
        TickSet parked = confirmations.parked().writes();
        CausalContext logged = env.causalContext(env.newest());
        ClockMap lasts = parked.lastTags();
        firsts.removeIf(first -> logged.covers(first) || lasts.headTick(first.clock()) == 0);
        parked.spans().forEach(span -> firsts.add(new Tag(span.clock(), span.firstTick())));
        List<Tag> candidates = List.copyOf(firsts);
        env.loop().offload(Lane.BULK, () -> reissuedAmong(parked, candidates), gone -> {
            reviewMillis = env.nowMillis() + REVIEW_MILLIS;
            if (!gone.isEmpty()) {
                env.runRetryable(Lane.COMMIT, "dropping reissued parcels", () -> discard(gone), _ -> env.changed());
            }
        });
    }

    private TickSet reissuedAmong(TickSet parked, List<Tag> candidates) {
        CausalContext logged = env.causalContext(env.newest());
        List<String> writers = env.lineage().writers();
        var copied = new TickSet();
        for (Tag first : candidates) {
            writers.stream()
                    .mapToLong(name -> logged.tickOf(clockFor(name, first)))
                    .filter(copies -> copies > 0)
                    .forEach(copies -> copied.add(first.clock(), first.tick(), first.tick() + copies - 1));
        }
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
