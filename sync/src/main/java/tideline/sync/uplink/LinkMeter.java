package tideline.sync.uplink;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** Measures what crosses a depot's link, period by period, and says from that how much more it has room for. */
final class LinkMeter {
    /** While urgent streams carry most of the bytes, two backlogs run beside them, and one more for so many of them. */
    private static final int URGENT_TO_A_BACKLOG = 16;

    private final LongSupplier sentBytes;

    /** Of the trains' backlogs alone. Urgent streams cannot be stopped for a probe, so they count as other traffic. */
    private final CapacityEstimator backlogs = new CapacityEstimator();

    /** By peer, those that have left the schedule but whose last messages are still arriving. */
    private final Map<String, Backlog> draining = new LinkedHashMap<>();

    private long periodStartMillis;
    private long periodStartSentBytes;
    private long sentBytesPerSecond;
    private double urgentBytesPerSecond;
    private int urgentStreams;

    LinkMeter(LongSupplier sentBytes, long nowMillis) {
        this.sentBytes = sentBytes;
        periodStartMillis = nowMillis;
    }

    void onJoined(Backlog backlog) {
        draining.remove(backlog.sender.peer().name());
    }

    void onLeft(Backlog backlog) {
        draining.put(backlog.sender.peer().name(), backlog);
    }

    void endPeriod(List<Backlog> scheduled, long nowMillis) {
        long periodMillis = Math.max(1, nowMillis - periodStartMillis);
        long sent = sentBytes.getAsLong() - periodStartSentBytes;
        sentBytesPerSecond = (2 * sentBytesPerSecond + 1000 * sent / periodMillis) / 3;
        periodStartSentBytes += sent;
        periodStartMillis = nowMillis;

        List<Backlog> all = new ArrayList<>(scheduled);
        all.addAll(draining.values());
        all.forEach(backlog -> backlog.measure(periodMillis));
        draining.values().removeIf(backlog -> backlog.bytesPerSecond() == 0 || backlog.isUrgent());

        List<Backlog> urgent = all.stream().filter(Backlog::isUrgent).toList();
        urgentStreams = urgent.size();
        urgentBytesPerSecond =
                urgent.stream().mapToDouble(Backlog::bytesPerSecond).sum();
        estimateFrom(all.stream().filter(backlog -> !backlog.isUrgent()).toList());
    }

    /** How many whole transfers should run beside the urgent streams. */
    int room() {
        if (urgentFillsLink()) {
            return Math.min(backlogs.transfers(), 2 + urgentStreams / URGENT_TO_A_BACKLOG);
        }
        // A surplus would be taken from the urgent streams.
        boolean crowdsUrgent = backlogs.isCrowded() && !backlogs.isSlowByItself(urgentBytesPerSecond);
        return crowdsUrgent
                ? Math.clamp(Math.round(backlogs.filling()), 1, backlogs.transfers())
                : backlogs.transfers();
    }

    /**
     * How fast a backlog would go if it had the link to itself. Where that is in doubt, it errs high.
     *
     * @param measured the rate that it gets, in bytes a second
     */
    double ownRate(double measured) {
        if (backlogs.isSlowByItself(measured)) {
            return measured;
        }
        if (urgentFillsLink() || backlogs.mayOneFillIt()) {
            return Math.max(measured, Math.max(capacity(), (double) sentBytesPerSecond));
        }
        return backlogs.isCrowded() ? Math.max(measured, backlogs.uncrowdedRate()) : measured;
    }

    double uncrowdedRate() {
        return backlogs.uncrowdedRate();
    }

    long millisToCarry(double bytes) {
        return capacity() == 0 ? 0 : (long) (1000 * bytes / capacity());
    }

    boolean urgentFillsLink() {
        return urgentBytesPerSecond > backlogs.capacity();
    }

    /** Of everything, over the last few periods. */
    long sentBytesPerSecond() {
        return sentBytesPerSecond;
    }

    private double capacity() {
        return backlogs.capacity() + urgentBytesPerSecond;
    }

    private void estimateFrom(List<Backlog> measured) {
        double total = 0;
        double squares = 0;
        for (Backlog backlog : measured) {
            total += backlog.bytesPerSecond();
            squares += backlog.bytesPerSecond() * backlog.bytesPerSecond();
        }
        List<Backlog> steady = measured.stream().filter(Backlog::ranWholePeriod).toList();
        if (total > 0 && !steady.isEmpty()) {
            backlogs.add(new CapacityEstimator.Sample(total, squares / total));
        }
        steady.forEach(backlog -> backlog.weighAgainst(backlogs.uncrowdedRate()));
    }
}
