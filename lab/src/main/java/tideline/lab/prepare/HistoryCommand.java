package tideline.lab.prepare;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tideline.lab.measure.Progress;
import tideline.lab.workload.RecordShape;
import tideline.lab.workload.Workload;
import tideline.server.text.Units;

@Command(
        name = "history",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Records a fleet's history with a fresh seed, for 'gaps' or the rig to build replicas from.")
public final class HistoryCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "Where to put it. The defaults take 12 GB.")
    @SuppressWarnings("NullAway.Init") // picocli sets it
    private Path folder;

    @Option(names = "--assets", description = "How many assets are preloaded.")
    private int assets = 70_000_000;

    @Option(names = "--shape", description = "The records: ${COMPLETION-CANDIDATES}.")
    private RecordShape shape = RecordShape.RAILWAY;

    @Option(names = "--rate", description = "The fleet's writes a second.")
    private int rate = Workload.WRITES_PER_SECOND;

    @Option(names = "--length", description = "How long the fleet has been writing.")
    private String length = "9h10m";

    @Override
    public Integer call() throws IOException, InterruptedException {
        long seed = RandomGenerator.getDefault().nextLong(1L << 53);
        int minutes = (int) Units.duration(length).toMinutes();
        HistoryPlan plan = new HistoryPlan(seed, assets, shape, rate, minutes);
        HistoryArchive.create(folder, plan);
        HistoryArchive.record(folder, plan);
        Progress.say("recorded %s", plan);
        return 0;
    }
}
