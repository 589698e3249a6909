package tideline.simulator.load;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tideline.sync.host.Lane;
import tideline.sync.host.Loop;

/**
 * One process's threads, on virtual time. Unlike in the rest of the simulator, a step keeps the loop busy: for the CPU time that
 * it really took, times {@link #slowness}, plus {@link #stepMicros}. So an overloaded loop delays its own heartbeats.
 */
final class MeteredLoop implements Loop {
    static final long EPOCH_MILLIS = 1_800_000_000_000L;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long SYNC_MICROS = 2_000;

    private record Event(long atMicros, long number, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            int byTime = Long.compare(atMicros, other.atMicros);
            return byTime != 0 ? byTime : Long.compare(number, other.number);
        }
    }

    private final PriorityQueue<Event> steps = new PriorityQueue<>();

    /** Work on lanes and bytes that arrive, which do not wait for the loop. */
    private final PriorityQueue<Event> others = new PriorityQueue<>();

    private final long[] laneFreeMicros = new long[Lane.values().length];
    private long nowMicros;
    private long freeMicros;
    private long scheduled;

    /** With 0 no real time is charged, and the run is deterministic. */
    double slowness;

    long stepMicros;
    long extraSyncMicros;
    long extraApplyMicros;
    long extraReadMicros;

    ReplicaCosts costs = new ReplicaCosts();

    /** Ends the faults. */
    void reset(double usualSlowness) {
        slowness = usualSlowness;
        stepMicros = 0;
        extraSyncMicros = 0;
        extraApplyMicros = 0;
        extraReadMicros = 0;
    }

    @Override
    public long nowMillis() {
        costs.clockReadings++;
        return nowMicros / 1_000;
    }

    long nowMicros() {
        return nowMicros;
    }

    @Override
    public long wallMillis() {
        return EPOCH_MILLIS + nowMillis();
    }

    @Override
    public void requireCurrent() {}

    @Override
    public void schedule(long delayMillis, Runnable task) {
        steps.add(new Event(nowMicros + 1_000 * Math.max(0, delayMillis), scheduled++, task));
    }

    @Override
    public <T> void offload(Lane lane, Supplier<T> work, Consumer<T> then) {
        int at = lane.ordinal();
        long waitMicros = lane == Lane.COMMIT ? SYNC_MICROS + extraSyncMicros : 100;
        waitMicros += lane == Lane.APPLY ? extraApplyMicros : 0;
        waitMicros += lane == Lane.LIVE || lane == Lane.BULK ? extraReadMicros : 0;
        long startMicros = (lane.isSerial() ? Math.max(nowMicros, laneFreeMicros[at]) : nowMicros) + waitMicros;
        laneFreeMicros[at] = startMicros;
        beside(startMicros, () -> {
            long before = THREADS.getCurrentThreadCpuTime();
            T result = work.get();
            long nanos = THREADS.getCurrentThreadCpuTime() - before;
            costs.commitNanos += lane == Lane.COMMIT ? nanos : 0;
            // Only the loop is slowed down. Lanes have cores to themselves.
            schedule(0, () -> then.accept(result));
        });
    }

    void beside(long atMicros, Runnable task) {
        others.add(new Event(atMicros, scheduled++, task));
    }

    void pause(long millis) {
        freeMicros = Math.max(freeMicros, nowMicros + millis * 1_000);
    }

    void runUntil(long endMicros) {
        while (true) {
            long stepAt = steps.isEmpty()
                    ? Long.MAX_VALUE
                    : Math.max(freeMicros, steps.element().atMicros());
            long otherAt = others.isEmpty() ? Long.MAX_VALUE : others.element().atMicros();
            if (Math.min(stepAt, otherAt) >= endMicros) {
                nowMicros = endMicros;
                return;
            }
            nowMicros = Math.max(nowMicros, Math.min(stepAt, otherAt));
            if (otherAt <= stepAt) {
                others.remove().task().run();
            } else {
                long before = THREADS.getCurrentThreadCpuTime();
                steps.remove().task().run();
                long nanos = THREADS.getCurrentThreadCpuTime() - before;
                long micros = (long) (nanos * slowness / 1_000) + stepMicros;
                costs.steps++;
                costs.loopNanos += nanos;
                costs.busyMicros += micros;
                freeMicros = nowMicros + micros;
            }
        }
    }
}
