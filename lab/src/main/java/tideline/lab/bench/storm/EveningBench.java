package tideline.lab.bench.storm;

import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "evening",
        description = {
            "One depot's evening: its trains return within ten minutes from one to nine hours out, at 300 Mbit/s, with a"
                    + " second depot beside it.",
            "No two trains have the same store, so at --scale 1 it needs hundreds of gigabytes of disk."
        })
public final class EveningBench extends ReturnBench {
    @Option(
            names = "--shortest",
            converter = ReturnOptions.Time.class,
            defaultValue = "1h",
            description = "The shortest outage.")
    private Duration shortest = Duration.ZERO;

    @Option(
            names = "--longest",
            converter = ReturnOptions.Time.class,
            defaultValue = "9h",
            description = "The longest outage.")
    private Duration longest = Duration.ZERO;

    @Option(
            names = "--within",
            converter = ReturnOptions.Time.class,
            defaultValue = "10m",
            description = "The time from the first train's return to the last one's.")
    private Duration within = Duration.ZERO;

    public EveningBench() {
        super(0.1);
    }

    @Override
    List<Trip> timetable(int trains, long seed) {
        if (shortest.compareTo(longest) > 0) {
            throw new IllegalArgumentException("--shortest is longer than --longest");
        }
        return Trip.timetable(trains, LinkClass.IN_THE_YARD, shortest, longest, within, seed);
    }

    @Override
    DepotFault fault() {
        return DepotFault.NONE;
    }

    @Override
    boolean needsPreparedSnapshots() {
        return true;
    }
}
