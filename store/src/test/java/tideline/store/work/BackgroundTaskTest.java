package tideline.store.work;

import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BackgroundTaskTest {
    @Test
    @Timeout(30)
    void workThatFailsIsTriedAgainWithoutBeingAsked() throws InterruptedException {
        CountDownLatch attempts = new CountDownLatch(2);
        try (BackgroundTask task = new BackgroundTask(new SystemHost(), "test", () -> {
            attempts.countDown();
            throw new IllegalStateException("optional work has failed");
        })) {
            task.request();
            attempts.await();
        }
    }

    @Test
    @Timeout(30)
    void workThatTheVirtualMachineCouldNotDoIsTriedAgain() throws InterruptedException {
        CountDownLatch attempts = new CountDownLatch(2);
        try (BackgroundTask task = new BackgroundTask(new SystemHost(), "test", () -> {
            attempts.countDown();
            throw new StackOverflowError();
        })) {
            task.request();
            attempts.await();
        }
    }
}
