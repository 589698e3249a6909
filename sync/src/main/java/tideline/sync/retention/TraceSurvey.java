package tideline.sync.retention;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.clock.CachedCausalContext;
import tideline.clock.ClockMap;
import tideline.record.Key;
import tideline.record.origin.RemovalTraces;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;
import tideline.sync.commit.ReclaimHistory;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.retention.ReclaimCheckpoints.Checkpoint;

/**
 * Reads a depot's store before a checkpoint is reclaimed, and adds that advance to the {@link ReclaimHistory}. It takes one
 * step at a time on the bulk lane. If a step fails, reclaiming goes on and the history starts again.
 */
final class TraceSurvey {
    private static final int STEP_BYTES = 1 << 20;

    private final Environment env;
    private final Checkpoint checkpoint;
    private final ClockMap from;
    private final ClockMap to;
    private final ClockMap held;
    private final IntStream.Builder untraced = IntStream.builder();
    private int untracedCount;
    private @Nullable Key lastKey;
    private boolean hasMore = true;

    TraceSurvey(Environment env, Checkpoint checkpoint) {
        this.env = env;
        this.checkpoint = checkpoint;
        from = env.store().reclaimed();
        to = from.join(checkpoint.map(), env.lineage());
        held = env.store().applied();
    }

    Checkpoint checkpoint() {
        return checkpoint;
    }

    /** On the loop. */
    void run(Runnable then) {
        env.runRetryable(Lane.BULK, "noting what reclaiming will forget", this::step, succeeded -> {
            if (succeeded && hasMore && untracedCount <= ReclaimHistory.MOST_RECORDS) {
                run(then);
            } else {
                then.run();
            }
        });
    }

    private void step() {
        var reclaimed = new CachedCausalContext(env.causalContext(to));
        try (View view = env.store().view();
                RecordCursor records = view.all(lastKey)) {
            for (long bytes = 0; records.next(); ) {
                if (RemovalTraces.mayLoseOne(records.stored(), reclaimed)) {
                    untraced.add(ReclaimHistory.hashOf(records.key()));
                    untracedCount++;
                }
                bytes += records.stored().sizeBytes();
                if (bytes >= STEP_BYTES) {
                    lastKey = records.key();
                    return;
                }
            }
        }
        hasMore = false;
        new ReclaimHistory(env)
                .add(new ReclaimHistory.Advance(
                        from, to, held, untraced.build().sorted().toArray()));
    }
}
