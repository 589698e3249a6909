package tideline.sync.commit;

import java.util.List;
import java.util.function.Supplier;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.log.LogExtent;
import tideline.log.SalvagedLog;
import tideline.record.block.Block;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;

/**
 * Takes back the writes in logs that were set aside after damage, as if a peer had sent them. Some may be this
 * replica's own and exist nowhere else, so it stays restoring until all that can be placed are readable.
 */
public final class Salvager {
    private final Environment env;
    private final GroupCommitter committer;
    private final Applier applier;
    private final Confirmations confirmations;
    private long placedThrough;
    private boolean busy;
    private boolean spent;
    private boolean pending;

    private record Offer(List<Block> blocks, boolean spent) {}

    public Salvager(Environment env, GroupCommitter committer, Applier applier, Confirmations confirmations) {
        this.env = env;
        this.committer = committer;
        this.applier = applier;
        this.confirmations = confirmations;
        this.spent = env.storage().salvage().stream().allMatch(SalvagedLog::isSpent);
        this.pending = !spent;
    }

    public boolean isPending() {
        return pending;
    }

    /** The writes that the logs which were set aside name, held again or not. */
    public ClockMap known() {
        return ClockMap.EMPTY;
    }

    /** This replica's own among those. */
    public ClockMap ownKnown() {
        return ClockMap.EMPTY;
    }

    /** Whether some intact writes there have yet to be placed. */
    public boolean holdsWaitingWrites() {
        return !spent;
    }

    /** Likewise, leaving out those that {@code tideline salvage} has printed. */
    public boolean holdsUnprintedWrites() {
        return !spent;
    }

    /** Whether every write that the replica is known to have held before the damage is readable again. */
    public boolean isComplete() {
        return spent && applier.hasApplied(placedThrough);
    }

    /**
     * Goes on trying after its turn is over, since a peer that was away may yet bring what a gap held.
     *
     * @param replaceable what linked peers hold, if the room that it takes here is wanted for their snapshot
     */
    public void tick(boolean caughtUp, Supplier<List<CausalContext>> replaceable) {
        if (busy || (spent && !pending)) {
            return;
        }
        busy = true;
        LogExtent extent = env.log().extent();
        CausalContext held = env.causalContext(extent.newest());
        List<CausalContext> heldElsewhere = replaceable.get();
        env.loop().offload(Lane.UPKEEP, () -> nextOffer(held, caughtUp, heldElsewhere), offer -> {
            busy = false;
            if (offer.spent() && !spent) {
                spent = true;
                placedThrough = extent.end();
            }
            if (!offer.blocks().isEmpty()) {
                place(offer.blocks(), caughtUp);
            } else if (pending && (caughtUp || spent) && applier.hasApplied(placedThrough)) {
                pending = false;
                env.report(new ReplicaEvent.Salvaged(spent));
                env.changed();
            }
        });
    }

    private Offer nextOffer(CausalContext held, boolean caughtUp, List<CausalContext> heldElsewhere) {
        List<SalvagedLog> logs = env.storage().salvage();
        for (SalvagedLog log : logs) {
            heldElsewhere.forEach(log::giveWay);
            List<Block> blocks = log.next(held, caughtUp);
            if (!blocks.isEmpty()) {
                return new Offer(blocks, false);
            }
        }
        return new Offer(List.of(), logs.stream().allMatch(SalvagedLog::isSpent));
    }

    private void place(List<Block> blocks, boolean caughtUp) {
        busy = true;
        committer.deliver(new RemoteBatch(() -> false, blocks, false, outcome -> {
            switch (outcome) {
                case RemoteBatch.Logged logged -> {
                    placedThrough = logged.logEnd();
                    confirmations.tookBack(confirmations.ownPartOf(logged.fresh()));
                }
                case RemoteBatch.Rejected(String reason) ->
                    throw new IllegalStateException("a salvaged block was rejected: " + reason);
            }
            busy = false;
            tick(caughtUp, List::of);
        }));
    }
}
