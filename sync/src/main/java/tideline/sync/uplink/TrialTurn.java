package tideline.sync.uplink;

/** When a backlog that has not been chosen runs all the same, to show what its own link can do. */
final class TrialTurn {
    private static final long FIRST_WAIT_MILLIS = 4_000;
    private static final long LONGEST_WAIT_MILLIS = 32_000;

    /** Long enough for the first bytes to be reported over a slow round trip. */
    private static final long LENGTH_MILLIS = 1_500;

    /** TCP shares a full link unevenly, so it takes this much to show that the others have limits of their own. */
    private static final double CLEARLY_FASTER = 2;

    private long waitMillis = FIRST_WAIT_MILLIS;
    private long dueMillis;
    private boolean isOn;
    private long begunMillis;
    private long endMillis;

    TrialTurn(long nowMillis) {
        dueMillis = nowMillis + waitMillis;
    }

    long dueMillis() {
        return dueMillis;
    }

    boolean isOn() {
        return isOn;
    }

    boolean isUnproven(long nowMillis) {
        return isOn && nowMillis - begunMillis < LENGTH_MILLIS;
    }

    void begin(long nowMillis) {
        isOn = true;
        begunMillis = nowMillis;
        endMillis = nowMillis + LENGTH_MILLIS;
    }

    void noteChosen(long nowMillis) {
        isOn = false;
        dueMillis = nowMillis + waitMillis;
    }

    /** @param usualRate of the backlogs that were chosen, in the same period */
    void review(double rate, double usualRate, long nowMillis) {
        if (isOn && rate > CLEARLY_FASTER * usualRate) {
            endMillis = nowMillis + LENGTH_MILLIS;
        } else if (isOn && nowMillis >= endMillis) {
            // On a link that really is full, trials only take from those that are nearly done.
            isOn = false;
            waitMillis = Math.min(2 * waitMillis, LONGEST_WAIT_MILLIS);
            dueMillis = nowMillis + waitMillis;
        }
    }
}
