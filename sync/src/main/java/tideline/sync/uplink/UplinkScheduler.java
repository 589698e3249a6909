package tideline.sync.uplink;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import tideline.sync.host.Environment;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.wire.Message.Queued;
import tideline.sync.wire.Peer;

/**
 * Decides which backlogs a depot sends now. The queue of a full link is in a router, where a heartbeat cannot overtake,
 * and backlogs that share a link all finish late. So it runs just enough of them to fill the link, and holds the others
 * back. Those with the fewest bytes left go first, and age raises a backlog's place.
 *
 * <p>Heartbeats, confirmations and live streams that keep up never come here. Those that fall behind, and streams to
 * other depots, are <em>urgent</em>: they always run. A train holds nothing back, since it may upload the only copy.
 *
 * <p>How many fill the link is an estimate, and nobody's progress depends on it. Each backlog that waits is given a
 * short <em>trial</em> now and then, and goes on for as long as it is clearly faster than those that were chosen.
 */
public final class UplinkScheduler {
    /** One in so many of those that wait may be on trial at a time. */
    private static final int WAITING_TO_A_TRIAL = 4;

    /** While some backlog will end within this time, trials come as much later. They would only bring back equal shares. */
    private static final long MOVING_QUEUE_MILLIS = 20_000;

    /** Bytes are reported in lumps, so one period without any does not show that the queue has stopped. */
    private static final long LUMP_MILLIS = 3_000;

    /** A peer that is back within this time has kept its age, so that one whose link keeps breaking gets its turn. */
    private static final long AGE_KEPT_MILLIS = 30_000;

    /** A backlog that takes less than this share of a whole one runs whatever its rank, since stopping it frees nothing. */
    private static final double SLIGHT_WEIGHT = 0.15;

    /** One more runs while there is room for this much of it. */
    private static final double LEAST_ROOM = 0.5;

    /** Each small step may unpack a large block. And where it takes more than these to fill the link, their own are the limit. */
    private static final int MOST_IN_SMALL_STEPS = 10;

    /**
     * Snapshots get one part in so many of the stated rate, whatever else is sent. A peer that waits for a snapshot is sent
     * new writes as parcels, which could otherwise use up the rate, and so keep it waiting for ever.
     */
    private static final int SNAPSHOTS_ONE_IN = 10;

    private record Interrupted(ScheduledBacklog backlog, long leftMillis) {}

    private final Environment env;
    private final @Nullable TokenBucket statedRate;
    private final @Nullable TokenBucket snapshotsFloor;
    private final LinkMeter link;
    private final Map<BacklogSender, ScheduledBacklog> bySender = new HashMap<>();
    private final Map<String, Interrupted> interrupted = new HashMap<>();

    /** In order of rank. Replaced and never changed, since a sender may leave while they are being visited. */
    private List<ScheduledBacklog> ranked = List.of();

    /** Of the backlogs that are not urgent. */
    private int runningCount;

    private boolean awaitsTokens;
    private boolean isResumeScheduled;
    private long movingUntilMillis = Long.MIN_VALUE;
    private final ReadTurns reads = new ReadTurns();

    public UplinkScheduler(Environment env) {
        this.env = env;
        long stated = env.tuning().uplinkBytesPerSecond();
        link = new LinkMeter(() -> env.counters().bytesSent, stated, env.nowMillis());
        statedRate = stated == 0 ? null : new TokenBucket(stated, () -> env.counters().bytesSent, env.nowMillis());
        snapshotsFloor = stated == 0
                ? null
                : new TokenBucket(
                        Math.ceilDiv(stated, SNAPSHOTS_ONE_IN),
                        () -> env.counters().snapshotBytesSent,
                        env.nowMillis());
    }

    /** Whether the sender may read and send one more message of its backlog. If not, it is pumped when it may. */
    public boolean admits(BacklogSender sender) {
        if (!env.isDepot()) {
            return true;
        }
        ScheduledBacklog backlog = bySender.get(sender);
        boolean isNew = backlog == null;
        if (backlog == null) {
            Interrupted earlier = interrupted.remove(sender.peer().name());
            backlog = earlier == null
                    ? new ScheduledBacklog(sender, env.nowMillis())
                    : earlier.backlog().continuedBy(sender);
            bySender.put(sender, backlog);
            link.onJoined(backlog);
            List<ScheduledBacklog> more = new ArrayList<>(ranked);
            more.add(backlog);
            choose(more);
        }
        if ((isNew || !backlog.isRunning()) && goesInSmallSteps(sender)) {
            sender.startSlowly();
        }
        if (backlog.isRunning() && !hasTokens() && !isBelowFloor(sender)) {
            backlog.noteHeldBack();
            return false;
        }
        return backlog.isRunning() && reads.take(sender);
    }

    /**
     * Whether the sender should have little on the way, since it is one of a few that share the link and may be stopped at
     * any moment. What it has left on the way by then holds up the confirmations of its peer's own writes. Small
     * slices pack badly, so those grow by a rule of their own.
     */
    public boolean goesInSmallSteps(BacklogSender sender) {
        return ranked.size() > 1
                && !sender.isFiltered()
                && runningCount <= MOST_IN_SMALL_STEPS
                && bySender.get(sender) instanceof ScheduledBacklog backlog
                && !backlog.isUrgent();
    }

    /** A sender has finished reading a message. */
    public void onRead() {
        // The read may have taken far less than was set aside for it.
        resumeAfterTokens();
        reads.wake();
    }

    public boolean isQueued(BacklogSender sender) {
        return bySender.get(sender) instanceof ScheduledBacklog backlog && (!backlog.isRunning() || awaitsTokens);
    }

    /** All of the sender's backlog, if it had one, is on its way. */
    public void finish(BacklogSender sender) {
        if (bySender.remove(sender) instanceof ScheduledBacklog backlog) {
            reads.forget(sender);
            link.onLeft(backlog);
            backlog.leave();
            choose(ranked.stream().filter(other -> !other.equals(backlog)).toList());
        }
    }

    /** The sender's stream has ended. */
    public void interrupt(BacklogSender sender) {
        if (bySender.get(sender) instanceof ScheduledBacklog backlog) {
            interrupted.put(sender.peer().name(), new Interrupted(backlog, env.nowMillis()));
            finish(sender);
        }
    }

    /** Called twice a second. Measures the period that has passed, and tells those that wait where they stand. */
    public void onTimer(StreamCount streams) {
        long nowMillis = env.nowMillis();
        link.endPeriod(ranked, streams, nowMillis);
        interrupted.values().removeIf(each -> nowMillis - each.leftMillis() > AGE_KEPT_MILLIS);
        reviewTrials(nowMillis);
        choose(ranked);
        reads.wake();
        ranked.forEach(ScheduledBacklog::beginPeriod);
        tellPlaces();
        // One at a time, so that each hears of the other depots' queues as the last one's move has left them.
        ranked.reversed().stream()
                .filter(backlog -> backlog.startsInMillis() > Queued.LEAST_GAIN_MILLIS)
                .min(Comparator.comparingLong(ScheduledBacklog::invitedMillis))
                .ifPresent(backlog -> backlog.inviteToLookElsewhere(nowMillis));
    }

    /** How long a train that came now would wait. It is taken to fare like the one that has waited longest for cores. */
    public long newcomersWaitMillis() {
        return ranked.stream()
                .mapToLong(ScheduledBacklog::waitedForCoresMillis)
                .reduce(newcomersWaitForLinkMillis(), Math::max);
    }

    /** Until some do wait, only the urgent are in its way. */
    private long newcomersWaitForLinkMillis() {
        boolean hasQueue = !ranked.stream().allMatch(ScheduledBacklog::isRunning);
        return link.millisToCarry(ranked.stream()
                .filter(backlog -> hasQueue || backlog.isUrgent())
                // Several run at once, and the first to finish makes room. By then the others are about half done.
                .mapToDouble(backlog -> bytesInTheWay(backlog) * (backlog.isRunning() && !backlog.isUrgent() ? 0.5 : 1))
                .sum());
    }

    /**
     * How fast a peer's link would carry a backlog if no other were being sent. Empty while there is nothing to tell
     * it by, because the peer is waiting or has only just been let go on.
     *
     * @param measured in bytes a second, by the peer, which cannot tell its own link from a share of the depot's
     * @param hasBeenLive whether its stream had caught up, before it fell behind
     */
    public OptionalDouble ownLinkRate(Peer peer, double measured, boolean hasBeenLive) {
        List<ScheduledBacklog> own =
                ranked.stream().filter(each -> each.sender.peer().equals(peer)).toList();
        // A live stream that is not here has been sent all that it lacked, whatever its peer thought when it asked.
        if ((hasBeenLive && own.isEmpty()) || !own.stream().allMatch(ScheduledBacklog::hasFreshRate)) {
            return OptionalDouble.empty();
        }
        // The peer's measure reaches some seconds back, perhaps to a crowd that has just gone.
        double delivered =
                own.stream().mapToDouble(ScheduledBacklog::provenBytesPerSecond).sum();
        return OptionalDouble.of(Math.max(delivered, link.ownRate(peer.name(), measured, hasBeenLive)));
    }

    public ReplicaStatus.Uplink describe() {
        long stated = env.tuning().uplinkBytesPerSecond();
        return new ReplicaStatus.Uplink(
                stated == 0 ? null : stated,
                link.sentBytesPerSecond(),
                ranked.stream().map(ScheduledBacklog::describe).toList());
    }

    private void choose(List<ScheduledBacklog> backlogs) {
        long nowMillis = env.nowMillis();
        // A delta that is longer than this will probably be compacted once it runs, and be shorter for it.
        double mostBytes = link.uncrowdedRate() * env.tuning().longestDeltaMillis() / 1000;
        // Each is ranked once, since a rank reads the log, which other threads may change in the middle of the sort.
        ranked = backlogs.stream()
                .map(backlog -> Map.entry(backlog.isUrgent() ? -1 : backlog.rank(nowMillis, mostBytes), backlog))
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
        double room = link.room();
        double bytesLeft = ranked.stream().mapToDouble(this::bytesInTheWay).sum();
        boolean callsLast = !link.isProbeWorthwhile(bytesLeft);
        for (ScheduledBacklog backlog : ranked) {
            double weight = link.weightOf(backlog);
            boolean isChosen = backlog.isUrgent()
                    || LEAST_ROOM * weight < room
                    || weight < SLIGHT_WEIGHT
                    || (callsLast && bytesLeft < link.lastCallBytes(backlog));
            if (isChosen) {
                backlog.trial.noteChosen(nowMillis);
            }
            boolean runs = isChosen || backlog.trial.isOn();
            if (runs && !backlog.isRunning()) {
                env.changed();
            }
            backlog.run(runs);
            room -= backlog.isUrgent() ? 0 : weight;
        }
        runningCount = (int) ranked.stream()
                .filter(backlog -> backlog.isRunning() && !backlog.isUrgent())
                .count();
    }

    private void tellPlaces() {
        double bytesAhead = 0;
        // When a backlog starts, as many as run now will be running beside it, and will be about half done.
        Deque<Double> beside = new ArrayDeque<>();
        double bytesBeside = 0;
        int waiting = 0;
        for (ScheduledBacklog backlog : ranked) {
            double own = bytesInTheWay(backlog);
            if (backlog.isRunning()) {
                long millis = backlog.waitForCoresMillis();
                backlog.setPlace(millis == 0 ? 0 : ++waiting, millis);
            } else {
                backlog.setPlace(++waiting, link.millisToCarry(Math.max(0, bytesAhead - bytesBeside / 2)));
                bytesBeside -= beside.isEmpty() ? 0 : beside.remove();
            }
            bytesAhead += own;
            if (!backlog.isUrgent()) {
                beside.add(own);
                bytesBeside += own;
            }
        }
    }

    /** How much of the link's time a backlog will take from the others, in bytes. */
    private double bytesInTheWay(ScheduledBacklog backlog) {
        return link.weightOf(backlog) * backlog.sender.bytesLeft();
    }

    private void reviewTrials(long nowMillis) {
        List<ScheduledBacklog> chosen = ranked.stream()
                .filter(backlog -> backlog.isRunning() && !backlog.isUrgent() && !backlog.trial.isOn())
                .toList();
        double usualRate = chosen.stream()
                .mapToDouble(ScheduledBacklog::bytesPerSecond)
                .average()
                .orElse(0);
        ranked.forEach(backlog -> backlog.trial.review(backlog.bytesPerSecond(), usualRate, nowMillis));
        if (chosen.stream().anyMatch(backlog -> backlog.endsWithin(MOVING_QUEUE_MILLIS))) {
            movingUntilMillis = nowMillis + LUMP_MILLIS;
        }
        // A depot that cannot read as fast as those take it would only be slower for more.
        if (!chosen.isEmpty() && chosen.stream().allMatch(ScheduledBacklog::isLimitedBySource)) {
            return;
        }

        long waiting = ranked.stream().filter(backlog -> !backlog.isRunning()).count();
        long unproven = ranked.stream()
                .filter(backlog -> backlog.trial.isUnproven(nowMillis))
                .count();
        ranked.stream()
                .filter(backlog -> !backlog.isRunning())
                .map(backlog -> backlog.trial)
                .filter(trial ->
                        trial.dueMillis() <= nowMillis - (nowMillis < movingUntilMillis ? MOVING_QUEUE_MILLIS : 0))
                .sorted(Comparator.comparingLong(TrialTurn::dueMillis))
                .limit(Math.max(0, Math.ceilDiv(waiting + unproven, WAITING_TO_A_TRIAL) - unproven))
                .forEach(trial -> trial.begin(nowMillis));
    }

    private boolean isBelowFloor(BacklogSender sender) {
        return sender.isSnapshot()
                && snapshotsFloor != null
                && snapshotsFloor.millisUntilRoom(0, env.nowMillis()) == 0
                && ranked.stream().noneMatch(each -> each.sender.isSnapshot() && each.sender.isReading());
    }

    private boolean hasTokens() {
        if (statedRate == null || awaitsTokens) {
            return !awaitsTokens;
        }
        long reading =
                ranked.stream().filter(backlog -> backlog.sender.isReading()).count();
        long waitMillis = statedRate.millisUntilRoom(reading * env.tuning().readBytes(), env.nowMillis());
        awaitsTokens = waitMillis > 0;
        if (awaitsTokens && !isResumeScheduled) {
            isResumeScheduled = true;
            env.loop().schedule(waitMillis, () -> {
                isResumeScheduled = false;
                resumeAfterTokens();
            });
        }
        return !awaitsTokens;
    }

    private void resumeAfterTokens() {
        if (awaitsTokens) {
            awaitsTokens = false;
            ranked.forEach(backlog -> backlog.sender.pump());
        }
    }
}
