package tideline.sync.catchup;

import java.util.OptionalDouble;
import java.util.function.Consumer;
import tideline.clock.CausalContext;
import tideline.store.api.SnapshotCost;
import tideline.sync.snapshot.SnapshotPool;
import tideline.sync.uplink.UplinkScheduler;
import tideline.sync.wire.DeltaCost;
import tideline.sync.wire.Message.Estimate;
import tideline.sync.wire.Message.Estimate.Decision;
import tideline.sync.wire.Message.EstimateWanted;
import tideline.sync.wire.Peer;

/**
 * A depot's decision to send the rest of a delta compacted. All of these must hold:
 *
 * <ol>
 *   <li>Write by write it would take too long, at the rate of the peer's own link or of its cores.
 *   <li>Compacted, with the writes that follow, it would be at least a quarter quicker.
 *   <li>It is prepared, or can be made without delaying anyone.
 * </ol>
 *
 * <p>The first counts neither the queue nor a share of a crowded link. If those could cause a switch, a storm of
 * returning trains would turn into snapshots for all of them.
 */
public record CatchUpMethodRule(UplinkScheduler scheduler, SnapshotPool snapshots, long longestDeltaMillis) {
    /** Compacting costs the source work and the peer's log its history, so it must be clearly quicker. */
    private static final double MOST_SHARE_OF_TIME = 0.75;

    /** Whether a peer that has been told to ask for a compacted transfer may still have one. */
    boolean allowsCompacting() {
        return snapshots.mayCompact();
    }

    void decide(Peer peer, boolean hasBeenLive, CausalContext held, EstimateWanted wanted, Consumer<Estimate> then) {
        DeltaCost delta = wanted.delta();
        OptionalDouble ownRate = scheduler.ownLinkRate(peer, (double) delta.linkBytesPerSecond(), hasBeenLive);
        if (ownRate.isEmpty() || !delta.isTooSlow(ownRate.getAsDouble(), longestDeltaMillis)) {
            then.accept(new Estimate(wanted.stream(), Decision.NOT_NOW, 0, 0, 0));
            return;
        }
        double rate = ownRate.getAsDouble();
        snapshots.estimate(held, choice -> {
            SnapshotCost cost = choice.cost();
            long deltaMillis = Math.min(DeltaCost.UNLIMITED, delta.millisFor(delta.leftBytes(), rate));
            // A snapshot is sent while it is being made. What is written meanwhile lengthens both ways in proportion.
            // A train that fetches for neighbours could no longer serve them, and each would need a transfer of its
            // own.
            long compactedMillis =
                    Math.max(delta.millisFor(cost.sizeBytes() * (1 + peer.followers()), rate), cost.makeMillis());
            Decision decision = compactedMillis > MOST_SHARE_OF_TIME * deltaMillis
                    ? Decision.NOT_QUICKER
                    : choice.isPrepared() || snapshots.delaysNobody(held) ? Decision.COMPACT : Decision.NOT_NOW;
            then.accept(
                    new Estimate(wanted.stream(), decision, delta.bytesPerSecond(rate), deltaMillis, compactedMillis));
        });
    }
}
