package tideline.lab.bench.harness;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Progress;
import tideline.lab.measure.WrongResult;
import tideline.lab.workload.Ndjson;

/** What all benchmarks share: a fresh seed, a scratch testbed that is always cleared away, and the last line of JSON. */
@Command(mixinStandardHelpOptions = true, showDefaultValues = true)
public abstract class Benchmark implements Callable<Integer> {
    @Mixin
    private final TestbedOptions options = new TestbedOptions();

    @Spec
    @SuppressWarnings("NullAway.Init") // picocli sets it
    private CommandSpec command;

    /** Throws {@link WrongResult} if the replicas' data or their account of it is wrong. */
    protected abstract void measure(Testbed testbed, BenchReport report) throws Exception;

    /** Runs before the testbed is made. */
    protected void adjust(TestbedOptions options) throws IOException, InterruptedException {}

    @Override
    public Integer call() throws Exception {
        adjust(options);
        BenchReport report = new BenchReport();
        report.put("bench", command.name()).put("seed", options.seed).put("assets", options.assets);
        report.put("shape", Ndjson.word(options.shape));
        Progress.say("seed %d", options.seed);
        boolean verified = true;
        try (Testbed testbed = new Testbed(options)) {
            measure(testbed, report);
        } catch (WrongResult e) {
            verified = false;
            report.put("wrong", String.valueOf(e.getMessage()));
        }
        command.commandLine().getOut().println(report.put("verified", verified));
        return verified ? 0 : 1;
    }
}
