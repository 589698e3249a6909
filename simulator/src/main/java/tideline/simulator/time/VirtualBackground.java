package tideline.simulator.time;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tideline.store.work.StoreHost;

/**
 * The background threads of one store. Each run of a task begins at a random instant, and stops for a random time
 * wherever it takes a lock or begins a file, so that writes, installs, other tasks and a crash can all come between
 * what it has read and what it writes.
 */
public final class VirtualBackground {

    private static final int LONGEST_WAIT_MILLIS = 30_000;

    private final VirtualLoop loop;
    private final RandomGenerator random;

    private final int longestPauseMillis;
    private final String straddling;
    private final List<Task> tasks = new ArrayList<>();
    private @Nullable Task running;

    /** @param straddling names a task that often waits, halfway, for the next install */
    public VirtualBackground(VirtualLoop loop, RandomGenerator random, String straddling) {
        this.straddling = straddling;
        this.loop = loop;
        this.random = random;

        this.longestPauseMillis = List.of(5, 100, 1_000, 5_000).get(random.nextInt(4));
    }

    public StoreHost.Runner start(String name, long firstMillis, LongSupplier work) {
        Task task = new Task(name, work);
        tasks.add(task);
        task.beginAfter(firstMillis);
        return task;
    }

    public Lock newLock() {
        return new TurnLock();
    }

    /** Lets others overtake the task that is running, if there is one and they could not be kept waiting by it. */
    public void mayPause() {
        if (running instanceof Task task && task.locksHeld == 0) {
            task.pause();
        }
    }

    public boolean isHalfway(String name) {
        return tasks.stream().anyMatch(task -> task.name.equals(name) && task.run != null);
    }

    /** Tasks that were held up for this go on. */
    public void noteInstall() {
        tasks.stream().filter(task -> task.awaitsInstall).forEach(task -> task.beginAfter(anyPauseMillis()));
    }

    public void kill() {
        tasks.forEach(Task::close);
    }

    private long anyPauseMillis() {
        return random.nextInt(random.nextInt(3) == 0 ? longestPauseMillis : 5);
    }

    private final class Task implements StoreHost.Runner {
        final String name;
        final LongSupplier work;

        @Nullable
        Coroutine run;

        @Nullable
        TurnLock awaited;

        int locksHeld;
        long appointment;
        long restMillis;
        boolean isWanted;
        boolean awaitsInstall;
        boolean isClosed;

        Task(String name, LongSupplier work) {
            this.name = name;
            this.work = work;
        }

        @Override
        public void wake() {
            if (!isWanted && run == null) {
                beginAfter(anyPauseMillis());
            }
            isWanted = true;
        }

        @Override
        public void close() {
            isClosed = true;
            if (run != null) {
                running = this;
                run.kill();
                running = null;
                run = null;
            }
        }

        void pause() {
            Objects.requireNonNull(run).pause();
        }

        /** Cancels any earlier appointment. */
        void beginAfter(long millis) {
            long mine = ++appointment;
            loop.schedule(millis, () -> {
                if (mine == appointment && !isClosed) {
                    step();
                }
            });
        }

        void step() {
            if (run == null) {
                isWanted = false;
                run = new Coroutine(() -> restMillis = work.getAsLong());
            }
            Task caller = running;
            running = this;
            try {
                run.resume();
            } finally {
                running = caller;
            }
            run = run.isDone() ? null : run;
            // An install is rare and brief, so a task seldom straddles one unless it is made to wait for it.
            // One that holds a lock and wants another has read something, and is about to act on it.
            awaitsInstall = run != null && name.equals(straddling) && random.nextInt(locksHeld > 0 ? 2 : 200) == 0;
            beginAfter(awaitsInstall ? LONGEST_WAIT_MILLIS : run != null || isWanted ? anyPauseMillis() : restMillis);
        }
    }

    /** A task waits for it by pausing. The simulator's own thread cannot, and so runs the holder until it lets go. */
    private final class TurnLock extends ReentrantLock {
        private @Nullable Task holder;

        @Override
        public void lock() {
            if (running instanceof Task task) {
                if (!isHeldByCurrentThread()) {
                    task.awaited = this;
                    do {
                        task.pause();
                    } while (!tryLock());
                    task.awaited = null;
                    holder = task;
                } else {
                    super.lock();
                }
                task.locksHeld++;
            } else {
                while (!tryLock()) {
                    blocker().step();
                }
            }
        }

        /** The holder, or whoever keeps that waiting. */
        private Task blocker() {
            Task task = Objects.requireNonNull(holder);
            return task.awaited instanceof TurnLock next && next.isLocked() ? next.blocker() : task;
        }

        @Override
        public void unlock() {
            super.unlock();
            if (running instanceof Task task) {
                task.locksHeld--;
            }
        }
    }
}
