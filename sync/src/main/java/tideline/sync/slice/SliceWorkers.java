package tideline.sync.slice;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.record.block.Block;
import tideline.record.block.DecodedBlock;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * Runs the jobs of many streams, a few at a time. The streams that are furthest on in the log go first, and among those that
 * are near each other, the last does. So when cores are short, those that have begun finish, while newcomers gather at the
 * start. Those then move on together, and each block is decoded once for all of them.
 */
final class SliceWorkers {
    /** In shortest backlogs. It is about a minute of the fleet's writes, and takes one core half a second to decode. */
    private static final int NEARBY_BACKLOGS = 20;

    /** A few seconds of the fleet's writes, or about two of the log's largest blocks. */
    private static final long CACHED_BYTES_A_THREAD = 20 << 20;

    /** A job can take less time than the loop needs to hand out the next, so that one is in the lane already. */
    private static final int JOBS_A_THREAD = 2;

    /** As many as the lane has. */
    private static final int MOST_THREADS = 16;

    private static final long IDLE_MILLIS = 5_000;

    private static final class Job {
        final long position;
        final Consumer<Job> start;

        /** Whether its blocks have yet to be decoded, as far as is known. */
        boolean decodes;

        Job(long position, boolean decodes, Consumer<Job> start) {
            this.position = position;
            this.decodes = decodes;
            this.start = start;
        }
    }

    private final Environment env;
    private final Lane lane;
    private final int threads;
    private final DecodedCache cache;
    private final List<Job> waiting = new ArrayList<>();
    private final List<Job> running = new ArrayList<>();
    private int messages;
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

    static SliceWorkers forBacklogs(Environment env) {
        int threads = Math.clamp(env.host().processors().count(), 2, MOST_THREADS);
        return new SliceWorkers(env, Lane.BULK, threads, (1 + threads) * CACHED_BYTES_A_THREAD);
    }

    int threads() {
        return threads;
    }

    /** How many are being made, and so hold rows on the heap. */
    int messages() {
        return messages;
    }

    void countMessages(int change) {
        messages += change;
    }

    /** For a job to call. */
    DecodedBlock decoded(Block block) {
        return cache.decoded(block);
    }

    /** On the loop, as is {@code then}. */
    <T> void run(long position, Supplier<T> work, Consumer<T> then) {
        add(position, false, work, then);
    }

    /** Likewise, for work that needs the blocks at that position {@link #decoded}. */
    <T> void runDecoding(long position, Supplier<T> work, Consumer<T> then) {
        add(position, true, work, then);
    }

    private <T> void add(long position, boolean decodes, Supplier<T> work, Consumer<T> then) {
        waiting.add(new Job(
                position,
                decodes,
                job -> env.loop().offload(lane, work, result -> {
                    env.counters().writesRepacked += cache.takeCount();
                    waiting.forEach(other -> other.decodes &= !decodes || other.position != position);
                    // While it still counts as running, so that the stream's next job competes for its place.
                    then.accept(result);
                    running.remove(job);
                    startJobs();
                })));
        startJobs();
    }

    private void startJobs() {
        usedMillis = env.nowMillis();
        while (running.size() < JOBS_A_THREAD * threads && next() instanceof Job job) {
            waiting.remove(job);
            running.add(job);
            job.start.accept(job);
        }
        if (!isCacheInUse) {
            isCacheInUse = true;
            clearCacheOnceIdle();
        }
    }

    private @Nullable Job next() {
        List<Job> ready = waiting.stream().filter(job -> !wouldWait(job)).toList();
        long furthest = ready.stream().mapToLong(job -> job.position).max().orElse(0);
        return ready.stream()
                .filter(job -> job.position
                        >= furthest - NEARBY_BACKLOGS * env.tuning().liveWrites())
                .min(Comparator.comparingLong(job -> job.position))
                .orElse(null);
    }

    /** Its thread would stand idle while another decodes the same blocks. */
    private boolean wouldWait(Job job) {
        for (int i = 0; job.decodes && i < running.size(); i++) {
            if (running.get(i).decodes && running.get(i).position == job.position) {
                return true;
            }
        }
        return false;
    }

    private void clearCacheOnceIdle() {
        if (!running.isEmpty() || env.nowMillis() - usedMillis < IDLE_MILLIS) {
            env.loop().schedule(IDLE_MILLIS, this::clearCacheOnceIdle);
        } else {
            isCacheInUse = false;
            cache.clear();
        }
    }
}
