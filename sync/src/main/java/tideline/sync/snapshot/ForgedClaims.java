package tideline.sync.snapshot;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.commit.Confirmations;
import tideline.sync.commit.Forks;
import tideline.sync.commit.TickSpan;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;

/**
 * Saves this replica's own writes from a snapshot that a thief has forged below {@link FeatureLevel#SIGNED}. A whole snapshot
 * erases the writes that it claims and lacks, also at the peers that have confirmed them. If it claims ticks that this process
 * has never used, that clock's writes are reissued as a {@linkplain Forks fork} before the snapshot is installed.
 *
 * <p>A machine that was reverted with its memory and its time hears the same claim from honest peers, and its copies could undo
 * deletes. So this also takes a revocation since the process started. On the loop.
 */
final class ForgedClaims {
    private final Environment env;
    private final Confirmations confirmations;
    private final long revocationsAtStart;
    private final Set<Long> reissuedClocks = new HashSet<>();

    ForgedClaims(Environment env, Confirmations confirmations) {
        this.env = env;
        this.confirmations = confirmations;
        revocationsAtStart = env.host().revocations().digest();
    }

    /** Opens a fork if a whole snapshot of this map calls for one. Returns whether the snapshot must wait. */
    boolean reissueBefore(ClockMap snapshot) {
        if (env.signatures() == null
                || FeatureLevel.reached(env) >= FeatureLevel.SIGNED
                || env.host().revocations().digest() == revocationsAtStart) {
            return false;
        }
        Forks forks = confirmations.forks();
        CausalContext claimed = env.causalContext(snapshot);
        List<Long> clocks = env.runningClock().allOfThisRun();
        reissuedClocks.retainAll(clocks);
        for (long clock : clocks) {
            TickSpan kept = keptTicksOf(clock);
            if (forks.open() == null
                    && !kept.isEmpty()
                    && claimed.covers(clock, kept.lastTick() + 1)
                    && reissuedClocks.add(clock)) {
                forks.found(new Forks.Fork(kept, List.of(), false, false));
            }
        }
        return forks.open() != null;
    }

    /** Those that the log or the outbox can still give. */
    private TickSpan keptTicksOf(long clock) {
        long lastTick = env.logged().tickOf(clock);
        long cutTick = env.causalContext(env.log().extent().oldest()).tickOf(clock);
        return new TickSpan(clock, Math.min(cutTick, confirmations.unsettled().settledTick(clock, lastTick)), lastTick);
    }
}
