package tideline.simulator.model;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import tideline.clock.Verdict;
import tideline.sync.model.DiscardReason;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.TransferPlan;

/** How often each {@link Milestone} was reached. */
public final class MilestoneCounts {
    private final Map<Milestone, Long> counts = new EnumMap<>(Milestone.class);

    private long movesBack;

    public MilestoneCounts() {
        Arrays.stream(Milestone.values()).forEach(milestone -> counts.put(milestone, 0L));
    }

    public void count(Milestone milestone) {
        add(milestone, 1);
    }

    public void countIf(boolean isReached, Milestone milestone) {
        add(milestone, isReached ? 1 : 0);
    }

    public void count(ReplicaEvent event) {
        if (event instanceof ReplicaEvent.VerdictGiven given) {
            count(milestoneOf(given.verdict().kind()));
        } else if (event instanceof ReplicaEvent.SnapshotOffered offer && offer.firstChunk() > 0) {
            count(Milestone.SNAPSHOT_RESUMED);
        } else if (event instanceof ReplicaEvent.MovedBack) {
            movesBack++;
        } else if (event instanceof ReplicaEvent.Reclaimed) {
            count(Milestone.RECLAIMED);
        } else if (event instanceof ReplicaEvent.SnapshotJoined) {
            count(Milestone.SNAPSHOT_JOINED);
        } else if (event instanceof ReplicaEvent.TransferDiscarded(var cause) && cause == DiscardReason.STALE) {
            count(Milestone.TRANSFER_STALE);
        } else if (event instanceof ReplicaEvent.SnapshotInstalled(boolean compacted)) {
            count(compacted ? Milestone.COMPACTED_INSTALLED : Milestone.SNAPSHOT_INSTALLED);
        } else if (event instanceof ReplicaEvent.SwitchedToCompacted) {
            count(Milestone.SWITCHED_TO_COMPACTED);
        } else if (event instanceof ReplicaEvent.TransferResumed(var _, var plan)) {
            count(
                    plan == TransferPlan.TAIL
                            ? Milestone.TAIL_FETCHED
                            : plan == TransferPlan.DIVERGED
                                    ? Milestone.TRANSFER_DIVERGED
                                    : Milestone.TRANSFER_CONTINUED);
        } else if (event instanceof ReplicaEvent.PayloadResumed) {
            count(Milestone.PAYLOAD_RESUMED);
        } else if (event instanceof ReplicaEvent.LeaseBroken) {
            count(Milestone.LEASE_BROKEN);
        } else if (event instanceof ReplicaEvent.SentOn) {
            count(Milestone.TRAIN_SENT_ON);
        } else if (event instanceof ReplicaEvent.Salvaged) {
            count(Milestone.LOG_SALVAGED);
        } else if (event instanceof ReplicaEvent.Following following && following.neighbour() != null) {
            count(Milestone.FOLLOWED_NEIGHBOUR);
        } else if (event instanceof ReplicaEvent.ForkFound) {
            count(Milestone.FORK_REISSUED);
        } else if (event instanceof ReplicaEvent.OldDisk) {
            count(Milestone.OLD_DISK_NOTICED);
        }
    }

    void add(Milestone milestone, long times) {
        counts.merge(milestone, times, Long::sum);
    }

    public void add(MilestoneCounts other) {
        other.counts.forEach(this::add);
    }

    public long of(Milestone milestone) {
        return counts.getOrDefault(milestone, 0L);
    }

    /** How often a train has gone back to a depot that it prefers. */
    public long movesBack() {
        return movesBack;
    }

    public long verdicts() {
        return Arrays.stream(Verdict.Kind.values())
                .map(MilestoneCounts::milestoneOf)
                .mapToLong(this::of)
                .sum();
    }

    public Map<Milestone, Long> counts() {
        return new EnumMap<>(counts);
    }

    private static Milestone milestoneOf(Verdict.Kind kind) {
        return Milestone.valueOf("VERDICT_" + kind.name());
    }
}
