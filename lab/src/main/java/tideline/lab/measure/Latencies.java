package tideline.lab.measure;

import org.HdrHistogram.Histogram;

/** A histogram of how long calls took. Thread-safe. */
public final class Latencies {
    private final Histogram micros = new Histogram(3);

    public synchronized void record(double seconds) {
        micros.recordValue(Math.max(0, Math.round(seconds * 1e6)));
    }

    public synchronized void reset() {
        micros.reset();
    }

    public synchronized long count() {
        return micros.getTotalCount();
    }

    synchronized double millisAt(double percentile) {
        return micros.getValueAtPercentile(percentile) / 1e3;
    }

    public void reportWithMedianTo(BenchReport report, String name) {
        reportTo(report.put(name + "_p50_ms", millisAt(50)), name);
    }

    public void reportTo(BenchReport report, String name) {
        report.put(name + "_p99_ms", millisAt(99)).put(name + "_max_ms", millisAt(100));
    }
}
