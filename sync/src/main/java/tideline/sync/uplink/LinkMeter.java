package tideline.sync.uplink;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import tideline.sync.wire.Message.Queued;

/** Measures what crosses a depot's link, period by period, and says from that how much more it has room for. */
final class LinkMeter {
    /** So many urgent streams may be filling the link among themselves, which nothing can be stopped to find out. */
    private static final int URGENT_CROWD = 4;

    /** TCP shares a full link unevenly, but one that gets this many times less than its share has a limit of its own. */
    private static final double FAR_BELOW = 4;

    /** If one in so many receivers is busy, the link is not full, and half as many again are let run. */
    private static final int BUSY_ONE_IN = 3;

    /** But not once each gets less than this share of the uncrowded rate: trains that start cold are busy on a full link too. */
    private static final double BUSY_LEAST_SHARE = 0.5;

    /** A peer's own measure of its rate reaches back about this far. */
    private static final long DOUBT_MILLIS = 10_000;

    /** After a backlog's last report, the bytes that it never reports may fill the link for about this long. */
    private static final long HANDOVER_MILLIS = 2_000;

    /** One that fell behind with a crowd owes its gap to load, even once it is the last, and is not compacted for this long. */
    private static final long STRAGGLING_MILLIS = 300_000;

    private static final double AS_FULL_FROM = 0.8;

    /** The share of each period in {@link #crowdsRate}. Messages go out in lumps, so it is small. */
    private static final double CROWDS_RATE_GAIN = 0.05;

    /** From one period to the next, which halves a peak in about half a minute. */
    private static final double PEAK_KEPT = 0.99;

    private record RecentRate(double bytesPerSecond, long atMillis) {
        RecentRate then(RecentRate latest) {
            return new RecentRate((3 * bytesPerSecond + latest.bytesPerSecond) / 4, latest.atMillis);
        }
    }

    /** By peer, of the streams that have been urgent within the time that a peer's own measure reaches back. */
    private final Map<String, RecentRate> urgentRates = new LinkedHashMap<>();

    private final LongSupplier sentBytes;
    private final long statedRate;

    /** Of the trains' backlogs alone. Urgent streams cannot be stopped for a probe, so they count as other traffic. */
    private final CapacityEstimator backlogs = new CapacityEstimator();

    /** By peer, those that have left the schedule but whose last messages are still arriving. */
    private final Map<String, ScheduledBacklog> draining = new LinkedHashMap<>();

    private long periodStartMillis;
    private long periodStartSentBytes;
    private long sentBytesPerSecond;
    private double urgentBytesPerSecond;
    private int urgentStreams;

    /** How many should run, because too many of those that did were waiting for their receivers. Often none. */
    private int roomForBusyPeers;

    /** These outlast a spell in which the depot itself is short of cores, and everything seems slow. */
    private double peakSentRate;

    private double peakUncrowdedRate;
    private long handoverUntilMillis = Long.MIN_VALUE;
    private long crowdedUntilMillis = Long.MIN_VALUE;

    private long urgentCrowdUntilMillis = Long.MIN_VALUE;

    /** What the link carried while the last such crowd was filling it. */
    private double crowdsRate;

    /** Of everything, over about as long as a peer's own measure reaches back. */
    private double longSentRate;

    /** While any live stream has lagged lately, and how many did at once. */
    private long lateUntilMillis = Long.MIN_VALUE;

    private int mostLateStreams;

    /** Backlogs that take over a full link from a crowd have never had it to themselves, however steady their rates. */
    private long stillFullUntilMillis = Long.MIN_VALUE;

    /** @param statedRate in bytes a second, or 0 if the operator gave none */
    LinkMeter(LongSupplier sentBytes, long statedRate, long nowMillis) {
        this.statedRate = statedRate;
        this.sentBytes = sentBytes;
        periodStartMillis = nowMillis;
    }

    void onJoined(ScheduledBacklog backlog) {
        draining.remove(backlog.sender.peer().name());
    }

    void onLeft(ScheduledBacklog backlog) {
        draining.put(backlog.sender.peer().name(), backlog);
    }

    void endPeriod(List<ScheduledBacklog> scheduled, StreamCount streams, long nowMillis) {
        long periodMillis = Math.max(1, nowMillis - periodStartMillis);
        long sent = sentBytes.getAsLong() - periodStartSentBytes;
        sentBytesPerSecond = (2 * sentBytesPerSecond + 1000 * sent / periodMillis) / 3;
        periodStartSentBytes += sent;
        periodStartMillis = nowMillis;

        List<ScheduledBacklog> all = new ArrayList<>(scheduled);
        all.addAll(draining.values());
        all.forEach(backlog -> backlog.measure(periodMillis));
        if (!draining.isEmpty()) {
            handoverUntilMillis = nowMillis + HANDOVER_MILLIS;
        }
        draining.values().removeIf(backlog -> backlog.bytesPerSecond() == 0 || backlog.isUrgent());

        List<ScheduledBacklog> urgent =
                all.stream().filter(ScheduledBacklog::isUrgent).toList();
        urgentStreams = urgent.size();
        urgentRates.values().removeIf(rate -> nowMillis - rate.atMillis() > DOUBT_MILLIS);
        urgent.forEach(backlog -> urgentRates.merge(
                backlog.sender.peer().name(), new RecentRate(backlog.bytesPerSecond(), nowMillis), RecentRate::then));
        double latest =
                urgent.stream().mapToDouble(ScheduledBacklog::bytesPerSecond).sum();
        urgentBytesPerSecond = urgent.isEmpty() ? 0 : Math.max(latest, (2 * urgentBytesPerSecond + latest) / 3);
        estimateFrom(all.stream().filter(backlog -> !backlog.isUrgent()).toList());

        peakSentRate = Math.max(PEAK_KEPT * peakSentRate, Math.max((double) sentBytesPerSecond, backlogs.capacity()));
        peakUncrowdedRate = Math.max(PEAK_KEPT * peakUncrowdedRate, backlogs.uncrowdedRate());
        if (scheduled.size() > 1 && backlogs.isCrowded()) {
            crowdedUntilMillis = nowMillis + DOUBT_MILLIS;
        }
        watchForCrowd(streams, scheduled.size(), nowMillis);
    }

    /** How many whole transfers should run beside the urgent streams. */
    double room() {
        return Math.max(backlogs.transfers(), roomForBusyPeers);
    }

    /** Whether a probe is on, and enough is left to send for what it finds to be of use. */
    boolean isProbeWorthwhile(double bytesLeft) {
        return backlogs.isProbing() && millisToCarry(bytesLeft) > DOUBT_MILLIS;
    }

    /** Once all that is left comes to less than this, a backlog that still waited would end alone, on a half idle link. */
    double lastCallBytes(ScheduledBacklog backlog) {
        return backlogs.usualTransfers() * backlog.sender.bytesLeft();
    }

    /**
     * The share of a whole transfer that a backlog fills: little if its link is slow, or its peer has stalled. Those that wait
     * for the depot to filter them fill none, and share that work only if they run together.
     */
    double weightOf(ScheduledBacklog backlog) {
        return backlog.isLimitedByFiltering() ? 0 : Math.min(1, backlog.demand() / backlogs.wholeRate());
    }

    /**
     * How fast a backlog would go if it had the link to itself. Where that is in doubt, it errs high.
     *
     * @param measured the rate that it gets, in bytes a second
     * @param wasLive whether it is a live stream that has fallen behind
     */
    double ownRate(String peer, double measured, boolean wasLive) {
        // However few the urgent streams, it may be getting no more than they leave.
        double takenByOthers = urgentRates.entrySet().stream()
                .filter(each -> !each.getKey().equals(peer) && each.getValue().bytesPerSecond() < FAR_BELOW * measured)
                .mapToDouble(each -> each.getValue().bytesPerSecond())
                .sum();
        // Live streams that lag by a few large messages report nothing, and show only in what the link has carried.
        boolean mayShareWithLate = !wasLive
                && periodStartMillis < lateUntilMillis
                && longSentRate - measured < FAR_BELOW * measured * mostLateStreams;
        double shared = Math.max(measured + takenByOthers, mayShareWithLate ? longSentRate : 0);
        return Math.max(rateAmongBacklogs(measured, wasLive), shared);
    }

    private double rateAmongBacklogs(double measured, boolean wasLive) {
        if (periodStartMillis < urgentCrowdUntilMillis + (wasLive ? STRAGGLING_MILLIS : 0)) {
            return Math.max(measured, peakSentRate);
        }
        boolean isStillFull = periodStartMillis < stillFullUntilMillis;
        boolean isInDoubt = isStillFull || periodStartMillis < crowdedUntilMillis || backlogs.isProbing();
        if (!isInDoubt || FAR_BELOW * measured < backlogs.typicalRate()) {
            return measured;
        }
        return Math.max(measured, isStillFull || backlogs.mayOneFillIt() ? peakSentRate : peakUncrowdedRate);
    }

    double uncrowdedRate() {
        return backlogs.uncrowdedRate();
    }

    long millisToCarry(double bytes) {
        return capacity() == 0 ? 0 : Math.min((long) (1000 * bytes / capacity()), Queued.INDEFINITE_MILLIS - 1);
    }

    /** Of everything, over the last few periods. */
    long sentBytesPerSecond() {
        return sentBytesPerSecond;
    }

    private void watchForCrowd(StreamCount streams, int scheduled, long nowMillis) {
        // A stream leaves the schedule once it is near the log's end, and on a narrow link still fills it for a while.
        int lagging = Math.max(urgentStreams, streams.late());
        longSentRate += CROWDS_RATE_GAIN * ((double) sentBytesPerSecond - longSentRate);
        if (lagging > 0) {
            mostLateStreams = Math.max(lagging, nowMillis < lateUntilMillis ? mostLateStreams : 0);
            lateUntilMillis = nowMillis + DOUBT_MILLIS;
        }
        int keepingUp = streams.all() - scheduled - (lagging - urgentStreams);
        // A few that lag on weak links of their own, while most keep up, say nothing of the depot's.
        if (lagging >= URGENT_CROWD && (lagging > keepingUp || 2 * urgentBytesPerSecond > peakSentRate)) {
            boolean isNew = nowMillis >= urgentCrowdUntilMillis;
            crowdsRate += (isNew ? 1 : CROWDS_RATE_GAIN) * ((double) sentBytesPerSecond - crowdsRate);
            urgentCrowdUntilMillis = nowMillis + DOUBT_MILLIS;
        }
        boolean isAsFull = scheduled > 1 && (double) sentBytesPerSecond > AS_FULL_FROM * crowdsRate;
        if (isAsFull && nowMillis < Math.max(urgentCrowdUntilMillis, stillFullUntilMillis)) {
            stillFullUntilMillis = Math.min(nowMillis + DOUBT_MILLIS, urgentCrowdUntilMillis + STRAGGLING_MILLIS);
        }
    }

    private double capacity() {
        double measured = backlogs.capacity() + urgentBytesPerSecond;
        // A low stated rate is kept by sending a large message and then pausing, so any one period says little.
        return statedRate == 0 ? measured : Math.clamp(measured, statedRate / 2.0, (double) statedRate);
    }

    private void estimateFrom(List<ScheduledBacklog> measured) {
        double total = 0;
        double squares = 0;
        double fastest = 0;
        for (ScheduledBacklog backlog : measured) {
            total += backlog.bytesPerSecond();
            fastest = Math.max(fastest, backlog.bytesPerSecond());
            squares += backlog.bytesPerSecond() * backlog.bytesPerSecond();
        }
        List<ScheduledBacklog> steady =
                measured.stream().filter(ScheduledBacklog::ranWholePeriod).toList();
        // Receivers that share their cores slow each other down just as a full link would, but then bytes wait for
        // them.
        long busy = steady.stream().filter(ScheduledBacklog::isLimitedByPeer).count();
        boolean isWorthMore = backlogs.typicalRate() >= BUSY_LEAST_SHARE * backlogs.uncrowdedRate();
        roomForBusyPeers = isWorthMore && BUSY_ONE_IN * busy >= steady.size() ? Math.ceilDiv(3 * steady.size(), 2) : 0;
        // While the depot cannot read fast enough, the little that arrives says nothing about its link.
        if (total > 0 && !steady.stream().allMatch(ScheduledBacklog::isLimitedBySource)) {
            backlogs.add(
                    new CapacityEstimator.Sample(total, squares / total, fastest),
                    periodStartMillis < handoverUntilMillis);
        }
        measured.forEach(backlog -> backlog.reviseDemand(backlogs.wholeRate()));
    }
}
