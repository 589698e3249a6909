package tideline.lab.ycsb;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.client.Edit;
import tideline.client.Json;
import tideline.client.Tag;
import tideline.client.Tideline;
import tideline.lab.fleet.SmallFleet;

@Command(
        name = "ycsb",
        mixinStandardHelpOptions = true,
        description = {
            "Runs YCSB's workloads on a train, while a depot and a second train follow it.",
            "Every value read is checked, and at the end all three must hold the same data."
        },
        showDefaultValues = true)
public final class YcsbCommand implements Callable<Integer> {
    private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(60);

    private record Result(long records, int threads, List<YcsbRun> runs, long convergedMillis, boolean verified) {}

    @Option(names = "--records", paramLabel = "N", description = "Records of 1 KB to load.")
    private long records = 1_000_000;

    @Option(names = "--operations", paramLabel = "N", description = "Operations in each workload; a tenth for E.")
    private long operations = 500_000;

    @Option(names = "--threads", paramLabel = "N", description = "Clients, each with one request at a time.")
    private int threads = 32;

    @Option(names = "--workloads", paramLabel = "LETTER", split = ",", description = "Which to run, in order.")
    private List<CoreWorkload> workloads = List.of(CoreWorkload.values());

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (SmallFleet fleet = SmallFleet.start(2)) {
            SmallFleet.Train busy = fleet.trains().getFirst();
            List<YcsbRun> runs = runAll(busy);

            long stoppedNanos = System.nanoTime();
            Tag last = busy.client().write(Edit.delete("usertable", "end-of-run"));
            Tideline follower = fleet.trains().getLast().client().after(last, CONVERGENCE_TIMEOUT);
            follower.records("usertable", Json.class).get("end-of-run");
            long convergedMillis =
                    Duration.ofNanos(System.nanoTime() - stoppedNanos).toMillis();

            Tideline.Digest written = busy.client().digest();
            boolean verified = runs.stream().allMatch(run -> run.failed() == 0)
                    && written.equals(follower.digest())
                    && written.equals(
                            fleet.depot().after(last, CONVERGENCE_TIMEOUT).digest());
            System.out.println(Json.of(new Result(records, threads, runs, convergedMillis, verified)));
            return verified ? 0 : 1;
        }
    }

    private List<YcsbRun> runAll(SmallFleet.Train train) throws IOException, InterruptedException {
        Map<String, Object> common = Map.of(
                "db",
                TidelineBinding.class.getName(),
                "workload",
                "site.ycsb.workloads.CoreWorkload",
                "threadcount",
                threads,
                "recordcount",
                records,
                "dataintegrity",
                true,
                "hdrhistogram.percentiles",
                "50,99",
                TidelineBinding.URLS,
                train.process().api().url());
        var runs = new ArrayList<>(List.of(announce(YcsbRun.of("load", "-load", common))));
        for (CoreWorkload workload : workloads) {
            var properties = new HashMap<>(common);
            properties.putAll(workload.properties());
            properties.put("operationcount", workload == CoreWorkload.E ? operations / 10 : operations);
            // Inserts go on from the records that are there, so that E's are new after D's.
            properties.put("recordcount", train.client().digest().records());
            runs.add(announce(YcsbRun.of(workload.name(), "-t", properties)));
        }
        return runs;
    }

    private static YcsbRun announce(YcsbRun run) {
        System.err.printf(
                "%-4s %,7d operations a second, %d failed%n", run.workload(), run.operationsPerSecond(), run.failed());
        return run;
    }
}
