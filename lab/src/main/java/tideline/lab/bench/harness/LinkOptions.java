package tideline.lab.bench.harness;

import picocli.CommandLine.Option;
import tideline.lab.measure.BenchReport;
import tideline.testkit.link.LinkShape;

/** The flags that slow a train's link. */
public final class LinkOptions {
    @Option(names = "--mbit", description = "Caps each link, in Mbit/s each way; 0 for no cap.")
    private double megabitsPerSecond;

    @Option(names = "--round-trip", description = "Each link's round trip, in milliseconds.")
    private int roundTripMillis;

    public LinkShape shape() {
        return new LinkShape(megabitsPerSecond, roundTripMillis);
    }

    /** Sets the time taken against the least that the link allows for these bytes. */
    public void reportTo(BenchReport report, double seconds, long bytes) {
        if (megabitsPerSecond > 0) {
            report.put("mbit", megabitsPerSecond).put("round_trip_ms", roundTripMillis);
            report.put("times_link_floor", seconds / (bytes * 8 / (megabitsPerSecond * 1e6)));
        }
    }
}
