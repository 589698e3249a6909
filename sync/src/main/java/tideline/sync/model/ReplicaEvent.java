package tideline.sync.model;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.Verdict;

/** Something that an operator would want a line in the log for. */
public sealed interface ReplicaEvent {
    record LinkUp(String peer, Role role, int version) implements ReplicaEvent {}

    record LinkDown(String peer, String reason) implements ReplicaEvent {}

    /** The two replicas met, and one would not have the other. */
    record Refused(String peer, String reason) implements ReplicaEvent {}

    record FeatureLevelReached(int level) implements ReplicaEvent {}

    /** A train has for some time been offering writes of others for which nobody has signed. */
    record WritesUnsigned(String peer) implements ReplicaEvent {}

    /** So many bytes of a message had crossed before a cut, and were not sent again. */
    record PayloadResumed(String peer, int keptBytes) implements ReplicaEvent {}

    record VerdictGiven(String peer, Verdict verdict) implements ReplicaEvent {}

    record VerdictReceived(String peer, Verdict verdict) implements ReplicaEvent {}

    /** The log was cut ahead of a stream, which ended at a block boundary. */
    record LeaseBroken(String peer) implements ReplicaEvent {}

    record SnapshotOffered(String peer, long firstChunk) implements ReplicaEvent {}

    /** No snapshot that is prepared, or was made for another peer, will do for this one. */
    record ScanBegun(String peer) implements ReplicaEvent {}

    /** The rest of a delta will come as a snapshot of what it changed. */
    record SwitchedToCompacted(String peer, String reason) implements ReplicaEvent {}

    /** A transfer that was interrupted goes on, at the same source or another, or has to give up its last snapshot. */
    record TransferResumed(String peer, TransferPlan plan) implements ReplicaEvent {}

    /** All of a transfer has arrived, and the store is about to take it in. */
    record InstallBegun(boolean compacted) implements ReplicaEvent {}

    /** @param compacted whether a log could have given a delta instead */
    record SnapshotInstalled(boolean compacted) implements ReplicaEvent {}

    /** The snapshot just installed was whole, since its source had reclaimed tombstones that this replica never had. */
    record SnapshotJoined() implements ReplicaEvent {}

    record TransferDiscarded(DiscardReason cause) implements ReplicaEvent {}

    /** Tombstones older than this will be dropped. */
    record Reclaimed(long ageMillis) implements ReplicaEvent {}

    /** This train leaves one depot for another that can serve it sooner. */
    record SentOn(String peer, String sooner) implements ReplicaEvent {}

    /** This train leaves a depot for one that comes earlier in its list. */
    record MovedBack(String peer, String preferred) implements ReplicaEvent {}

    /** This train now gets the fleet's writes from a neighbour, or if that is null, no longer does. */
    record Following(@Nullable String neighbour, String reason) implements ReplicaEvent {}

    /** A peer holds other writes under tags that this replica has used. */
    record ForkFound() implements ReplicaEvent {}

    record StateChanged(ReplicaState state) implements ReplicaEvent {}

    /** This replica's disk has lost some of its own writes, which a peer still has. */
    record OldDisk(String peer) implements ReplicaEvent {}

    /** The hypervisor has said so. */
    record Reverted() implements ReplicaEvent {}

    record Waiting(Wait awaited) implements ReplicaEvent {}

    /** @param depots all the slow depots that this one no longer waits for */
    record StragglersChanged(List<String> depots) implements ReplicaEvent {}

    /** An operator has ended the wait for some writes. */
    record LossAccepted(String what) implements ReplicaEvent {}

    record NewFleetIgnored() implements ReplicaEvent {}

    /** @param repaired false if the log has to be cut at this position */
    record LogDamaged(long through, boolean repaired) implements ReplicaEvent {}

    /** Every write of the logs that were set aside is back, and they are deleted. */
    record Salvaged() implements ReplicaEvent {}

    /**
     * What became of the parked writes when an operator accepted a loss.
     *
     * @param left those of other writers that stay parked, since earlier writes of their clocks are missing
     */
    record ParcelsRescued(long freed, long reissued, long left) implements ReplicaEvent {}

    /** One copy of a file lacked something that the other had. A crash in the middle of a commit does that too. */
    record OutboxRepaired(String file) implements ReplicaEvent {}

    record FileDamaged(String file) implements ReplicaEvent {}

    /** @param rewritten false if there was no room to */
    record LineageDamaged(boolean rewritten) implements ReplicaEvent {}

    /** The store has been found damaged. It is replaced only once the log or a linked peer holds all its writes. */
    record StoreDamaged(String problem) implements ReplicaEvent {}

    /** Now it can be, and whoever runs the replica should start it again on a new store. */
    record StoreGivenUp(String problem) implements ReplicaEvent {}

    /** The two replicas hold the same writes to some record among these keys, and show it differently. */
    record Diverged(String peer, KeyInterval keys) implements ReplicaEvent {}

    record DiskFull(boolean full) implements ReplicaEvent {}

    /** Work that the replica can do without has failed, and it carries on. */
    record OptionalWorkFailed(String work, RuntimeException cause) implements ReplicaEvent {}

    /** Writes are arriving with stamps from the future, so some replica's wall clock is wrong. */
    record StampsAhead(String peer, long aheadMillis) implements ReplicaEvent {}

    default String describe() {
        return switch (this) {
            case LinkUp(var peer, var role, var version) ->
                "link to %s %s is up, at version %d".formatted(role, peer, version);
            case LinkDown(var peer, var reason) -> "link to %s is down: %s".formatted(peer, reason);
            case Refused(var peer, var reason) -> "no link with %s: %s".formatted(peer, reason);
            case FeatureLevelReached(var level) -> "the fleet is at feature level " + level;
            case WritesUnsigned(var peer) ->
                peer
                        + " offers writes that nobody has signed for, which are not taken. If it is stolen, revoke it. If it has the only copies, run `tideline accept-loss --trust "
                        + peer + "` here";
            case PayloadResumed(var peer, var bytes) ->
                "resumed a message from %s after %d bytes".formatted(peer, bytes);
            case VerdictGiven(var peer, var verdict) -> "verdict for %s: %s".formatted(peer, explain(verdict));
            case VerdictReceived(var peer, var verdict) -> "verdict from %s: %s".formatted(peer, explain(verdict));
            case LeaseBroken(var peer) -> "the log was cut ahead of the stream to " + peer;
            case SnapshotOffered(var peer, var chunk) -> "snapshot for %s, from chunk %d".formatted(peer, chunk);
            case ScanBegun(var peer) -> "scanning the store to make a snapshot for " + peer;
            case SwitchedToCompacted(var peer, var reason) ->
                "the rest from %s comes compacted: %s".formatted(peer, reason);
            case TransferResumed(var peer, var plan) ->
                plan == TransferPlan.DIVERGED
                        ? peer + " lacks writes of the snapshot that was last being received, which is dropped"
                        : "an interrupted snapshot goes on from " + peer;
            case InstallBegun(var compacted) -> compacted ? "installing a compacted transfer" : "installing a snapshot";
            case SnapshotInstalled(var compacted) ->
                compacted ? "installed a compacted transfer" : "installed a snapshot";
            case SnapshotJoined() -> "that snapshot was whole: this replica was behind by more than --reclaim-after";
            case TransferDiscarded(var cause) -> "a half-received snapshot was thrown away: " + cause.reason();
            case Reclaimed(var millis) -> "reclaiming the tombstones of more than %d s ago".formatted(millis / 1000);
            case SentOn(var peer, var sooner) ->
                "moving from %s to %s, which can serve this train sooner".formatted(peer, sooner);
            case MovedBack(var peer, var preferred) ->
                "moving from %s back to %s, which is listed before it".formatted(peer, preferred);
            case Following(var neighbour, var reason) ->
                "%s: %s".formatted(neighbour == null ? "following no neighbour" : "following " + neighbour, reason);
            case ForkFound() ->
                "a peer holds other writes under some of the same tags, as after a revert of their writer's machine."
                        + " Those writes are written again under a new clock";
            case StateChanged(var state) -> "state is " + state;
            case StragglersChanged(var depots) ->
                depots.isEmpty()
                        ? "no depot is a straggler any more"
                        : "no longer waiting for these stragglers, which answer far later than the other depots: "
                                + String.join(", ", depots);
            case OldDisk(var peer) -> "this disk is old: " + peer + " holds writes of this replica's that it lacks";
            case Reverted() ->
                "this virtual machine has gone back to a saved state, so the replica must catch up before it answers";
            case Waiting(var awaited) -> "waiting: " + awaited.message();
            case LossAccepted(var what) -> "an operator has accepted the loss of " + what;
            case NewFleetIgnored() ->
                "--new-fleet is ignored, since this folder belongs to a fleet already. Leave it out: after a lost disk it would found another";
            case LogDamaged(var through, var repaired) ->
                "the log was damaged or unreadable before position %d, and %s"
                        .formatted(
                                through,
                                repaired
                                        ? "is repaired"
                                        : "peers that lack those writes will get a snapshot; check the disk");
            case FileDamaged(var file) ->
                "the file %s is damaged, and will be repaired from a peer; check the disk".formatted(file);
            case Salvaged() -> "every write of the damaged log is back";
            case ParcelsRescued(var freed, var reissued, var left) ->
                "of the parked writes, %d go on without what they followed, %d have lost their tags, and %d of other writers still wait"
                        .formatted(freed, reissued, left);
            case OutboxRepaired(var file) ->
                "outbox/%s is mended from its other copy; unless the replica has just crashed, check the disk"
                        .formatted(file);
            case LineageDamaged(var rewritten) ->
                "the lineage's file was damaged, and %s; check the disk"
                        .formatted(rewritten ? "is rewritten" : "there is no room to rewrite it");
            case OptionalWorkFailed(var work, var cause) -> work + " failed, and will be tried again: " + cause;
            case StoreDamaged(var problem) ->
                problem + "; it will be replaced once a peer that can refill it is linked";
            case StoreGivenUp(var problem) -> problem + "; it can be replaced now";
            case Diverged(var peer, var keys) ->
                "records differ between here and %s, among the keys %s".formatted(peer, keys.describe());
            case DiskFull(var full) -> full ? "the disk is full: refusing writes" : "the disk has room again";
            case StampsAhead(var peer, var millis) ->
                "writes from %s are stamped %d s ahead of this wall clock".formatted(peer, millis / 1000);
        };
    }

    private static String explain(Verdict verdict) {
        String reason = switch (verdict.kind()) {
            case CURRENT -> "the maps are equal";
            case DELTA -> "the log covers the gap";
            case UNKNOWN -> "the requester has a clock that the source lacks, so a delta goes back too";
            case AHEAD -> "the requester has writes that the source lacks, so a delta goes back too";
            case BELOW_CUTOFF -> "the gap starts before the log does, so it takes a snapshot";
        };
        return "%s, %d writes missing (%s)".formatted(verdict.kind(), verdict.missingWrites(), reason);
    }
}
