package tideline.lab.bench.mirror;

import java.time.Duration;
import picocli.CommandLine.Option;
import tideline.lab.bench.harness.AgreementCheck;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.TestbedOptions;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.BenchReport;
import tideline.lab.workload.RecordShape;

/** A benchmark of one depot that holds every asset, and takes the whole fleet's writes. */
abstract class BusyDepotBench extends Benchmark {
    @Option(names = "--warm-up", description = "How many seconds to run before measuring.")
    private int warmUpSeconds = 20;

    @Option(names = "--seconds", description = "How long to measure.")
    int seconds = 60;

    @Option(names = "--held", description = "Writes that the depot holds from the start, beside the assets.")
    private long held = 1_800_000;

    abstract void measure(Testbed testbed, DepotHistory past, ReplicaProcess depot, BenchReport report)
            throws Exception;

    final Duration warmUp() {
        return Duration.ofSeconds(warmUpSeconds);
    }

    @Override
    protected final void adjust(TestbedOptions options) {
        options.shape = RecordShape.LINES;
    }

    @Override
    protected final void measure(Testbed testbed, BenchReport report) throws Exception {
        var past = new DepotHistory(testbed, held);
        try (past) {
            past.preload();
            past.logged(held);
            past.settle();
        }
        ReplicaProcess depot = testbed.depot(DepotHistory.DEPOT);
        testbed.startAll();
        testbed.awaitPrepared();
        measure(testbed, past, depot, report);
        AgreementCheck.check(testbed, report);
    }
}
