package tideline.mirror;

import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tideline.client.Endpoint;
import tideline.client.Sync;

/** Says what a mirror is doing: a line every few seconds while it works, and a line for each new kind of failure. */
final class MirrorProgress {
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Consumer<String> out;
    private final Set<String> failures = new HashSet<>();
    private long total;
    private long sinceReport;
    private long reportedAtNanos = System.nanoTime();
    private boolean hasCommitted;

    MirrorProgress(Consumer<String> out) {
        this.out = out;
    }

    void begin(Endpoint replica, boolean resumes) {
        out.accept((resumes ? "Resuming from " : "Copying all records from ") + replica + ".");
        hasCommitted = false;
    }

    void reset() {
        out.accept("The checkpoint can no longer be used, so all records are being copied again.");
    }

    void wrote(RowBatch batch) {
        total += batch.count();
        sinceReport += batch.count();
        boolean isDue = System.nanoTime() - reportedAtNanos >= PERIOD_NANOS;
        if (batch.checkpoint() instanceof Sync.Checkpoint checkpoint) {
            if (isDue || !hasCommitted) {
                double lagSeconds = Math.max(0, System.currentTimeMillis() - checkpoint.atMillis()) / 1e3;
                report(
                        CheckpointTable.isCurrent(checkpoint)
                                ? String.format(
                                        Locale.ROOT, "The lag is %.1f s, and the replica is current.", lagSeconds)
                                : "The lag is unknown, because the replica is " + checkpoint.state() + ".");
            }
            hasCommitted = true;
            failures.clear();
        } else if (isDue && !hasCommitted) {
            report("They will be visible once all have come.");
        }
    }

    void failed(String reason) {
        if (failures.add(reason)) {
            out.accept("Trying again after this failure: " + reason);
        }
    }

    private void report(String state) {
        double seconds = (System.nanoTime() - reportedAtNanos) / 1e9;
        out.accept(String.format(
                Locale.ROOT, "Wrote %,d records, now %,.0f a second. %s", total, sinceReport / seconds, state));
        sinceReport = 0;
        reportedAtNanos = System.nanoTime();
    }
}
