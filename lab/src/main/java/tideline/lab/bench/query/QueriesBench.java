package tideline.lab.bench.query;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.CatchUpRun;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.TestbedOptions;
import tideline.lab.bench.harness.Train;
import tideline.lab.bench.query.QueryTrial.Plan;
import tideline.lab.measure.BenchReport;
import tideline.lab.prepare.PreparedFolder;
import tideline.lab.workload.RecordShape;

@Command(
        name = "queries",
        description = {
            "Builds indexes on a train, brings it back from an outage, and asks for a line's open defects.",
            "The headline is from the link's return to the first answer. Each trial's figures go to stderr as it ends."
        })
public final class QueriesBench extends Benchmark {
    @Option(
            names = "--indexes",
            split = ",",
            description = "A trial for each of these numbers of indexes, in turn. At most 3.")
    private List<Integer> indexCounts = List.of(1);

    @Option(names = "--writes", description = "The backlog. Ten minutes are 18 million.")
    private long writes = 18_000_000;

    @Option(names = "--snapshot", description = "The backlog has left the depot's log.")
    private boolean snapshot;

    @Option(
            names = "--during",
            description = "One more trial, with one index, in which queries come while it catches up.")
    private boolean during;

    @Option(names = "--interrupt", description = "One more, in which the train is killed once so many MB have crossed.")
    private long interruptMegabytes;

    @Mixin
    private final QueryTrial trial = new QueryTrial();

    @Override
    protected void adjust(TestbedOptions options) {
        options.shape = options.shape == RecordShape.UUID_IDS ? RecordShape.LOCATED_UUIDS : RecordShape.LOCATED_DEFECTS;
    }

    @Override
    protected void measure(Testbed testbed, BenchReport report)
            throws IOException, InterruptedException, GeneralSecurityException {
        report.put("defects", testbed.workload().defects()).put("writes", writes);
        try (DepotHistory past = new DepotHistory(testbed, writes)) {
            past.preloadDefects();
            past.settle();
            past.leaveWith(CatchUpRun.names(1));
            if (snapshot) {
                past.truncated(writes);
            } else {
                past.logged(writes);
            }
            past.settle();
        }
        for (Plan plan : plans()) {
            try (Testbed fresh = testbed.another()) {
                fresh.oracle().load(testbed.oracle().sample());
                for (String name : List.of(DepotHistory.DEPOT, Train.nameOf(0))) {
                    PreparedFolder.copy(testbed.folderOf(name), fresh.folderOf(name), name);
                }
                trial.run(plan, fresh, report.appendSection("trials"));
            }
        }
    }

    private List<Plan> plans() {
        List<Plan> plans = new ArrayList<>();
        indexCounts.forEach(indexes -> plans.add(new Plan(indexes, false, 0)));
        if (during) {
            plans.add(new Plan(1, true, 0));
        }
        if (interruptMegabytes > 0) {
            plans.add(new Plan(1, false, interruptMegabytes));
        }
        return plans;
    }
}
