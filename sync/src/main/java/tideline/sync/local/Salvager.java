package tideline.sync.local;

import java.util.List;
import tideline.clock.Coverage;
import tideline.log.Extent;
import tideline.log.Salvage;
import tideline.record.block.Block;
import tideline.sync.Event;
import tideline.sync.host.Lane;

/**
 * Takes back the writes in logs that were set aside after damage, as if a peer had sent them. Some may be this
 * replica's own and exist nowhere else, so it stays restoring until all that can be placed are readable.
 */
public final class Salvager {
    private final Context context;
    private final Committer committer;
    private final Applier applier;
    private final Confirmations confirmations;
    private long placedThrough;
    private boolean busy;
    private boolean spent;
    private boolean pending;

    private record Offer(List<Block> blocks, boolean spent) {}

    public Salvager(Context context, Committer committer, Applier applier, Confirmations confirmations) {
        this.context = context;
        this.committer = committer;
        this.applier = applier;
        this.confirmations = confirmations;
        this.spent = context.storage().salvage().stream().allMatch(Salvage::isSpent);
        this.pending = !spent;
    }

    public boolean isPending() {
        return pending;
    }

    /** Whether every write that the replica is known to have held before the damage is readable again. */
    public boolean isComplete() {
        return spent && applier.hasApplied(placedThrough);
    }

    /** Goes on trying after its turn is over, since a peer that was away may yet bring what a gap held. */
    public void tick(boolean caughtUp) {
        if (busy || (spent && !pending)) {
            return;
        }
        busy = true;
        Extent extent = context.log().extent();
        Coverage held = context.coverage(extent.newest());
        context.loop().offload(Lane.UPKEEP, () -> nextOffer(held, caughtUp), offer -> {
            busy = false;
            if (offer.spent() && !spent) {
                spent = true;
                placedThrough = extent.end();
            }
            if (!offer.blocks().isEmpty()) {
                place(offer.blocks(), caughtUp);
            } else if (pending && (caughtUp || spent) && applier.hasApplied(placedThrough)) {
                pending = false;
                context.report(new Event.Salvaged(spent));
                context.changed();
            }
        });
    }

    private Offer nextOffer(Coverage held, boolean caughtUp) {
        List<Salvage> logs = context.storage().salvage();
        for (Salvage log : logs) {
            List<Block> blocks = log.next(held, caughtUp);
            if (!blocks.isEmpty()) {
                return new Offer(blocks, false);
            }
        }
        return new Offer(List.of(), logs.stream().allMatch(Salvage::isSpent));
    }

    private void place(List<Block> blocks, boolean caughtUp) {
        busy = true;
        committer.deliver(new Delivery(() -> false, blocks, false, outcome -> {
            switch (outcome) {
                case Delivery.Logged logged -> {
                    placedThrough = logged.logEnd();
                    confirmations.tookBack(logged.fresh());
                }
                case Delivery.Rejected(String reason) ->
                    throw new IllegalStateException("a salvaged block was rejected: " + reason);
            }
            busy = false;
            tick(caughtUp);
        }));
    }
}
