package tideline.sync.slice;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tideline.record.block.Block;
import tideline.record.block.DecodedBlock;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * Runs the jobs of many streams, a few at a time. The job that is furthest back in the log goes first. So when cores are
 * short, the streams gather at one position and move on together, and each block is decoded once for all of them.
 */
final class SliceWorkers {
    /** A job that has waited so long goes first, so that one long backlog cannot keep the others standing. */
    private static final long LONGEST_WAIT_MILLIS = 2_000;

    /** A few seconds of the fleet's writes, or a few of the log's largest blocks. */
    private static final long CACHED_BYTES_A_THREAD = 16 << 20;

    private static final long IDLE_MILLIS = 5_000;

    private record Job(long position, long queuedMillis, Runnable start) {}

    private final Environment env;
    private final Lane lane;
    private final int threads;
    private final DecodedCache cache;
    private final List<Job> waiting = new ArrayList<>();
    private int running;
    private long usedMillis;
    private boolean isCacheInUse;

    private SliceWorkers(Environment env, Lane lane, int threads, long cachedBytes) {
        this.env = env;
        this.lane = lane;
        this.threads = threads;
        cache = new DecodedCache(cachedBytes);
    }

    static SliceWorkers forLiveStreams(Environment env) {
        return new SliceWorkers(env, Lane.LIVE, 2, 2 * CACHED_BYTES_A_THREAD);
    }

    /** They leave half of the cores to the depot's other work. */
    static SliceWorkers forBacklogs(Environment env) {
        int threads = Math.max(2, env.host().processors().count() / 2);
        return new SliceWorkers(env, Lane.BULK, threads, (2 + threads) * CACHED_BYTES_A_THREAD);
    }

    int threads() {
        return threads;
    }

    /** For a job to call. */
    DecodedBlock decoded(Block block) {
        return cache.decoded(block);
    }

    /** On the loop, as is {@code then}. */
    <T> void run(long position, Supplier<T> work, Consumer<T> then) {
        waiting.add(new Job(
                position,
                env.nowMillis(),
                () -> env.loop().offload(lane, work, result -> {
                    // While it still counts as running, so that the stream's next job competes for its place.
                    then.accept(result);
                    running--;
                    startJobs();
                })));
        startJobs();
    }

    private void startJobs() {
        usedMillis = env.nowMillis();
        while (running < threads && !waiting.isEmpty()) {
            Job next = usedMillis - waiting.getFirst().queuedMillis() >= LONGEST_WAIT_MILLIS
                    ? waiting.getFirst()
                    : Collections.min(waiting, Comparator.comparingLong(Job::position));
            waiting.remove(next);
            running++;
            next.start().run();
        }
        if (!isCacheInUse) {
            isCacheInUse = true;
            clearCacheOnceIdle();
        }
    }

    private void clearCacheOnceIdle() {
        if (running > 0 || env.nowMillis() - usedMillis < IDLE_MILLIS) {
            env.loop().schedule(IDLE_MILLIS, this::clearCacheOnceIdle);
        } else {
            isCacheInUse = false;
            cache.clear();
        }
    }
}
