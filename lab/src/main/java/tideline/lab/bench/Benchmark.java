package tideline.lab.bench;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tideline.lab.workload.Ndjson;
import tideline.lab.workload.RecordShape;
import tideline.lab.workload.Workload;

/** What all benchmarks share: a fresh seed, a scratch site that is always cleared away, and the last line of JSON. */
@Command(mixinStandardHelpOptions = true, showDefaultValues = true)
abstract class Benchmark implements Callable<Integer> {
    @Option(names = "--seed", description = "Repeats an earlier run's workload.", showDefaultValue = Visibility.NEVER)
    private long seed = RandomGenerator.getDefault().nextLong(1L << 53);

    @Option(names = "--assets", description = "How many asset ids there are.")
    private int assets = Workload.DEFAULT_ASSETS;

    @Option(names = "--shape", description = "The records: ${COMPLETION-CANDIDATES}.")
    private RecordShape shape = RecordShape.RAILWAY;

    @Option(names = "--rate", description = "Writes a second that go on meanwhile.")
    private int rate = Workload.WRITES_PER_SECOND;

    @Option(names = "--dir", description = "Where to put the replicas' folders while it runs.")
    private Path dir = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--profile", description = "Keeps each replica's log and flight recording in this folder.")
    private @Nullable Path profile;

    @Spec
    @SuppressWarnings("NullAway.Init") // picocli sets it
    private CommandSpec command;

    /** Throws {@link WrongResult} if the replicas' data or their account of it is wrong. */
    abstract void measure(Site site, Report report) throws Exception;

    @Override
    public Integer call() throws Exception {
        Report report = new Report();
        report.put("bench", command.name()).put("seed", seed).put("assets", assets);
        report.put("shape", Ndjson.word(shape));
        Progress.say("seed %d", seed);
        boolean verified = true;
        try (Site site = new Site(dir, new Workload(seed, assets, shape), rate, profile)) {
            measure(site, report);
        } catch (WrongResult e) {
            verified = false;
            report.put("wrong", String.valueOf(e.getMessage()));
        }
        command.commandLine().getOut().println(report.put("verified", verified));
        return verified ? 0 : 1;
    }
}
