package tideline.lab.bench.harness;

import java.nio.file.Path;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import tideline.lab.fleet.ReplicaSpec;
import tideline.lab.workload.RecordShape;
import tideline.lab.workload.Workload;

/** The flags that every benchmark takes. */
public final class TestbedOptions {
    @Option(names = "--seed", description = "Repeats an earlier run's workload.", showDefaultValue = Visibility.NEVER)
    public long seed = RandomGenerator.getDefault().nextLong(1L << 53);

    @Option(names = "--assets", description = "How many asset ids there are.")
    public int assets = Workload.DEFAULT_ASSETS;

    @Option(names = "--shape", description = "The records: ${COMPLETION-CANDIDATES}.")
    public RecordShape shape = RecordShape.RAILWAY;

    @Option(names = "--rate", description = "Writes a second that go on meanwhile.")
    public int rate = Workload.WRITES_PER_SECOND;

    @Option(names = "--train-cores", description = "How many cores each train is confined to.")
    int trainCores = 4;

    @Option(names = "--dir", description = "Where to put the replicas' folders while it runs.")
    Path dir = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--launcher", description = "The bin/tideline of another build, to run the replicas with.")
    Path launcher = ReplicaSpec.ownLauncher();

    @Option(names = "--profile", description = "Keeps each replica's log and flight recording in this folder.")
    @Nullable
    Path profile;

    /**
     * Saves minutes at full size, a gain that was not timed more closely. Off because samples can miss a wrong record.
     * Turn it on for repeated timings of a build that has passed with digests. journal/benchmark-history.md says which
     * runs had them.
     */
    @Option(names = "--no-digest", description = "Checks samples only. A digest of 100 million records takes minutes.")
    boolean noDigest;
}
