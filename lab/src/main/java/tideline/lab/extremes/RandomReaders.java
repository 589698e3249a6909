package tideline.lab.extremes;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import tideline.lab.fleet.Api;

/** Clients that make random reads until told to stop: some at full speed, some at 1 Mbit/s, and some that stall. */
final class RandomReaders {
    private static final List<Duration> PAUSES = List.of(Duration.ZERO, Duration.ofMillis(100), Duration.ofDays(1));
    private static final int MOST_REST_MILLIS = 2_000;

    private final List<Api> replicas;
    private final List<LoadWriter> writers;
    private final boolean logsAreWhole;
    private final CountDownLatch stopped = new CountDownLatch(1);

    /** @param logsAreWhole whether every write is still in the logs, without which a feed has nothing to be held to */
    RandomReaders(List<Api> replicas, List<LoadWriter> writers, boolean logsAreWhole) {
        this.replicas = replicas;
        this.writers = writers;
        this.logsAreWhole = logsAreWhole;
    }

    /** One client. Returns how many answers it checked. */
    int readUntilStopped(SplittableRandom random) throws IOException, InterruptedException {
        int answers = 0;
        do {
            Duration pause = PAUSES.get(random.nextInt(PAUSES.size()));
            UnaryOperator<InputStream> pace = in -> new SlowInput(in, pause, stopped);
            read(new CheckedReader(replicas.get(random.nextInt(replicas.size())), writers, pace), random);
            answers++;
        } while (!stopped.await(random.nextInt(MOST_REST_MILLIS), TimeUnit.MILLISECONDS));
        return answers;
    }

    /** Each client finishes its answer at full speed. */
    void stop() {
        stopped.countDown();
    }

    private void read(CheckedReader reader, SplittableRandom random) throws IOException, InterruptedException {
        LoadWriter writer = writers.get(random.nextInt(writers.size()));
        int record = random.nextBoolean() ? 0 : random.nextInt(writer.load().records());
        switch (random.nextInt(logsAreWhole ? 18 : 16)) {
            case 0 -> reader.export();
            case 1 -> reader.conflicts();
            case 2, 3 -> reader.collections();
            case 4, 5 -> reader.scan(writer, record, random.nextInt(1, 100));
            case 6, 7, 8 -> reader.scan(writer, record, 10_000);
            case 14, 15 -> reader.query(writer);
            case 16, 17 -> reader.feed(writer);
            default -> reader.get(writer, record);
        }
    }
}
