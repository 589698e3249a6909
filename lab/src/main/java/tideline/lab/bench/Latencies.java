package tideline.lab.bench;

import org.HdrHistogram.Histogram;

/** Thread-safe. */
final class Latencies {
    private final Histogram micros = new Histogram(3);

    synchronized void record(double seconds) {
        micros.recordValue(Math.max(0, Math.round(seconds * 1e6)));
    }

    synchronized void reset() {
        micros.reset();
    }

    synchronized long count() {
        return micros.getTotalCount();
    }

    synchronized double millisAt(double percentile) {
        return micros.getValueAtPercentile(percentile) / 1e3;
    }

    void reportTo(BenchReport report, String name) {
        report.put(name + "_p99_ms", millisAt(99)).put(name + "_max_ms", millisAt(100));
    }
}
