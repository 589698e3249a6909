package tideline.sync.model;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.Verdict;
import tideline.record.Key;

/**
 * A replica's account of itself, for operators.
 *
 * @param currentAsOfMillis wall time up to which it holds all that its depots announced, or null if never yet
 * @param waitingFor what keeps it from being current, apart from backlogs that are on their way
 * @param stragglers on a depot, the slow depots whose announcements it does not wait for
 * @param depotCutOff whether a train's depot has peers and can reach none of them
 * @param source the peer that a train gets the fleet's writes from, which is its depot or a neighbour
 * @param unsentWrites this replica's writes of which no peer has custody, not counting a train's neighbours
 * @param handedOverAgoMillis all that it held this long ago, whoever made it, is on another depot's disk; or for a fleet's
 *     only depot, on a train's. Null if no such moment is known.
 * @param salvageWaiting whether what was set aside after damage has intact writes that are not back
 * @param stampsAheadMillis how far the highest stamp received is ahead of this wall clock: somebody's clock is wrong
 * @param linkVersion the newest version of the protocol that it speaks
 * @param minPeerVersion the oldest that it serves
 * @param featureLevel the highest that the fleet is known to have reached
 * @param featureLevelAwaits on a depot, the members that must be upgraded or retired before that rises
 * @param uplink null on a train
 * @param absent on a depot, the replicas of its {@link FleetView} that no depot has a link to
 */
public record ReplicaStatus(
        String name,
        Role role,
        ReplicaState state,
        @Nullable Long currentAsOfMillis,
        List<Wait> waitingFor,
        List<String> stragglers,
        boolean depotCutOff,
        @Nullable String source,
        int clockMapEntries,
        long unsentWrites,
        @Inlined Outbox outbox,
        @Nullable Long handedOverAgoMillis,
        boolean salvageWaiting,
        long stampsAheadMillis,
        boolean diskFull,
        int linkVersion,
        int minPeerVersion,
        int featureLevel,
        List<String> featureLevelAwaits,
        Received received,
        Sent sent,
        LogSize log,
        Reclaiming reclaiming,
        Scrub scrub,
        @Nullable Uplink uplink,
        List<Link> links,
        List<Absent> absent) {

    /**
     * Totals for this process. A delta counts when it begins, and a snapshot once it is installed.
     *
     * @param snapshots those for a gap that no log covered
     * @param compacted those that were taken although a log covered the gap
     */
    public record Received(long deltas, long snapshots, long compacted, long writes, long duplicates, long bytes) {}

    /** Totals for this process. */
    public record Sent(
            long deltas,
            long snapshots,
            long resumedSnapshots,
            long brokenLeases,
            long writes,
            long repackedWrites,
            long bytes) {}

    /**
     * @param afterSeconds how long tombstones are kept, or null if for ever
     * @param overdueSeconds how much longer than that the oldest have been kept, to within a quarter of it
     * @param heldBackBy why, in words
     */
    public record Reclaiming(
            @Nullable Long afterSeconds,
            long overdueSeconds,
            @Nullable String heldBackBy) {}

    /**
     * A depot's own link, which all its peers share.
     *
     * @param statedBytesPerSecond as the operator gave it, if at all
     * @param bytesPerSecond all that it has sent in the last few seconds
     * @param backlogs in the order in which they are served
     */
    public record Uplink(@Nullable Long statedBytesPerSecond, long bytesPerSecond, List<Backlog> backlogs) {}

    /** @param queuePlace from 1, or null if it is being sent */
    public record Backlog(
            String peer,
            long bytesLeft,
            long bytesPerSecond,
            @Nullable Integer queuePlace,
            @Nullable Long startsInSeconds) {}

    /**
     * What the replica keeps in two more copies, whoever made it.
     *
     * @param unsettledWrites those that it does not know two depots to hold
     * @param parkedWrites those that it has yet to apply, usually because it lacks earlier writes
     * @param outboxBytes of each copy
     */
    public record Outbox(long unsettledWrites, long parkedWrites, long outboxBytes) {}

    public record LogSize(long writes, long bytes, long oldestAgeSeconds, int leases) {}

    /**
     * What the search for rot has found. The totals are for this process.
     *
     * @param completedMillis the wall time at which it last reached the end of the store, or null if never yet
     * @param logFaults damaged files of the log, whether repaired or dropped
     * @param storeDamaged whether the store is waiting to be replaced
     * @param comparedRecords at this replica's request
     */
    public record Scrub(
            long bytes,
            @Nullable Long completedMillis,
            long logFaults,
            boolean storeDamaged,
            long comparedRecords,
            long divergences,
            @Nullable Divergence lastDivergence) {}

    /**
     * Keys among which this replica and a peer show some record differently. Null stands for an end of the store.
     *
     * @param after exclusive
     * @param through inclusive
     */
    public record Divergence(
            String peer, @Nullable Key after, @Nullable Key through, long foundMillis) {}

    /**
     * A link that is up, or a configured peer that has none.
     *
     * @param peer its name, or its address if it has never answered
     * @param version of the protocol, as the two ends agreed
     * @param streaming false for a link that is only standing by
     * @param peerFollows the neighbour that the peer gets its writes from, if it is such a train
     * @param clockSkewMillis how far the peer's wall clock is ahead of this one
     * @param downReason why the last link or attempt ended, if there is no link now
     */
    public record Link(
            String peer,
            @Nullable Role role,
            boolean up,
            @Nullable Integer version,
            boolean streaming,
            @Nullable ReplicaState peerState,
            @Inlined Incoming incoming,
            @Inlined(prefix = "peer_") Outgoing outgoing,
            long peerUnsentWrites,
            @Nullable String peerFollows,
            long silentMillis,
            long clockSkewMillis,
            @Nullable String downReason) {

        public static Link down(String peer, @Nullable String reason) {
            return new Link(peer, null, false, null, false, null, Incoming.NONE, Outgoing.NONE, 0, null, 0, 0, reason);
        }
    }

    /**
     * What a link is bringing here.
     *
     * @param verdict the last that the peer gave this replica
     * @param method how the missing writes are coming, and {@code methodReason} why, in words
     * @param queuePlace from 1, while the peer holds this replica's backlog back for others'
     * @param bytesPerSecond how fast the link itself can bring bytes here, if enough have come to tell
     */
    public record Incoming(
            Verdict.@Nullable Kind verdict,
            @Nullable CatchUpMethod method,
            @Nullable String methodReason,
            long missingWrites,
            @Nullable Long etaSeconds,
            @Nullable Integer queuePlace,
            @Nullable Long startsInSeconds,
            @Nullable Long bytesPerSecond) {
        static final Incoming NONE = new Incoming(null, null, null, 0, null, null, null, null);
    }

    /** What a link is taking to the peer. */
    public record Outgoing(
            Verdict.@Nullable Kind verdict,
            @Nullable CatchUpMethod method,
            long missingWrites,
            @Nullable Long etaSeconds) {
        static final Outgoing NONE = new Outgoing(null, null, 0, null);
    }

    /** In JSON, this part's members stand among those of the record that holds it. */
    @Retention(RetentionPolicy.RUNTIME)
    @Target(ElementType.RECORD_COMPONENT)
    public @interface Inlined {
        String prefix() default "";
    }

    /**
     * @param version of its last link
     * @param secondsUntilSnapshot roughly, until the log no longer covers its gap; 0 if already so
     */
    public record Absent(String peer, Role role, int version, long silentSeconds, long secondsUntilSnapshot) {}
}
