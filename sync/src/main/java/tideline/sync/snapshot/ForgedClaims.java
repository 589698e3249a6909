package tideline.sync.snapshot;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.commit.ClosedClocks;
import tideline.sync.commit.Confirmations;
import tideline.sync.commit.Forks;
import tideline.sync.commit.LostWrites;
import tideline.sync.commit.TickSpan;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;

/**
 * Saves this replica's own writes from a snapshot that a thief has forged below {@link FeatureLevel#SIGNED}. A whole snapshot
 * erases the writes that it claims and lacks, also at the peers that have confirmed them. If it claims ticks that this process
 * has never used, or that lie beyond the end of one of the {@link ClosedClocks}, that clock's writes are reissued as a
 * {@linkplain Forks fork} before the snapshot is installed.
 *
 * <p>A machine that was reverted with its memory and its time hears the same claim from honest peers, and its copies could undo
 * deletes. So this also takes a revocation since the clock's run began. On the loop.
 */
final class ForgedClaims {
    private final Environment env;
    private final Confirmations confirmations;
    private final LostWrites lost;
    private final Set<Long> reissuedClocks = new HashSet<>();

    ForgedClaims(Environment env, Confirmations confirmations, LostWrites lost) {
        this.env = env;
        this.confirmations = confirmations;
        this.lost = lost;
    }

    /** Opens a fork if a whole snapshot of this map calls for one. Returns whether the snapshot must wait. */
    boolean reissueBefore(ClockMap snapshot) {
        Forks forks = confirmations.forks();
        CausalContext claimed = env.causalContext(snapshot);
        List<Long> clocks = new ArrayList<>();
        // A damaged replica may lack later writes that replaced these. It checks its outbox once it has been refilled.
        if (lost.areAllBack()) {
            forks.closedClocks().overclaimedBy(claimed).forEach(last -> clocks.add(last.clock()));
        }
        if (forks.closedClocks().suspectsThisRun()) {
            clocks.addAll(env.runningClock().allOfThisRun());
        }
        if (clocks.isEmpty()) {
            return false;
        }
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
