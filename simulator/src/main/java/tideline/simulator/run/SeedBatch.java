package tideline.simulator.run;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import tideline.simulator.model.MilestoneCounts;
import tideline.simulator.model.Violation;
import tideline.simulator.world.Fleet;

/** Runs a range of seeds on several threads, a world to a thread, and adds up what they reached. */
public final class SeedBatch {
    record Failure(String command, long seed, Throwable cause) {
        @Override
        public String toString() {
            return "seed %d: %s%nreplay: %s --seed %d --seeds 1".formatted(seed, cause, command, seed);
        }
    }

    private final MilestoneCounts milestones = new MilestoneCounts();
    private final List<Failure> failures = new ArrayList<>();
    private long clean;
    private long steps;
    private long simulatedMillis;

    private final boolean usesCounters;

    private SeedBatch(boolean usesCounters) {
        this.usesCounters = usesCounters;
    }

    /** Prints each failure as it happens, and starts no more seeds once {@code mostFailures} have failed. */
    public static SeedBatch run(
            Simulation simulation, long first, long count, int threads, int mostFailures, LongConsumer progress) {
        return run(simulation, false, first, count, threads, mostFailures, progress);
    }

    public static SeedBatch run(
            Simulation simulation,
            boolean usesCounters,
            long first,
            long count,
            int threads,
            int mostFailures,
            LongConsumer progress) {
        SeedBatch seeds = new SeedBatch(usesCounters);
        AtomicLong started = new AtomicLong();
        Runnable worker = () -> {
            for (long i = started.getAndIncrement();
                    i < count && seeds.failures().size() < mostFailures;
                    i = started.getAndIncrement()) {
                seeds.runOne(simulation, first + i);
                progress.accept(i + 1);
            }
        };
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            for (int i = 0; i < threads; i++) {
                pool.execute(worker);
            }
        }
        return seeds;
    }

    public synchronized List<Failure> failures() {
        return List.copyOf(failures);
    }

    public MilestoneCounts milestones() {
        return milestones;
    }

    public synchronized long clean() {
        return clean;
    }

    public synchronized long steps() {
        return steps;
    }

    public synchronized long simulatedMillis() {
        return simulatedMillis;
    }

    private void runOne(Simulation simulation, long seed) {
        try {
            passed(simulation.run(new Fleet(seed).withCounters(usesCounters)));
        } catch (Violation | RuntimeException cause) {
            failed(new Failure(simulation.command() + (usesCounters ? " --counters" : ""), seed, cause));
        }
    }

    private synchronized void passed(Fleet fleet) {
        clean++;
        steps += fleet.timeline().steps();
        simulatedMillis += fleet.nowMillis();
        milestones.add(fleet.milestones());
    }

    private synchronized void failed(Failure failure) {
        System.err.println(failure);
        failures.add(failure);
    }
}
