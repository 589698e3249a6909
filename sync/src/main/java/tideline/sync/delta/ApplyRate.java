package tideline.sync.delta;

import java.util.OptionalDouble;
import tideline.sync.host.Processors;

/**
 * How many writes of a backlog a second this replica's cores can take in, when it has them. It goes by processor time,
 * so other programs and clients do not lower it. Only seconds in which the backlog kept most cores busy count: in any
 * other, the cores were not the limit, and the time says more about background work than about the writes.
 */
final class ApplyRate {
    private static final long SAMPLE_MILLIS = 1_000;
    private static final double LEAST_BUSY_SHARE = 0.6;

    /** The first go on compiling and on filling queues. */
    private static final int SKIPPED_SAMPLES = 2;

    private static final int FEWEST_SAMPLES = SKIPPED_SAMPLES + 3;

    private record Reading(long atMillis, long usedMillis, long writes) {}

    private final Processors processors;
    private Reading last;
    private int samples;
    private long usedMillis;
    private long writes;

    ApplyRate(Processors processors, long nowMillis) {
        this.processors = processors;
        last = new Reading(nowMillis, -1, 0);
    }

    /** @param writesSoFar of this backlog */
    void note(long nowMillis, long writesSoFar) {
        if (nowMillis - last.atMillis() < SAMPLE_MILLIS) {
            return;
        }
        Reading now = new Reading(nowMillis, processors.usedMillis(), writesSoFar);
        long busyMillis = last.usedMillis() < 0 ? 0 : now.usedMillis() - last.usedMillis();
        if (busyMillis >= LEAST_BUSY_SHARE * processors.count() * (nowMillis - last.atMillis())
                && ++samples > SKIPPED_SAMPLES) {
            usedMillis += busyMillis;
            writes += writesSoFar - last.writes();
        }
        last = now;
    }

    OptionalDouble writesPerSecond() {
        return samples < FEWEST_SAMPLES
                ? OptionalDouble.empty()
                : OptionalDouble.of(1000.0 * processors.count() * writes / usedMillis);
    }
}
