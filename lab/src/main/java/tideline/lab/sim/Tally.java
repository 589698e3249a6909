package tideline.lab.sim;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import tideline.clock.Verdict;
import tideline.sync.Event;
import tideline.sync.staging.Failure;
import tideline.sync.wire.Plan;

/** How often each {@link Milestone} was reached. */
final class Tally {
    private final Map<Milestone, Long> counts = new EnumMap<>(Milestone.class);

    Tally() {
        Arrays.stream(Milestone.values()).forEach(milestone -> counts.put(milestone, 0L));
    }

    void count(Milestone milestone) {
        add(milestone, 1);
    }

    void countIf(boolean isReached, Milestone milestone) {
        add(milestone, isReached ? 1 : 0);
    }

    void count(Event event) {
        if (event instanceof Event.VerdictGiven given) {
            count(milestoneOf(given.verdict().kind()));
        } else if (event instanceof Event.SnapshotOffered offer && offer.firstChunk() > 0) {
            count(Milestone.SNAPSHOT_RESUMED);
        } else if (event instanceof Event.Reclaimed) {
            count(Milestone.RECLAIMED);
        } else if (event instanceof Event.SnapshotJoined) {
            count(Milestone.SNAPSHOT_JOINED);
        } else if (event instanceof Event.TransferDiscarded(var cause) && cause == Failure.STALE) {
            count(Milestone.TRANSFER_STALE);
        } else if (event instanceof Event.SnapshotInstalled(boolean compacted)) {
            count(compacted ? Milestone.COMPACTED_INSTALLED : Milestone.SNAPSHOT_INSTALLED);
        } else if (event instanceof Event.SwitchedToCompacted) {
            count(Milestone.SWITCHED_TO_COMPACTED);
        } else if (event instanceof Event.TransferResumed(var _, var plan)) {
            count(
                    plan == Plan.TAIL
                            ? Milestone.TAIL_FETCHED
                            : plan == Plan.DIVERGED ? Milestone.TRANSFER_DIVERGED : Milestone.TRANSFER_CONTINUED);
        } else if (event instanceof Event.PayloadResumed) {
            count(Milestone.PAYLOAD_RESUMED);
        } else if (event instanceof Event.LeaseBroken) {
            count(Milestone.LEASE_BROKEN);
        } else if (event instanceof Event.SentOn) {
            count(Milestone.TRAIN_SENT_ON);
        } else if (event instanceof Event.Salvaged) {
            count(Milestone.LOG_SALVAGED);
        } else if (event instanceof Event.Following following && following.neighbour() != null) {
            count(Milestone.FOLLOWED_NEIGHBOUR);
        } else if (event instanceof Event.OldDisk) {
            count(Milestone.OLD_DISK_NOTICED);
        }
    }

    void add(Milestone milestone, long times) {
        counts.merge(milestone, times, Long::sum);
    }

    void add(Tally other) {
        other.counts.forEach(this::add);
    }

    long of(Milestone milestone) {
        return counts.getOrDefault(milestone, 0L);
    }

    long verdicts() {
        return Arrays.stream(Verdict.Kind.values())
                .map(Tally::milestoneOf)
                .mapToLong(this::of)
                .sum();
    }

    List<Milestone> neverReached(Simulation simulation) {
        return counts.keySet().stream()
                .filter(simulation::shouldReach)
                .filter(milestone -> of(milestone) == 0)
                .toList();
    }

    Map<Milestone, Long> counts() {
        return new EnumMap<>(counts);
    }

    private static Milestone milestoneOf(Verdict.Kind kind) {
        return Milestone.valueOf("VERDICT_" + kind.name());
    }
}
