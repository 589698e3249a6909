package tideline.lab.bench.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tideline.lab.fleet.LocalFleet;
import tideline.lab.fleet.ProcessMeter;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Progress;
import tideline.lab.oracle.RecordOracle;
import tideline.lab.workload.Workload;
import tideline.server.certs.CertificateAuthority;
import tideline.server.certs.Credentials;
import tideline.sync.host.Signatures;
import tideline.sync.model.Role;
import tideline.testkit.link.LinkProxy;

/** One run's scratch folder, certificates, replicas and links. Closing it leaves nothing behind. */
public final class Testbed implements AutoCloseable {
    private final LocalFleet fleet;
    private final Workload workload;
    private final TestbedOptions options;
    private final @Nullable Path profile;
    private final CertificateAuthority authority;
    private final RecordOracle oracle;
    private int trains;
    private boolean settled;

    Testbed(TestbedOptions options) throws IOException, GeneralSecurityException {
        this.options = options;
        this.fleet = new LocalFleet(options.dir, "tideline");
        this.workload = new Workload(options.seed, options.assets, options.shape);
        this.profile = options.profile == null
                ? null
                : Files.createDirectories(options.profile).toAbsolutePath();
        this.authority = CertificateAuthority.create(fleet.folder().resolve("certs"), "bench");
        this.oracle = new RecordOracle(workload);
    }

    /** An empty testbed with the same workload. */
    public Testbed another() throws IOException, GeneralSecurityException {
        return new Testbed(options);
    }

    public Workload workload() {
        return workload;
    }

    /** The writes a second that go on during the measurement. */
    public int rate() {
        return options.rate;
    }

    boolean comparesDigests() {
        return !options.noDigest;
    }

    public RecordOracle oracle() {
        return oracle;
    }

    public String coresOfTrain(int number) throws IOException {
        return CoreAllocation.ofTrain(number, options.trainCores);
    }

    public Path folderOf(String name) {
        return fleet.folder().resolve(name);
    }

    public Path certify(String name) throws IOException {
        return ReplicaSpec.certify(name, authority);
    }

    /** Those of a depot that never runs. */
    public Signatures depotSignatures(String name) throws IOException {
        try {
            return new Credentials(ReplicaSpec.certify(name, Role.DEPOT, authority), name).signatures();
        } catch (GeneralSecurityException e) {
            throw new IOException(e);
        }
    }

    /** Not yet started. */
    public ReplicaProcess depot(String name, String... flags) throws IOException {
        return fleet.add(spec(name, Role.DEPOT).withFlags(flags));
    }

    /** As {@link #depot}, but confined to so many cores. Each further one has the next so many, if there are enough. */
    public ReplicaProcess depotOn(int cores, String name, String... flags) throws IOException {
        return fleet.add(spec(name, Role.DEPOT)
                .withFlags(flags)
                .withCores(CoreAllocation.ofDepot(replicas().size(), cores)));
    }

    /** The next train by number. It is not yet started, and its link is cut. */
    public Train train(ReplicaProcess depot, String... flags) throws IOException {
        return trainOn(coresOfTrain(trains), List.of(depot), flags);
    }

    /** The same, with a link to each of several depots. */
    public Train train(List<ReplicaProcess> depots) throws IOException {
        return trainOn(coresOfTrain(trains), depots);
    }

    /** As {@link #train(List)}, but on any of the machine's cores, for a run with too many trains to give each its own. */
    public Train trainOnSharedCores(List<ReplicaProcess> depots) throws IOException {
        int cores = options.trainCores;
        return train(
                depots,
                spec -> spec.yielding()
                        .withJavaOptions("-XX:ActiveProcessorCount=" + cores, "-XX:ParallelGCThreads=" + cores));
    }

    /** A further link to a replica, which closes with the testbed. */
    public LinkProxy linkTo(ReplicaProcess replica) throws IOException {
        return fleet.linkTo(replica.spec());
    }

    public List<ReplicaProcess> replicas() {
        return fleet.replicas();
    }

    /** Starts the replicas that are not running. */
    public void startAll() throws IOException, InterruptedException {
        fleet.startAll();
    }

    /** Ends a train, and frees its disk. */
    public void retire(Train train) throws IOException {
        fleet.remove(train.replica());
    }

    /**
     * Waits until the replicas have finished any compaction that their preparation left, which is not under test. What
     * they start later is part of their life, and is not waited for.
     */
    public void awaitPrepared() throws IOException, InterruptedException {
        if (!settled) {
            settled = true;
            awaitIdle();
        }
    }

    public void awaitIdle() throws IOException, InterruptedException {
        Parallel.forEach(replicas().stream().filter(ReplicaProcess::isRunning).toList(), replica -> {
            ProcessMeter meter;
            do {
                Progress.update("waiting for %s to go idle", replica.spec().name());
                meter = new ProcessMeter(replica);
                Thread.sleep(500);
            } while (meter.cores() > 0.5);
        });
    }

    @Override
    public void close() throws IOException {
        if (profile != null) {
            for (ReplicaProcess replica : replicas()) {
                keepProfile(replica, profile);
            }
        }
        fleet.close();
    }

    private Train trainOn(String cores, List<ReplicaProcess> depots, String... flags) throws IOException {
        return train(depots, spec -> spec.withFlags(flags).withCores(cores));
    }

    private Train train(List<ReplicaProcess> depots, UnaryOperator<ReplicaSpec> adjust) throws IOException {
        int number = trains++;
        List<LinkProxy> own = new ArrayList<>();
        for (ReplicaProcess depot : depots) {
            own.add(linkTo(depot));
        }
        own.forEach(LinkProxy::cut);
        ReplicaSpec spec = spec(Train.nameOf(number), Role.TRAIN)
                .withPeers(own.stream().map(LinkProxy::address).toList());
        return new Train(number, fleet.add(adjust.apply(spec)), own);
    }

    private ReplicaSpec spec(String name, Role role) throws IOException {
        ReplicaSpec spec = ReplicaSpec.loopback(name, role, folderOf(name))
                .withLauncher(options.launcher)
                .withTls(authority);
        return profile == null
                ? spec
                : spec.withJavaOptions(
                        "-XX:StartFlightRecording=settings=profile,filename=" + profile.resolve(name + ".jfr"));
    }

    private static void keepProfile(ReplicaProcess replica, Path folder) throws IOException {
        if (replica.isRunning()) {
            // The recording is written as the process shuts down.
            ProcessHandle process = replica.handle();
            process.destroy();
            process.onExit().join();
        }
        Path log = replica.spec().logFile();
        if (Files.exists(log)) {
            Files.copy(log, folder.resolve(log.getFileName()), StandardCopyOption.REPLACE_EXISTING);
        }
    }
}
