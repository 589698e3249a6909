package tideline.simulator.time;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import tideline.sync.host.Lane;
import tideline.sync.host.Loop;

/**
 * The threads of one process. Offloaded work runs at a random later instant and is reported at a later one still, so
 * that the loop, the other lanes and a crash can all come before it, or between its effect and its report.
 */
public final class VirtualLoop implements Loop {
    /** What a process needs of the machine that it runs on. */
    public interface Hardware {
        long wallMillis();

        /** How long a piece of work waits on a lane before it takes effect. */
        long laneDelayMillis(Lane lane);

        /** Runs one step of the process, and deals with whatever it throws. */
        void execute(Runnable step);
    }

    public static final int LONGEST_USUAL_DELAY_MILLIS = 100;

    private static final int READINGS_PER_MILLISECOND = 20;

    private final Timeline timeline;
    private final Hardware hardware;
    private final RandomGenerator random;
    private final Map<Lane, Long> lastRunAt = new EnumMap<>(Lane.class);
    private final Map<Lane, Long> lastReportAt = new EnumMap<>(Lane.class);
    private final Queue<Runnable> heldUp = new ArrayDeque<>();
    private long heldUpUntilMillis = -1;
    private long originMillis;
    private boolean stepsTakeTime;
    private boolean paused;
    private boolean dead;

    public VirtualLoop(Timeline timeline, Hardware hardware, RandomGenerator random) {
        this.timeline = timeline;
        this.hardware = hardware;
        this.random = random;
        this.originMillis = random.nextLong(-1_000_000_000, 1_000_000_000);
    }

    /** A simulation has one thread. */
    @Override
    public void requireCurrent() {}

    @Override
    public long nowMillis() {
        if (stepsTakeTime && random.nextInt(READINGS_PER_MILLISECOND) == 0) {
            originMillis++;
        }
        return originMillis + timeline.nowMillis();
    }

    /** From now on the clock may move between two readings in one step, as a real one does. It therefore runs a little fast. */
    public void letStepsTakeTime() {
        stepsTakeTime = true;
    }

    @Override
    public long wallMillis() {
        return hardware.wallMillis();
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
        timeline.after(Math.max(0, delayMillis), () -> run(task));
    }

    @Override
    public <T> void offload(Lane lane, Supplier<T> work, Consumer<T> then) {
        long delayMillis = hardware.laneDelayMillis(lane);
        if ((lane == Lane.COMMIT || lane == Lane.DRAFT) && delayMillis > LONGEST_USUAL_DELAY_MILLIS) {
            heldUpUntilMillis = Math.max(heldUpUntilMillis, timeline.nowMillis() + delayMillis);
        }
        schedule(inTurn(lane, lastRunAt, delayMillis), () -> {
            T result = work.get();
            schedule(inTurn(lane, lastReportAt, random.nextInt(4)), () -> then.accept(result));
        });
    }

    /** Runs a step now, or once a pause is over, or never if the process is dead. */
    public void run(Runnable step) {
        if (dead) {
            return;
        }
        if (paused || !heldUp.isEmpty()) {
            heldUp.add(step);
        } else {
            hardware.execute(step);
        }
    }

    /** Whether a pause or a slow disk, and so not the replica itself, may have delayed a commit. */
    public boolean wasHeldUpSince(long millis) {
        return heldUpUntilMillis >= millis;
    }

    public void pause() {
        paused = true;
    }

    public void resume() {
        heldUpUntilMillis = paused ? Math.max(heldUpUntilMillis, timeline.nowMillis()) : heldUpUntilMillis;
        paused = false;
        while (!paused && !heldUp.isEmpty()) {
            hardware.execute(heldUp.remove());
        }
    }

    public void kill() {
        dead = true;
        heldUp.clear();
    }

    /** Lengthens a delay, on a serial lane, so that it overtakes nothing. */
    private long inTurn(Lane lane, Map<Lane, Long> lastAt, long delayMillis) {
        long now = timeline.nowMillis();
        return lane.isSerial() ? lastAt.merge(lane, now + delayMillis, Math::max) - now : delayMillis;
    }
}
