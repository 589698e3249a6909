package tideline.lab.workload;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tideline.lab.measure.FixedRateCalls;
import tideline.record.Edit;

/**
 * The live load of the benchmarks, the rig and the demo. It makes some writers' edits into batches, and paces them in one
 * of three ways. What is noted about each answer is up to the {@link Sink}. Thread-safe.
 */
public final class LoadGenerator {
    /** The most that {@link #sendInOrder} puts in a batch. */
    public static final int MAX_BATCH_WRITES = 5_000;

    private static final int BACKLOG_BATCH_WRITES = 500;

    public interface Sink {
        /** @param madeMillis the wall clock's time when the batch was made */
        void send(List<Edit> batch, long madeMillis) throws IOException, InterruptedException;
    }

    /**
     * When to send, by the wall clock.
     *
     * @param backlogMillis the writes of so long are already owed at the start
     */
    public record Schedule(long startMillis, long endMillis, long batchEveryMillis, long backlogMillis) {}

    private final List<Writer> writers;
    private final SplittableRandom turns;

    /** For one writer. */
    public LoadGenerator(Workload workload, int writer) {
        this(workload, writer, 1, 0);
    }

    /** For so many writers from the first on, who take turns in the proportions of {@link Workload#shareOf}. */
    public LoadGenerator(Workload workload, int first, int count, long turnsSeed) {
        this.writers =
                IntStream.range(first, first + count).mapToObj(workload::writer).toList();
        this.turns = new SplittableRandom(turnsSeed);
    }

    public List<Edit> next(int writes) {
        return next(writes, System.currentTimeMillis());
    }

    /** Sends so many writes as fast as they are taken. */
    public void sendBacklog(long writes, Sink sink) throws IOException, InterruptedException {
        for (long left = writes; left > 0; left -= BACKLOG_BATCH_WRITES) {
            send((int) Math.min(left, BACKLOG_BATCH_WRITES), System.currentTimeMillis(), sink);
        }
    }

    /** Sends equal batches until closed, without waiting for answers, so that a stall shows in every call's latency. */
    public FixedRateCalls sendOverlapping(double batchesPerSecond, int batchWrites, Sink sink) {
        return new FixedRateCalls(batchesPerSecond, () -> () -> send(batchWrites, System.currentTimeMillis(), sink));
    }

    /**
     * Sends a batch at a time, so that the order of the writes is known. It makes up for a slow answer with a larger
     * batch, so that the replica cannot slow the load down. A batch may be empty.
     *
     * @param isUp while it is false, nothing is sent and nothing is owed
     */
    public void sendInOrder(double writesPerMilli, Schedule schedule, BooleanSupplier isUp, Sink sink)
            throws IOException, InterruptedException {
        long last = Math.max(schedule.startMillis(), System.currentTimeMillis());
        long next = last + ThreadLocalRandom.current().nextLong(schedule.batchEveryMillis());
        double owed = schedule.backlogMillis() * writesPerMilli;
        while (next < schedule.endMillis()) {
            Thread.sleep(Math.max(0, next - System.currentTimeMillis()));
            long now = System.currentTimeMillis();
            owed = isUp.getAsBoolean() ? owed + (now - last) * writesPerMilli : 0;
            last = now;
            int writes = (int) Math.min(owed, MAX_BATCH_WRITES);
            owed -= writes;
            if (isUp.getAsBoolean()) {
                send(writes, now, sink);
            }
            next = Math.max(next + schedule.batchEveryMillis(), System.currentTimeMillis());
        }
    }

    private void send(int writes, long nowMillis, Sink sink) throws IOException, InterruptedException {
        sink.send(next(writes, nowMillis), nowMillis);
    }

    private synchronized List<Edit> next(int writes, long nowMillis) {
        return Stream.generate(() -> writers.get(Workload.drawWriter(turns, writers.size())))
                .limit(writes)
                .map(writer -> writer.next(nowMillis))
                .toList();
    }
}
