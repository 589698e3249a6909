package tideline.server.api.rules;

import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import tideline.base.budget.Limit;
import tideline.base.budget.LimitExceededException;

/**
 * The {@link Limit#RULE_CHECK_SECONDS} of one check. It counts processor time, so that a busy machine refuses no valid write.
 * For one platform thread, since no other has a processor clock.
 */
final class CheckTime {
    private static final long MOST_NANOS = TimeUnit.SECONDS.toNanos(Limit.RULE_CHECK_SECONDS.max());

    private final long spentBeforeNanos = spentNanos();

    /** The processor's clock costs a system call, so it is read only when the time could be up. */
    private long nextLookNanos = System.nanoTime() + MOST_NANOS;

    void requireLeft() {
        if (System.nanoTime() - nextLookNanos > 0) {
            long leftNanos = MOST_NANOS - (spentNanos() - spentBeforeNanos);
            if (leftNanos <= 0) {
                throw new LimitExceededException(Limit.RULE_CHECK_SECONDS);
            }
            nextLookNanos = System.nanoTime() + leftNanos;
        }
    }

    private static long spentNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
