package tideline.lab.bench.harness;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Progress;
import tideline.lab.measure.WrongResult;
import tideline.lab.workload.Ndjson;

/** What all benchmarks share: a fresh seed, a scratch testbed that is always cleared away, and a line of JSON. */
@Command(mixinStandardHelpOptions = true, showDefaultValues = true)
public abstract class Benchmark implements Callable<Integer> {
    @Mixin
    private final TestbedOptions options = new TestbedOptions();

    @Spec
    @SuppressWarnings("NullAway.Init") // picocli sets it
    private CommandSpec command;

    protected Benchmark() {}

    protected Benchmark(int defaultAssets) {
        options.assets = defaultAssets;
    }

    /** Throws {@link WrongResult} if the replicas' data or their account of it is wrong. */
    protected abstract void measure(Testbed testbed, BenchReport report) throws Exception;

    /** Runs before the testbed is made. */
    protected void adjust(TestbedOptions options) throws IOException, InterruptedException {}

    /** Lines for a person to read, which follow the JSON. */
    protected List<String> summary() {
        return List.of();
    }

    @Override
    public Integer call() throws Exception {
        adjust(options);
        BenchReport report = new BenchReport();
        report.put("bench", command.name()).put("seed", options.seed).put("assets", options.assets);
        report.put("shape", Ndjson.word(options.shape));
        Progress.say("seed %d", options.seed);
        String wrong = null;
        try (Testbed testbed = new Testbed(options)) {
            measure(testbed, report);
        } catch (WrongResult e) {
            wrong = String.valueOf(e.getMessage());
            report.put("wrong", wrong);
        }
        PrintWriter out = command.commandLine().getOut();
        out.println(report.put("verified", wrong == null));
        if (!summary().isEmpty()) {
            summary().forEach(out::println);
            out.println("seed " + options.seed + (wrong == null ? ", data verified" : ", WRONG: " + wrong));
        }
        return wrong == null ? 0 : 1;
    }
}
