package tideline.lab.extremes;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.lab.fleet.LocalFleet;
import tideline.lab.fleet.ReplicaSpec;
import tideline.lab.measure.Stopwatch;

/** {@code tideline rig extremes}. */
@Command(
        name = "extremes",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Puts a depot and a train with small heaps through extreme records and slow clients.")
public final class ExtremesCommand implements Callable<Integer> {
    @Option(names = "--seed", description = "The first seed, if not a fresh one. It fixes the loads, not the timing.")
    @Nullable
    Long seed;

    @Option(names = "--seeds", description = "How many seeds to try.")
    int seeds = 1;

    @Option(names = "--heap", paramLabel = "MB", description = "Each replica's heap.")
    int heapMegabytes = 256;

    @Option(names = "--load", paramLabel = "MB", description = "The size of each of a seed's eight loads.")
    int loadMegabytes = 150;

    @Option(names = "--clients", description = "How many read at once.")
    int clients = 32;

    @Option(names = "--launcher", description = "The bin/tideline to try.")
    Path launcher = ReplicaSpec.ownLauncher();

    @Option(names = "--data", description = "Where the replicas' folders go. Their logs stay if a seed fails.")
    Path data = Path.of(System.getProperty("java.io.tmpdir"));

    @Override
    public Integer call() throws IOException, InterruptedException {
        long first = seed == null ? new Random().nextLong(1L << 40) : seed;
        int failed = 0;
        for (int i = 0; i < seeds; i++) {
            failed += tryOut(first + i) ? 0 : 1;
        }
        System.out.printf("%d passed, %d failed%n", seeds - failed, failed);
        return failed == 0 ? 0 : 1;
    }

    private boolean tryOut(long seed) throws IOException, InterruptedException {
        try (var fleet = new LocalFleet(data, "extremes-" + seed)) {
            var size = new Trial.Size(heapMegabytes, loadMegabytes, clients, launcher);
            var trial = new Trial(seed, size, fleet, line -> System.out.println("  " + line));
            Stopwatch watch = new Stopwatch();
            try {
                String summary = trial.run();
                System.out.printf("seed %d: %s, in %.0f s%n", seed, summary, watch.seconds());
                return true;
            } catch (IOException | RuntimeException failure) {
                fleet.keepLogs();
                System.out.printf("seed %d FAILED: %s%n", seed, failure);
                trial.deaths().forEach(System.out::println);
                failure.printStackTrace();
                System.out.printf(
                        "The logs are in %s. Again: bin/tideline rig extremes --seed %d --heap %d --load %d --clients %d%n",
                        fleet.folder(), seed, heapMegabytes, loadMegabytes, clients);
                return false;
            }
        }
    }
}
