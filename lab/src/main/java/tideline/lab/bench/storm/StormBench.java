package tideline.lab.bench.storm;

import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "storm",
        description = {
            "One depot's share of the storm: its trains return within a minute from ten minutes out, over links of 5 to"
                    + " 300 Mbit/s, with a second depot beside it.",
            "At --scale 1 it fills 32 cores, and takes 50 GB of disk."
        })
public final class StormBench extends ReturnBench {
    @Option(
            names = "--outage",
            converter = ReturnOptions.Time.class,
            defaultValue = "10m",
            description = "How long each train has been away.")
    private Duration outage = Duration.ZERO;

    @Option(
            names = "--within",
            converter = ReturnOptions.Time.class,
            defaultValue = "60s",
            description = "The time from the first train's return to the last one's.")
    private Duration within = Duration.ZERO;

    @Option(
            names = "--fault",
            description = "What happens to the depot once half of its trains are back: ${COMPLETION-CANDIDATES}.")
    private DepotFault fault = DepotFault.NONE;

    public StormBench() {
        super(1);
    }

    @Override
    List<Trip> timetable(int trains, long seed) {
        return Trip.timetable(trains, LinkClass.ON_THE_LINE, outage, outage, within, seed);
    }

    @Override
    DepotFault fault() {
        return fault;
    }

    /** A depot scans its store for so short a gap, unless its own policy has had it prepare. */
    @Override
    boolean needsPreparedSnapshots() {
        return false;
    }
}
