package tideline.sync.slice;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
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
 *
 * <p>Rows that pack well take a thousand times more room on the heap than in the log. So each message's {@link Holding} is
 * counted, and while they fill the room, only the oldest message may take more. It then finishes, and frees what it holds.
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

    /** A job that packs can hold several full blocks of rows. */
    private static final long HEAP_BYTES_A_THREAD = 120 << 20;

    private static final int LIVE_HEAP_ONE_IN = 20;
    private static final int BACKLOGS_HEAP_ONE_IN = 10;

    private static final long IDLE_MILLIS = 5_000;

    /** One start in so many goes to the job that has waited longest, or newcomers could pass it for ever. */
    private static final int OLDEST_ONE_IN = 16;

    /** Well over the time that a crowd takes to gather. */
    private static final long LONG_WAIT_MILLIS = 5_000;

    /** @param gathers whether the stream gains by keeping in step with others */
    record Place(long position, boolean gathers) {}

    /** What one message that is being made from the log holds on the heap, or is about to. */
    final class Holding {
        private long bytes;

        private Holding() {}

        void add(long more) {
            bytes += more;
            heldBytes += more;
        }

        void release() {
            add(-bytes);
            messages.remove(this);
        }
    }

    /** A job that may add so many bytes to a holding. They count as held while it runs. */
    record Growth(Holding holding, long mostBytes) {}

    private static final class Job {
        final @Nullable Growth growth;
        final long position;
        final boolean gathers;
        final long sinceMillis;
        final Consumer<Job> start;

        /** Whether its blocks have yet to be decoded, as far as is known. */
        boolean decodes;

        Job(Place place, @Nullable Growth growth, boolean decodes, long sinceMillis, Consumer<Job> start) {
            this.growth = growth;
            position = place.position();
            gathers = place.gathers();
            this.sinceMillis = sinceMillis;
            this.decodes = decodes;
            this.start = start;
        }

        void reserve(int sign) {
            if (growth != null) {
                growth.holding().add(sign * growth.mostBytes());
            }
        }
    }

    private final Environment env;
    private final Lane lane;
    private final int threads;
    private final DecodedCache cache;
    private final List<Job> waiting = new ArrayList<>();
    private final List<Job> running = new ArrayList<>();
    private final long roomBytes;

    /** The oldest first. */
    private final SequencedSet<Holding> messages = new LinkedHashSet<>();

    private long heldBytes;
    private int packers;
    private long starts;
    private long usedMillis;
    private boolean isCacheInUse;

    private SliceWorkers(Environment env, Lane lane, int threads, long cachedBytes, int heapOneIn) {
        roomBytes = env.host().heapBytes() / heapOneIn;
        this.env = env;
        this.lane = lane;
        this.threads = threads;
        cache = new DecodedCache(cachedBytes);
    }

    static SliceWorkers forLiveStreams(Environment env) {
        return new SliceWorkers(env, Lane.LIVE, 2, CACHED_BYTES_A_THREAD, LIVE_HEAP_ONE_IN);
    }

    static SliceWorkers forBacklogs(Environment env) {
        long affordable = env.host().heapBytes() / HEAP_BYTES_A_THREAD;
        int threads = Math.clamp(Math.min(env.host().processors().count(), affordable), 2, MOST_THREADS);
        return new SliceWorkers(env, Lane.BULK, threads, (1 + threads) * CACHED_BYTES_A_THREAD, BACKLOGS_HEAP_ONE_IN);
    }

    int threads() {
        return threads;
    }

    /** How many are being made, and so hold rows on the heap. */
    int messages() {
        return messages.size();
    }

    /** For the rows of all those messages. */
    long roomBytes() {
        return roomBytes;
    }

    boolean isFull() {
        return heldBytes >= roomBytes;
    }

    Holding beginMessage() {
        var holding = new Holding();
        messages.add(holding);
        return holding;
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
        add(place, null, false, work, then);
    }

    /** Likewise, for work whose result stays on the heap. */
    <T> void runReading(Place place, Growth growth, Supplier<T> work, Consumer<T> then) {
        add(place, growth, false, work, then);
    }

    /** Likewise, for work that needs the blocks at that position {@link #decoded}. */
    <T> void runDecoding(Place place, Growth growth, Supplier<T> work, Consumer<T> then) {
        add(place, growth, true, work, then);
    }

    private <T> void add(Place place, @Nullable Growth growth, boolean decodes, Supplier<T> work, Consumer<T> then) {
        waiting.add(new Job(
                place,
                growth,
                decodes,
                env.nowMillis(),
                job -> env.loop().offload(lane, work, result -> {
                    job.reserve(-1);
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
            job.reserve(1);
            job.start.accept(job);
        }
        if (!isCacheInUse) {
            isCacheInUse = true;
            clearCacheOnceIdle();
        }
    }

    private @Nullable Job next() {
        List<Job> ready = waiting.stream()
                .filter(job -> hasRoomFor(job) && !wouldWait(job))
                .toList();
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

    private boolean hasRoomFor(Job job) {
        return !isFull() || job.growth == null || job.growth.holding().equals(messages.getFirst());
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
