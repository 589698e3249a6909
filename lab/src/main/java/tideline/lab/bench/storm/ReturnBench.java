package tideline.lab.bench.storm;

import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Mixin;
import tideline.lab.bench.harness.AgreementCheck;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.TestbedOptions;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Progress;
import tideline.lab.measure.WrongResult;
import tideline.lab.workload.RecordShape;

/** A depot's trains return by a timetable, while the fleet keeps writing. */
abstract class ReturnBench extends Benchmark {
    static final int FULL_SIZE_ASSETS = 100_000_000;

    @Mixin
    private final ReturnOptions options;

    private List<String> summary = List.of();

    ReturnBench(double defaultScale) {
        super(FULL_SIZE_ASSETS);
        options = new ReturnOptions(defaultScale);
    }

    abstract List<Trip> timetable(int trains, long seed);

    abstract DepotFault fault();

    /** Whether a depot at full size would serve these trains from prepared snapshots, which a small store never makes. */
    abstract boolean needsPreparedSnapshots();

    @Override
    protected void adjust(TestbedOptions testbed) {
        options.validate();
        if (options.scoped) {
            testbed.shape = RecordShape.LINES;
        }
        testbed.rate = (int) Math.max(1, Math.round(testbed.rate * options.scale));
        testbed.assets = (int) Math.max(1, Math.round(testbed.assets * options.scale));
    }

    @Override
    protected void measure(Testbed testbed, BenchReport report) throws IOException, InterruptedException {
        List<Trip> trips = timetable(options.trains, testbed.workload().seed());
        boolean forcesPreparing = needsPreparedSnapshots() && options.scale < 1;
        ReturnFleet fleet = ReturnFleet.start(testbed, options, trips, forcesPreparing);
        ReturnRun.Outcome outcome = new ReturnRun(testbed, options, fleet, fault()).run();

        ReturnReport figures = new ReturnReport(options, Conditions.of(testbed, options, forcesPreparing), outcome);
        figures.reportTo(report);
        summary = figures.summary();
        // The check can take minutes, and a run that is stopped during it would otherwise leave no figures.
        Progress.say("the figures, not yet checked:%n%s", String.join(System.lineSeparator(), summary));
        AgreementCheck.check(testbed, report);
        long unfinished =
                outcome.arrivals().stream().filter(each -> !each.isCurrent()).count();
        WrongResult.unless(unfinished == 0, "%d trains were not current when the run gave up on them", unfinished);
    }

    @Override
    protected List<String> summary() {
        return summary;
    }
}
