package tideline.sync.slice;

import java.util.ArrayList;
import java.util.Collections;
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
 * Runs the jobs of many streams, a few at a time. The streams that are furthest on in the log go first, so when cores are short
 * they finish one by one. Those that filter the log gather, though: among those that are near each other, the last goes first.
 * They then move on together, and each block is decoded once for all of them.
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

    /** One start in so many goes to the job that has waited longest, or newcomers could pass it for ever. */
    private static final int OLDEST_ONE_IN = 16;

    /** Well over the time that a crowd takes to gather. */
    private static final long LONG_WAIT_MILLIS = 5_000;

    /** @param gathers whether the stream gains by keeping in step with others */
    record Place(long position, boolean gathers) {}

    private static final class Job {
        final long position;
        final boolean gathers;
        final long sinceMillis;
        final Consumer<Job> start;

        /** Whether its blocks have yet to be decoded, as far as is known. */
        boolean decodes;

        Job(Place place, boolean decodes, long sinceMillis, Consumer<Job> start) {
            position = place.position();
            gathers = place.gathers();
            this.sinceMillis = sinceMillis;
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
    private int packers;
    private long starts;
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

    /** Whether one more stream could pack, and leave a thread for the quick jobs and for streams that have nearly finished. */
    boolean hasThreadToSpare() {
        return packers < threads - 1;
    }

    void countPackers(int change) {
        packers += change;
    }

    /** For a job to call. */
    DecodedBlock decoded(Block block) {
        return cache.decoded(block);
    }

    /** On the loop, as is {@code then}. */
    <T> void run(Place place, Supplier<T> work, Consumer<T> then) {
        add(place, false, work, then);
    }

    /** Likewise, for work that needs the blocks at that position {@link #decoded}. */
    <T> void runDecoding(Place place, Supplier<T> work, Consumer<T> then) {
        add(place, true, work, then);
    }

    private <T> void add(Place place, boolean decodes, Supplier<T> work, Consumer<T> then) {
        waiting.add(new Job(
                place,
                decodes,
                env.nowMillis(),
                job -> env.loop().offload(lane, work, result -> {
                    env.counters().writesRepacked += cache.takeCount();
                    waiting.forEach(other -> other.decodes &= !decodes || other.position != place.position());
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
            starts++;
            job.start.accept(job);
        }
        if (!isCacheInUse) {
            isCacheInUse = true;
            clearCacheOnceIdle();
        }
    }

    private @Nullable Job next() {
        List<Job> ready = waiting.stream().filter(job -> !wouldWait(job)).toList();
        if (ready.isEmpty()) {
            return null;
        }
        if (starts % OLDEST_ONE_IN == 0 && env.nowMillis() - ready.getFirst().sinceMillis >= LONG_WAIT_MILLIS) {
            return ready.getFirst();
        }
        Comparator<Job> byPosition = Comparator.comparingLong(job -> job.position);
        Job furthest = Collections.max(ready, byPosition);
        long nearby = furthest.position - NEARBY_BACKLOGS * env.tuning().liveWrites();
        return ready.stream()
                .filter(job -> furthest.gathers && job.gathers && job.position >= nearby)
                .min(byPosition)
                .orElse(furthest);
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
