package tideline.sync.uplink;

import tideline.sync.wire.Message.Arrived;
import tideline.sync.wire.Message.Queued;

/** One {@link Sender}'s place in the schedule, and how fast its bytes have lately arrived. */
final class Backlog {
    /** Once it is this old it ranks as if it were half its size, and as a third when it is twice as old. */
    private static final double AGEING_MILLIS = Double.parseDouble(System.getProperty("tideline.ageing", "10000"));

    private static final String RULE = System.getProperty("tideline.rule", "aged");

    /** With this share of the best rate it counts as a whole transfer, since a crowded link holds it down that far. */
    private static final double WHOLE_FROM = 0.25;

    /** From one period to the next, at least, so that a moment's stall does not let others in. */
    private static final double WEIGHT_KEPT = 0.6;

    final Sender sender;

    /** When its peer began to catch up, which may have been on an earlier stream or link. */
    final long sinceMillis;

    private boolean running;
    private boolean ranWholePeriod;
    private boolean wasHeldBack;
    private long countedBytes;
    private double bytesPerSecond;
    private double weight = 1;

    /** From 1, or 0 while it is running. */
    private int place;

    private long startsInMillis;
    private long invitedMillis = Long.MIN_VALUE;

    Backlog(Sender sender, long sinceMillis) {
        this.sender = sender;
        this.sinceMillis = sinceMillis;
        countedBytes = deliveredBytes();
    }

    /** The lowest goes first. */
    double rank(long nowMillis, double mostBytes) {
        double bytes = Math.min((double) sender.bytesLeft(), mostBytes);
        return switch (RULE) {
            case "shortest" -> bytes;
            case "queue", "equal" -> (double) sinceMillis;
            case "linear" -> bytes - mostBytes * (nowMillis - sinceMillis) / (4.5 * AGEING_MILLIS);
            default -> bytes / (1 + (nowMillis - sinceMillis) / AGEING_MILLIS);
        };
    }

    boolean isRunning() {
        return running || RULE.equals("equal");
    }

    void run(boolean runs) {
        running = runs;
        ranWholePeriod &= runs;
    }

    /** Ends a period of measurement. Returns whether it was running throughout. */
    boolean measure(long periodMillis) {
        long before = countedBytes;
        countedBytes = deliveredBytes();
        bytesPerSecond = (countedBytes - before) * 1000.0 / periodMillis;
        boolean wasWhole = ranWholePeriod;
        ranWholePeriod = false;
        return wasWhole;
    }

    void beginPeriod() {
        ranWholePeriod = isRunning();
        wasHeldBack = false;
    }

    /** It has had to wait for the stated rate, so this period says nothing of how slow its own link is. */
    void noteHeldBack() {
        wasHeldBack = true;
    }

    double bytesPerSecond() {
        return bytesPerSecond;
    }

    /** The share of a whole transfer that it fills: little if its link is slow, or its peer has stalled. */
    double weight() {
        return weight;
    }

    void weighAgainst(double bestBytesPerSecond) {
        double least = wasHeldBack ? weight : WEIGHT_KEPT * weight;
        weight = Math.clamp(bytesPerSecond / Math.max(1, WHOLE_FROM * bestBytesPerSecond), least, 1);
    }

    int place() {
        return place;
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
        return sender.peer().canTake(Arrived.class) ? sender.peer().arrivedBytes() : sender.confirmedBytes();
    }

    private void tell(boolean mayLookElsewhere) {
        if (sender.peer().canTake(Queued.class)) {
            sender.peer().send(new Queued(sender.stream(), place, startsInMillis, mayLookElsewhere));
        }
    }
}
