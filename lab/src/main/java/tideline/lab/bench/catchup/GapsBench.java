package tideline.lab.bench.catchup;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.TestbedOptions;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Parallel;
import tideline.lab.prepare.HistoryArchive;
import tideline.lab.prepare.HistoryPlan;
import tideline.server.text.Units;
import tideline.testkit.link.LinkShape;

@Command(
        name = "gaps",
        description = {
            "Times a train's return after outages of several lengths, against one history with every asset preloaded.",
            "Full size is 100 million assets. With fewer, --rate and --mbit shrink in proportion, so that a transfer"
                    + " takes about as long. Each trial's figures go to stderr as it ends."
        })
public final class GapsBench extends Benchmark {
    private static final double FULL_SIZE_ASSETS = 100_000_000;
    private static final int MINUTES_BEFORE_FIRST_DEPARTURE = 10;

    @Option(names = "--gaps", split = ",", description = "The outages, in whole minutes. The longest is run first.")
    private List<String> gaps = List.of("1m", "10m", "1h", "3h", "5h58m", "9h");

    @Option(names = "--mbit", split = ",", description = "The links to try, in Mbit/s each way; 0 for no cap.")
    private List<Integer> megabitsPerSecond = List.of(300);

    @Option(names = "--round-trip", description = "Each link's round trip, in milliseconds.")
    private int roundTripMillis = 20;

    @Option(names = "--trials", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    private List<GapTrial.Kind> trials = List.of(GapTrial.Kind.PLAIN);

    @Option(names = "--early-faults", description = "Faults do not wait for a compacted transfer or snapshot to begin.")
    private boolean earlyFaults;

    @Option(names = "--depot-cores", description = "How many cores each depot is confined to.")
    private int depotCores = 8;

    @Option(
            names = "--keep",
            description = "Keeps what is prepared in this folder, on the same disk as --dir. A later run uses it"
                    + " again, with its seed, assets, shape and rate.")
    private @Nullable Path keep;

    @Option(names = "--history", description = "Keeps the history's writes here, and not under --keep.")
    private @Nullable Path history;

    @Option(names = "--one-departure", description = "Keeps only the latest train under --keep, to save disk.")
    private boolean oneDeparture;

    private @Nullable HistoryPlan kept;

    @Override
    protected void adjust(TestbedOptions options) throws IOException, InterruptedException {
        options.rate = Math.max(1, (int) (options.rate * (options.assets / FULL_SIZE_ASSETS)));
        Path folder = history == null && keep != null ? keep.resolve("history") : history;
        if (folder != null && HistoryArchive.isComplete(folder)) {
            kept = new HistoryArchive(folder.toUri()).plan();
            options.seed = kept.seed();
            options.assets = kept.assets();
            options.shape = kept.shape();
            options.rate = kept.writesPerSecond();
        }
    }

    @Override
    protected void measure(Testbed testbed, BenchReport report)
            throws IOException, InterruptedException, GeneralSecurityException {
        List<Integer> longestFirst = gaps.stream()
                .map(gap -> (int) Units.duration(gap).toMinutes())
                .sorted(Comparator.reverseOrder())
                .toList();
        Path root = keep == null ? testbed.folderOf("prepared") : keep;
        Path folder = history == null ? root.resolve("history") : history;
        Future<?> recording = recordUnlessKept(testbed, folder, longestFirst.getFirst());
        HistoryArchive archive = new HistoryArchive(folder.toUri());
        GapFolders folders = new GapFolders(root, archive, keep != null && !oneDeparture);
        for (int gap : longestFirst) {
            folders.prepare(gap);
            Parallel.await(recording);
            for (int megabits : megabitsPerSecond) {
                LinkShape link =
                        new LinkShape(megabits * (testbed.workload().assets() / FULL_SIZE_ASSETS), roundTripMillis);
                GapTrial trial = new GapTrial(archive, folders, gap, link, depotCores, earlyFaults);
                for (GapTrial.Kind kind : trials) {
                    try (Testbed fresh = testbed.another()) {
                        trial.run(kind, fresh, report.appendSection("trials"));
                    }
                }
            }
        }
    }

    private Future<?> recordUnlessKept(Testbed testbed, Path folder, int longestGapMinutes) throws IOException {
        if (kept != null) {
            return CompletableFuture.completedFuture(folder);
        }
        HistoryPlan plan =
                HistoryPlan.of(testbed.workload(), testbed.rate(), longestGapMinutes + MINUTES_BEFORE_FIRST_DEPARTURE);
        HistoryArchive.create(folder, plan);
        return Parallel.startJob(() -> HistoryArchive.record(folder, plan));
    }
}
