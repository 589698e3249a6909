package tideline.store.work;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class TimeSliceTest {
    @BeforeEach
    void needsAKernelThatTakesTheHint() {
        assumeTrue(TimeSlice.nanos() > 0, "needs Linux 6.12");
    }

    @Test
    void newThreadsInheritShortTurnsButHeavyWorkDoesNot() throws Exception {
        long ordinaryNanos = TimeSlice.nanos();
        List<Long> inherited = onNewThread(() -> {
            TimeSlice.shorten();
            try (var workers = new WorkerPool("heavy", 1)) {
                return List.of(onNewThread(TimeSlice::nanos), WorkerPool.await(workers.supply(TimeSlice::nanos)));
            }
        });
        assertEquals(List.of(TimeSlice.SHORT_NANOS, ordinaryNanos), inherited);
    }

    @Test
    void aThreadKeepsItsPriority() throws Exception {
        int niceness = onNewThread(() -> {
            ThreadPriority.lower();
            TimeSlice.shorten();
            assertEquals(TimeSlice.SHORT_NANOS, TimeSlice.nanos());
            return niceness();
        });
        assertTrue(niceness > 0);
    }

    private static int niceness() throws IOException {
        String stat = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
    }

    private static <T> T onNewThread(Callable<T> work) throws Exception {
        FutureTask<T> task = new FutureTask<>(work);
        Thread.ofPlatform().start(task);
        return task.get();
    }
}
