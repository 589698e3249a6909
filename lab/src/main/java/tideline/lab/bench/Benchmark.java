package tideline.lab.bench;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import tideline.lab.workload.Ndjson;

/** What all benchmarks share: a fresh seed, a scratch site that is always cleared away, and the last line of JSON. */
@Command(mixinStandardHelpOptions = true, showDefaultValues = true)
abstract class Benchmark implements Callable<Integer> {
    @Mixin
    private final SiteOptions options = new SiteOptions();

    @Spec
    @SuppressWarnings("NullAway.Init") // picocli sets it
    private CommandSpec command;

    /** Throws {@link WrongResult} if the replicas' data or their account of it is wrong. */
    abstract void measure(Site site, BenchReport report) throws Exception;

    /** Runs before the site is made. */
    void adjust(SiteOptions options) throws IOException, InterruptedException {}

    @Override
    public Integer call() throws Exception {
        adjust(options);
        BenchReport report = new BenchReport();
        report.put("bench", command.name()).put("seed", options.seed).put("assets", options.assets);
        report.put("shape", Ndjson.word(options.shape));
        Progress.say("seed %d", options.seed);
        boolean verified = true;
        try (Site site = new Site(options)) {
            measure(site, report);
        } catch (WrongResult e) {
            verified = false;
            report.put("wrong", String.valueOf(e.getMessage()));
        }
        command.commandLine().getOut().println(report.put("verified", verified));
        return verified ? 0 : 1;
    }
}
