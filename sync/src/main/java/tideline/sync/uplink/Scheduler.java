package tideline.sync.uplink;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.sync.Status;
import tideline.sync.local.Context;
import tideline.sync.local.Counters;
import tideline.sync.wire.Message.Queued;
import tideline.sync.wire.Peer;

/**
 * Decides which backlogs a depot sends now. The queue of a full link is in a router, where a heartbeat cannot overtake,
 * and backlogs that share a link all finish late. So it runs just enough of them to fill the link, and holds the others
 * back. Those with the fewest bytes left go first, and age raises a backlog's place.
 *
 * <p>Heartbeats, confirmations and live streams never come here. A train holds nothing back, since what it uploads may
 * be the only copy.
 */
public final class Scheduler {
    /** Each holds a message or two in memory. */
    private static final int MOST_RUNNING = 128;

    /** While urgent streams carry most of the bytes, two backlogs run beside them, and one more for so many of them. */
    private static final int URGENT_TO_A_BACKLOG = 8;

    /** A peer that is back within this time has kept its age, so that one whose link keeps breaking gets its turn. */
    private static final long AGE_KEPT_MILLIS = 30_000;

    private record Interrupted(long sinceMillis, long leftMillis) {}

    private final Context context;
    private final Counters counters;
    private final @Nullable TokenBucket statedRate;
    private final CapacityEstimator link = new CapacityEstimator();
    private final Map<Sender, Backlog> bySender = new HashMap<>();
    private final Map<String, Interrupted> interrupted = new HashMap<>();

    /** Those that have left, but whose last messages are still arriving and so count in the measurements. */
    private final Map<String, Backlog> draining = new LinkedHashMap<>();

    /** In order of rank. Replaced and never changed, since a sender may leave while they are being visited. */
    private List<Backlog> ranked = List.of();

    private long periodStartMillis;
    private long periodStartSentBytes;
    private long sentBytesPerSecond;
    private double urgentBytesPerSecond;
    private boolean awaitsTokens;

    public Scheduler(Context context, Counters counters) {
        this.context = context;
        this.counters = counters;
        periodStartMillis = context.nowMillis();
        long stated = context.tuning().uplinkBytesPerSecond();
        statedRate = stated == 0 ? null : new TokenBucket(stated, () -> counters.bytesSent, periodStartMillis);
    }

    /** Whether the sender may read and send one more message of its backlog. If not, it is pumped when it may. */
    public boolean admits(Sender sender) {
        if (!context.isDepot()) {
            return true;
        }
        Backlog backlog = bySender.get(sender);
        if (backlog == null) {
            Interrupted earlier = interrupted.remove(sender.peer().name());
            backlog = new Backlog(sender, earlier == null ? context.nowMillis() : earlier.sinceMillis());
            bySender.put(sender, backlog);
            draining.remove(sender.peer().name());
            List<Backlog> more = new ArrayList<>(ranked);
            more.add(backlog);
            choose(more);
        }
        if (backlog.isRunning() && !hasTokens()) {
            backlog.noteHeldBack();
            return false;
        }
        return backlog.isRunning();
    }

    public boolean isQueued(Sender sender) {
        return bySender.get(sender) instanceof Backlog backlog && (!backlog.isRunning() || awaitsTokens);
    }

    /** All of the sender's backlog, if it had one, is on its way. */
    public void finish(Sender sender) {
        if (bySender.remove(sender) instanceof Backlog backlog) {
            draining.put(sender.peer().name(), backlog);
            backlog.run(false);
            backlog.setPlace(0, 0);
            choose(ranked.stream().filter(other -> !other.equals(backlog)).toList());
        }
    }

    /** The sender's stream has ended. */
    public void interrupt(Sender sender) {
        if (bySender.get(sender) instanceof Backlog backlog) {
            interrupted.put(sender.peer().name(), new Interrupted(backlog.sinceMillis, context.nowMillis()));
            finish(sender);
        }
    }

    /** Called twice a second. Measures the period that has passed, and tells those that wait where they stand. */
    public void tick() {
        long nowMillis = context.nowMillis();
        measure(Math.max(1, nowMillis - periodStartMillis));
        periodStartMillis = nowMillis;
        interrupted.values().removeIf(each -> nowMillis - each.leftMillis() > AGE_KEPT_MILLIS);
        choose(ranked);
        ranked.forEach(Backlog::beginPeriod);
        for (int i = 0, place = 0; i < ranked.size(); i++) {
            boolean runs = ranked.get(i).isRunning();
            place += runs ? 0 : 1;
            ranked.get(i).setPlace(runs ? 0 : place, runs ? 0 : millisToSend(ranked.subList(0, i)));
        }
        // One at a time, so that each hears of the other depots' queues as the last one's move has left them.
        ranked.reversed().stream()
                .filter(backlog -> backlog.startsInMillis() > Queued.LEAST_GAIN_MILLIS)
                .min(Comparator.comparingLong(Backlog::invitedMillis))
                .ifPresent(backlog -> backlog.inviteToLookElsewhere(nowMillis));
    }

    /** How long a train that came now would wait. Until some do wait, the link's capacity may be far more than it seems. */
    public long newcomersWaitMillis() {
        return urgentFillsLink() || ranked.stream().anyMatch(backlog -> !backlog.isRunning())
                ? millisToSend(ranked)
                : 0;
    }

    /**
     * How fast a peer's link would carry a backlog if no other were being sent. Where that is in doubt, it errs high.
     * Empty while the peer is waiting, when there is nothing to tell it by.
     *
     * @param measured in bytes a second, by the peer, which cannot tell its own link from a share of the depot's
     */
    public OptionalDouble ownLinkRate(Peer peer, double measured) {
        Backlog backlog = ranked.stream()
                .filter(each -> each.sender.peer().equals(peer))
                .findFirst()
                .orElse(null);
        if (backlog != null && !backlog.isRunning()) {
            return OptionalDouble.empty();
        }
        // Behind a crowd of urgent streams, nothing shows how fast a backlog could go.
        double whole = link.capacity() + urgentBytesPerSecond;
        return OptionalDouble.of(link.ownRate(measured, urgentFillsLink() ? whole : 0, (double) sentBytesPerSecond));
    }

    public Status.Uplink describe() {
        long stated = context.tuning().uplinkBytesPerSecond();
        return new Status.Uplink(
                stated == 0 ? null : stated,
                sentBytesPerSecond,
                ranked.stream()
                        .map(backlog -> new Status.Backlog(
                                backlog.sender.peer().name(),
                                backlog.sender.bytesLeft(),
                                (long) backlog.bytesPerSecond(),
                                backlog.place() == 0 ? null : backlog.place(),
                                backlog.place() == 0 ? null : backlog.startsInMillis() / 1000))
                        .toList());
    }

    private void measure(long periodMillis) {
        sentBytesPerSecond =
                (2 * sentBytesPerSecond + (counters.bytesSent - periodStartSentBytes) * 1000 / periodMillis) / 3;
        periodStartSentBytes = counters.bytesSent;
        List<Backlog> steady = new ArrayList<>();
        List<Backlog> all =
                Stream.concat(ranked.stream(), draining.values().stream()).toList();
        double total = 0;
        double squares = 0;
        urgentBytesPerSecond = 0;
        for (Backlog backlog : all) {
            boolean ranThroughout = backlog.measure(periodMillis);
            double rate = backlog.bytesPerSecond();
            if (backlog.sender.isUrgent()) {
                urgentBytesPerSecond += rate;
            } else {
                total += rate;
                squares += rate * rate;
                if (ranThroughout) {
                    steady.add(backlog);
                }
            }
        }
        draining.values().removeIf(backlog -> backlog.bytesPerSecond() == 0 || backlog.sender.isUrgent());
        double sum = total;
        if (total > 0 && !steady.isEmpty()) {
            link.add(new CapacityEstimator.Sample(total, squares / total));
        }
        steady.forEach(backlog -> backlog.weighAgainst(link.uncrowdedRate()));
        if (Boolean.getBoolean("tideline.trace") && !ranked.isEmpty()) {
            System.out.printf(
                    "TRACE %s %.1f total %.3g typ %.3g cap %.3g p %.3g k %d run %d of %d crowd %.2f %s%n",
                    context.name(),
                    context.nowMillis() / 1e3,
                    total,
                    squares / sum,
                    link.capacity(),
                    link.uncrowdedRate(),
                    link.transfers(),
                    ranked.stream().filter(Backlog::isRunning).count(),
                    ranked.size(),
                    link.uncrowdedRate() * sum / squares,
                    steady.stream()
                            .limit(12)
                            .map(b -> "%.2g".formatted(b.bytesPerSecond()))
                            .toList());
        }
    }

    private void choose(List<Backlog> backlogs) {
        long nowMillis = context.nowMillis();
        // A delta that is longer than this will probably be compacted once it runs, and be shorter for it.
        double mostBytes = link.uncrowdedRate() * context.tuning().longestDeltaMillis() / 1000;
        ranked = backlogs.stream()
                .sorted(Comparator.comparing((Backlog backlog) -> !backlog.sender.isUrgent())
                        .thenComparingDouble(backlog -> backlog.rank(nowMillis, mostBytes)))
                .toList();
        long urgent =
                ranked.stream().filter(backlog -> backlog.sender.isUrgent()).count();
        long room = urgentFillsLink() ? Math.min(link.transfers(), 2 + urgent / URGENT_TO_A_BACKLOG) : link.transfers();
        double load = 0;
        int running = 0;
        for (Backlog backlog : ranked) {
            boolean wasRunning = backlog.isRunning();
            boolean isUrgent = backlog.sender.isUrgent();
            backlog.run(isUrgent || (load + backlog.weight() / 2 < room && running < MOST_RUNNING));
            if (backlog.isRunning() && !wasRunning) {
                context.changed();
            }
            load += isUrgent ? 0 : backlog.weight();
            running += isUrgent || !backlog.isRunning() ? 0 : 1;
        }
    }

    /** Until there is room for one more. By then those that are running now will be about half done, on average. */
    private long millisToSend(List<Backlog> ahead) {
        double bytes = ahead.stream()
                .mapToDouble(backlog -> backlog.weight()
                        * backlog.sender.bytesLeft()
                        * (backlog.isRunning() && !backlog.sender.isUrgent() ? 0.5 : 1))
                .sum();
        double rate = link.capacity() + urgentBytesPerSecond;
        return rate == 0 ? 0 : (long) (1000 * bytes / rate);
    }

    private boolean urgentFillsLink() {
        return urgentBytesPerSecond > link.capacity();
    }

    private boolean hasTokens() {
        if (statedRate == null || awaitsTokens) {
            return !awaitsTokens;
        }
        long reading =
                ranked.stream().filter(backlog -> backlog.sender.isReading()).count();
        long waitMillis = statedRate.millisUntilRoom(reading * context.tuning().readBytes(), context.nowMillis());
        if (waitMillis > 0) {
            awaitsTokens = true;
            context.loop().schedule(waitMillis, () -> {
                awaitsTokens = false;
                ranked.forEach(backlog -> backlog.sender.pump());
            });
        }
        return !awaitsTokens;
    }
}
