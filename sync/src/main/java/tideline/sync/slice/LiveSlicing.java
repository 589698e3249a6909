package tideline.sync.slice;

import org.jspecify.annotations.Nullable;
import tideline.log.LogExtent;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * Sets the pace of a depot's live slices. The newest writes are sorted once for all scoped trains, and each stream then packs its
 * own ranges of them. On the loop.
 */
public final class LiveSlicing {
    private static final long SHORTEST_REST_MILLIS = 200;
    /** A slice's head counts every writer's ticks, and small sections pack badly. So a busy fleet's slices are this far apart. */
    private static final long LONGEST_REST_MILLIS = 1_000;

    private static final long WRITES_TO_A_MILLI_OF_REST = 2;

    private final Environment env;
    private final UnsettledWrites unsettled;

    private int streams;
    private boolean isSorting;
    private long restUntilMillis = Long.MIN_VALUE;
    private @Nullable LogExtent sorted;
    /** The earliest that is sorted and not yet settled. Under steady writes the latest might never be. */
    private @Nullable LogExtent settling;

    private @Nullable LogExtent settled;

    public LiveSlicing(Environment env, UnsettledWrites unsettled) {
        this.env = env;
        this.unsettled = unsettled;
    }

    public void advance() {
        if (streams == 0) {
            return;
        }
        while (settling != null && unsettled.areAllSettled(settling.newest())) {
            settled = settling;
            settling = settled.equals(sorted) ? null : sorted;
        }
        LogExtent log = env.log().extent();
        long writes = log.end() - (sorted == null ? log.end() - 1 : sorted.end());
        if (writes > 0 && !isSorting && env.nowMillis() >= restUntilMillis) {
            sort(log, Math.min(SHORTEST_REST_MILLIS + writes / WRITES_TO_A_MILLI_OF_REST, LONGEST_REST_MILLIS));
        }
    }

    void addStream() {
        streams++;
    }

    void removeStream() {
        streams--;
    }

    /** The log as far as it has been sorted. */
    @Nullable
    LogExtent sorted() {
        return sorted;
    }

    /** The log as far as it is both sorted and settled. */
    @Nullable
    LogExtent settled() {
        return settled;
    }

    boolean isSettlingLate() {
        return unsettled.isSettlingLate();
    }

    private void sort(LogExtent log, long restMillis) {
        isSorting = true;
        restUntilMillis = env.nowMillis() + restMillis;
        env.loop().schedule(restMillis, env::changed);
        // If it fails, each stream reads the log for itself.
        env.runRetryable(
                Lane.LIVE,
                "sorting the log",
                () -> env.runs().sortLive(log, env.tuning().liveWrites()),
                _ -> {
                    isSorting = false;
                    sorted = log;
                    settling = settling == null ? log : settling;
                    env.changed();
                });
    }
}
