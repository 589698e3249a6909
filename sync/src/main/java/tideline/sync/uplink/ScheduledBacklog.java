package tideline.sync.uplink;

import tideline.sync.model.ReplicaStatus;
import tideline.sync.wire.Message.Queued;

/** One {@link BacklogSender}'s place in the schedule, and how fast its bytes have lately arrived. */
final class ScheduledBacklog {
    /** Once it is this old it ranks as if it were half its size, and as a third when it is twice as old. */
    private static final double AGEING_MILLIS = 10_000;

    /** From one period to the next, at least, so that a moment's stall does not let others in. */
    private static final double DEMAND_KEPT = 0.6;

    /** Long enough for a peer's measure of its link to rise to a new rate. */
    private static final long REMEASURING_MILLIS = 5_000;

    /** If two periods' last reports are further than this from a period apart, the bytes stopped or started between. */
    private static final double MOST_SKEW = 0.4;

    /** Any depot would keep a filtered backlog's link idle for about so long in all. */
    private static final long USUAL_FILTERING_MILLIS = 4_000;

    final BacklogSender sender;
    final TrialTurn trial;

    /** When its peer began to catch up, which may have been on an earlier stream or link. */
    private final long sinceMillis;

    private boolean running;
    private boolean isTail;
    private boolean ranWholePeriod;
    private boolean wasHeldBack;
    private boolean wasLimitedBySource;
    private boolean isLimitedByFiltering;
    private final long firstBytes;

    /** For how long its link has had nothing to carry, because this end was still reading. */
    private long idleMillis;

    private long countedBytes;
    private long countedMillis;
    private double bytesPerSecond;

    /** What it got in both of the last two periods, so no burst from a buffer. */
    private double provenBytesPerSecond;

    /** The rate that it would take if it ran. Until it has run for a whole period, it may be as fast as any. */
    private double demand = Double.POSITIVE_INFINITY;

    private long millisUntilRemeasured;

    /** From 1, or 0 while it is running. */
    private int place;

    private long startsInMillis;
    private long invitedMillis = Long.MIN_VALUE;

    ScheduledBacklog(BacklogSender sender, long sinceMillis) {
        this(sender, sinceMillis, new TrialTurn(sinceMillis));
    }

    private ScheduledBacklog(BacklogSender sender, long sinceMillis, TrialTurn trial) {
        this.sender = sender;
        this.trial = trial;
        this.sinceMillis = sinceMillis;
        firstBytes = deliveredBytes();
        countedBytes = firstBytes;
        isLimitedByFiltering = sender.isFiltered();
    }

    /** The same peer's next stream, which keeps its age, and is probably no faster. */
    ScheduledBacklog continuedBy(BacklogSender next) {
        ScheduledBacklog continued = new ScheduledBacklog(next, sinceMillis, trial);
        continued.demand = demand;
        return continued;
    }

    /**
     * The lowest goes first.
     *
     * @param mostBytes any size above this counts as this
     */
    double rank(long nowMillis, double mostBytes) {
        // A train that fetches for its neighbours makes them all current with the same bytes.
        double bytesATrain = Math.min((double) sender.bytesLeft(), mostBytes)
                / (1 + sender.peer().followers());
        return bytesATrain / (1 + (nowMillis - sinceMillis) / AGEING_MILLIS);
    }

    boolean isUrgent() {
        return !isTail && sender.isUrgent();
    }

    /**
     * It has left the schedule. Its stream now counts as live, but what is still on its way is the end of a backlog, and
     * on a narrow link that is much of it. The peer's reports stop once it has all of that.
     */
    void leave() {
        isTail = !isUrgent();
        run(false);
        setPlace(0, 0);
    }

    /** Whether its receiver, and not any link, is what limits it. */
    boolean isLimitedByPeer() {
        return !wasHeldBack && sender.peer().arrived().isBusy();
    }

    /** At either end of this period, since a message is on its way for a moment however slowly it was read. */
    boolean isLimitedBySource() {
        return wasLimitedBySource || sender.isLimitedBySource();
    }

    /** As of the last period that it ran through. A filtered backlog counts as such until one has shown otherwise. */
    boolean isLimitedByFiltering() {
        return isLimitedByFiltering;
    }

    /** For how long the depot's cores have kept a filtered backlog waiting, if that is longer than usual. Otherwise 0. */
    long waitedForCoresMillis() {
        return sender.isFiltered() && !isUrgent() && idleMillis > USUAL_FILTERING_MILLIS ? idleMillis : 0;
    }

    /** Half as long again, unless it will be over sooner. That errs low, so no train moves between depots that are both busy. */
    long waitForCoresMillis() {
        double shareLeft = (double) sender.bytesLeft() / (1 + countedBytes - firstBytes);
        return (long) (Math.min(0.5, shareLeft) * waitedForCoresMillis());
    }

    boolean isRunning() {
        return running;
    }

    void run(boolean runs) {
        if (running && !runs) {
            millisUntilRemeasured = REMEASURING_MILLIS;
        }
        running = runs;
        ranWholePeriod &= runs;
    }

    /** Ends a period of measurement. */
    void measure(long periodMillis) {
        long bytes = deliveredBytes() - countedBytes;
        long betweenReports = sender.peer().arrivedMillis() - countedMillis;
        countedBytes += bytes;
        idleMillis += sender.isLimitedBySource() ? periodMillis : 0;
        countedMillis += betweenReports;
        // A slow link brings only a few lumps of bytes in a period. Timed from lump to lump, a steady rate reads
        // steady.
        boolean isSteady = ranWholePeriod && Math.abs(betweenReports - periodMillis) < MOST_SKEW * periodMillis;
        double before = bytesPerSecond;
        bytesPerSecond = bytes * 1000.0 / (isSteady ? betweenReports : periodMillis);
        provenBytesPerSecond = Math.min(before, bytesPerSecond);
        if (ranWholePeriod) {
            millisUntilRemeasured -= periodMillis;
        }
    }

    /** A peer measures only while bytes arrive. So after a wait it still reports the share that it had before that. */
    boolean hasFreshRate() {
        return running && millisUntilRemeasured <= 0;
    }

    boolean ranWholePeriod() {
        return ranWholePeriod;
    }

    void beginPeriod() {
        ranWholePeriod = isRunning();
        wasLimitedBySource = sender.isLimitedBySource();
        wasHeldBack = false;
    }

    /** It has had to wait for the stated rate, so this period says nothing of how slow its own link is. */
    void noteHeldBack() {
        wasHeldBack = true;
    }

    boolean endsWithin(long millis) {
        return (double) sender.bytesLeft() < bytesPerSecond * millis / 1000;
    }

    double bytesPerSecond() {
        return bytesPerSecond;
    }

    double provenBytesPerSecond() {
        return provenBytesPerSecond;
    }

    double demand() {
        return demand;
    }

    /** A period in which this end kept it waiting says nothing of how slow its own link is. */
    void reviseDemand(double wholeRate) {
        if (ranWholePeriod) {
            isLimitedByFiltering = sender.isFiltered() && (wasLimitedBySource || sender.isReading());
            boolean wasKeptWaiting = wasHeldBack || wasLimitedBySource || sender.isReading();
            demand = Math.max(bytesPerSecond, wasKeptWaiting ? demand : DEMAND_KEPT * Math.min(demand, wholeRate));
        }
    }

    ReplicaStatus.Backlog describe() {
        return new ReplicaStatus.Backlog(
                sender.peer().name(),
                sender.bytesLeft(),
                (long) bytesPerSecond,
                place == 0 ? null : place,
                place == 0 ? null : startsInMillis / 1000);
    }

    long startsInMillis() {
        return startsInMillis;
    }

    long invitedMillis() {
        return invitedMillis;
    }

    void setPlace(int newPlace, long newStartsInMillis) {
        boolean isNews = newPlace != place || newStartsInMillis / 1000 != startsInMillis / 1000;
        place = newPlace;
        startsInMillis = newStartsInMillis;
        if (isNews) {
            tell(false);
        }
    }

    void inviteToLookElsewhere(long nowMillis) {
        invitedMillis = nowMillis;
        tell(true);
    }

    private long deliveredBytes() {
        return sender.peer().arrived().bytes();
    }

    private void tell(boolean mayLookElsewhere) {
        sender.peer().send(new Queued(sender.stream(), place, startsInMillis, mayLookElsewhere));
    }
}
