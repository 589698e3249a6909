package tideline.sync.host;

import java.time.Duration;
import tideline.sync.model.RunningClock;

/**
 * Spends the running clock at any sign that the machine has been reverted with its memory, since the clock's next ticks may
 * then have been used already. A false alarm costs one clock. Thread-safe.
 *
 * <p>The signs are a hypervisor's counter, a jump of the wall clock against the steady one, and a gap in which nothing ran.
 * Some hypervisors put both clocks forward, so that only the gap shows. But an overloaded replica has gaps too, and every
 * clock stays in the fleet's lineage. So each gap that counts doubles the least that does, and each day halves it again.
 */
public final class RevertDetector {
    /** The two clocks are read a moment apart, and time daemons step the wall clock by fractions of a second. */
    private static final long JUMP_MILLIS = 2_000;

    private static final long LEAST_GAP_MILLIS = 2_000;
    private static final long HALVING_MILLIS = Duration.ofDays(1).toMillis();

    private final Loop loop;
    private final Hypervisor hypervisor;
    private final RunningClock running;

    private long generation;
    private long disruptions;
    private long wallLeadMillis;

    private boolean isTicking;
    private long reviewedMillis;
    private long gapMillis = LEAST_GAP_MILLIS;
    private long gapChangedMillis;
    private volatile long salt;

    RevertDetector(Loop loop, Hypervisor hypervisor, RunningClock running) {
        this.loop = loop;
        this.hypervisor = hypervisor;
        this.running = running;
        generation = hypervisor.generation();
        disruptions = hypervisor.disruptions();
        wallLeadMillis = loop.wallMillis() - loop.nowMillis();
    }

    /** At least once a second from the first call on. */
    public synchronized void onTimer() {
        review();
        isTicking = true;
    }

    /** To be mixed into the id of each new clock, since the numbers from which it is made may be from before a revert. */
    public long salt() {
        return salt;
    }

    synchronized void review() {
        long nowMillis = loop.nowMillis();
        long leadMillis = loop.wallMillis() - nowMillis;
        long generationNow = hypervisor.generation();
        long disruptionsNow = hypervisor.disruptions();
        if (generationNow != generation
                || disruptionsNow != disruptions
                || Math.abs(leadMillis - wallLeadMillis) > JUMP_MILLIS
                || countsGapUntil(nowMillis)) {
            salt = hypervisor.entropy();
            running.doubtBoot();
        }
        generation = generationNow;
        disruptions = disruptionsNow;
        wallLeadMillis = leadMillis;
        reviewedMillis = nowMillis;
    }

    private boolean countsGapUntil(long nowMillis) {
        if (nowMillis - gapChangedMillis >= HALVING_MILLIS) {
            gapMillis = Math.max(LEAST_GAP_MILLIS, gapMillis / 2);
            gapChangedMillis = nowMillis;
        }
        boolean counts = isTicking && nowMillis - reviewedMillis > gapMillis;
        if (counts) {
            gapMillis *= 2;
            gapChangedMillis = nowMillis;
        }
        return counts;
    }
}
