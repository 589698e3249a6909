package tideline.simulator.run;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import tideline.simulator.model.Violation;
import tideline.simulator.world.Fleet;

/**
 * Fails a seed that would run for ever. Neither limit reads the wall clock, so a busy machine cannot make a seed fail.
 *
 * @param simulated ends a run that goes round in circles, at the same step in every replay
 * @param processor ends a run in which time hardly moves, or one step never returns. It counts only the time for which the
 *     run's own thread has had a core.
 */
record SeedLimit(Duration simulated, Duration processor) {
    /** A usual seed takes a few simulated minutes, and a few seconds of a core. */
    static final SeedLimit USUAL = new SeedLimit(Duration.ofMinutes(30), Duration.ofMinutes(10));

    /** @throws Violation if the run exceeds a limit, and otherwise whatever the run throws */
    Fleet run(Fleet fleet, UnaryOperator<Fleet> run) {
        fleet.timeline().endAt(simulated.toMillis());
        var task = new FutureTask<>(() -> run.apply(fleet));
        // A thread that is stuck in one step cannot be stopped, so it must not keep the process alive.
        Thread thread = Thread.ofPlatform().daemon().start(task);
        try {
            while (!thread.join(Duration.ofMillis(200))) {
                requireWithinLimit(thread);
            }
            return task.get();
        } catch (ExecutionException failed) {
            if (failed.getCause() instanceof RuntimeException cause) {
                throw cause;
            }
            throw failed.getCause() instanceof Violation violation
                    ? violation
                    : new Violation("the run ended with " + failed.getCause(), failed);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new Violation("the run was interrupted", interrupted);
        } finally {
            task.cancel(true);
        }
    }

    private void requireWithinLimit(Thread thread) {
        if (ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()) > processor.toNanos()) {
            var stuck = new Violation("the run has not ended after %d ms of a core".formatted(processor.toMillis()));
            stuck.setStackTrace(thread.getStackTrace());
            throw stuck;
        }
    }
}
