package tideline.lab.extremes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.base.disk.FileTrees;
import tideline.lab.fleet.ReplicaSpec;
import tideline.lab.measure.WrongResult;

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
        Path folder = Files.createTempDirectory(Files.createDirectories(data), "extremes-" + seed + "-");
        var size = new Trial.Size(heapMegabytes, loadMegabytes, clients, launcher);
        boolean passed;
        try (var trial = new Trial(seed, size, folder, line -> System.out.println("  " + line))) {
            passed = passes(trial, seed);
        }
        if (passed) {
            FileTrees.delete(folder);
        } else {
            FileTrees.delete(folder.resolve("depot"));
            FileTrees.delete(folder.resolve("train"));
            System.out.printf(
                    "The logs are in %s. Again: bin/tideline rig extremes --seed %d --heap %d --load %d --clients %d%n",
                    folder, seed, heapMegabytes, loadMegabytes, clients);
        }
        return passed;
    }

    private static boolean passes(Trial trial, long seed) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        try {
            String summary = trial.run();
            System.out.printf("seed %d: %s, in %.0f s%n", seed, summary, (System.nanoTime() - startNanos) / 1e9);
            return true;
        } catch (IOException | ExecutionException | WrongResult failure) {
            System.out.printf("seed %d FAILED: %s%n", seed, failure.getMessage());
            trial.deaths().forEach(System.out::println);
            failure.printStackTrace();
            return false;
        }
    }
}
