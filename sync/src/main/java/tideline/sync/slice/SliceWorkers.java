package tideline.sync.slice;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tideline.record.block.Block;
import tideline.record.block.DecodedBlock;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * Runs the jobs of many streams, a few at a time and in turn. But a job gives its turn to any that is a little further back in
 * the log. So when cores are short, nearby streams gather at one position, and each block is decoded once for all of them.
 */
final class SliceWorkers {
    /** In shortest backlogs. To catch up over so much takes half a second, which is all that a stream is kept waiting for it. */
    private static final int NEARBY_BACKLOGS = 20;

    /** A few seconds of the fleet's writes, or a few of the log's largest blocks. */
    private static final long CACHED_BYTES_A_THREAD = 24 << 20;

    private static final long IDLE_MILLIS = 5_000;

    private record Job(long position, Runnable start) {}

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
        return new SliceWorkers(env, Lane.LIVE, 2, CACHED_BYTES_A_THREAD);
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
                () -> env.loop().offload(lane, work, result -> {
                    env.counters().writesRepacked += cache.takeCount();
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
            long nearby = waiting.getFirst().position()
                    - NEARBY_BACKLOGS * env.tuning().liveWrites();
            Job next = waiting.stream()
                    .filter(job -> job.position() >= nearby)
                    .min(Comparator.comparingLong(Job::position))
                    .orElseThrow();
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
