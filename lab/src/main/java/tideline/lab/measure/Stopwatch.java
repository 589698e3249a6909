package tideline.lab.measure;

import java.util.concurrent.TimeUnit;

/** Runs from when it is made. */
public final class Stopwatch {
    private final long startNanos = System.nanoTime();

    public double seconds() {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    /** Returns at once if that moment has passed, so a paced loop that fell behind catches up. */
    public void sleepUntil(double seconds) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(startNanos + (long) (seconds * 1e9) - System.nanoTime());
    }
}
