package tideline.sync.snapshot;

import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.host.Environment;
import tideline.sync.wire.Peer;

/**
 * Chooses the writes that a scan leaves out of its snapshot. Only a peer that holds them all can share that snapshot, so
 * the scan leaves out a little less than its first takers would allow.
 */
record SharedBase(Environment env) {
    /** Each allowance for latecomers adds at most one write to so many that a taker lacks. */
    private static final int EXTRA_ONE_IN = 10;

    /** A peer for which the scan is made. */
    interface Receiver {
        Peer peer();

        CausalContext held();

        long missingWrites();
    }

    ClockMap of(List<? extends Receiver> takers) {
        ClockMap applied = env.store().applied();
        ClockMap common = applied;
        for (Receiver taker : takers) {
            common = common.meet(taker.held());
        }
        ClockMap base = withSlack(common, env.causalContext(applied));
        for (Receiver taker : takers) {
            base = withoutUploads(base, taker);
        }
        ClockMap reclaimed = env.store().reclaimed();
        // The allowances alone must not turn it into a whole snapshot.
        return env.causalContext(common).covers(reclaimed) ? base.join(reclaimed, env.lineage()) : base;
    }

    /** For a latecomer that lost its signal a little sooner. */
    private static ClockMap withSlack(ClockMap base, CausalContext applied) {
        return ClockMap.of(base.heads().stream()
                .map(head -> {
                    long slack = (applied.tickOf(head.clock()) - head.tick()) / EXTRA_ONE_IN;
                    return new Tag(head.clock(), Math.max(1, head.tick() - slack));
                })
                .toList());
    }

    /** No other returning train has what this one wrote while it was away, so its head goes back to where its gap begins. */
    private ClockMap withoutUploads(ClockMap base, Receiver taker) {
        ClockMap own = base.writtenBy(taker.peer().name(), env.lineage());
        ClockMap beforeGap =
                env.log().checkpointBefore(env.log().find(taker.held())).held();
        ClockMap earlier = own.meet(env.causalContext(beforeGap));
        long uploads = env.causalContext(earlier).countMissing(own);
        return uploads <= taker.missingWrites() / EXTRA_ONE_IN
                ? base.notPlainlyIn(own).union(earlier)
                : base;
    }
}
