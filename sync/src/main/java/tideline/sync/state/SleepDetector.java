package tideline.sync.state;

import tideline.sync.host.Loop;

/**
 * Notices that the machine has been suspended or frozen. The loop's clock stands still meanwhile, so links seem to have
 * been heard a moment ago, and only the wall clock shows the gap. One that is set forward looks the same, and costs a redial.
 */
public final class SleepDetector {
    private static final long LEAST_MILLIS = 2_000;

    private final Loop loop;

    /** The least that the wall clock has led the loop's by, since the last waking. So short naps add up. */
    private volatile long leadMillis;

    SleepDetector(Loop loop) {
        this.loop = loop;
        wake();
    }

    /** From any thread. The clocks are read in the order in which a pause between the two raises no alarm. */
    public boolean hasSlept() {
        return loop.wallMillis() - loop.nowMillis() - leadMillis >= LEAST_MILLIS;
    }

    /** Nothing that was heard before the sleep is relied on any more. */
    public void wake() {
        leadMillis = mostLeadMillis();
    }

    /** A wall clock that has been set back must not hide the next sleep. */
    void onTimer() {
        leadMillis = Math.min(leadMillis, mostLeadMillis());
    }

    private long mostLeadMillis() {
        long nowMillis = loop.nowMillis();
        return loop.wallMillis() - nowMillis;
    }
}
