package tideline.lab.rig;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tideline.base.disk.FileTrees;
import tideline.lab.extremes.ExtremesCommand;
import tideline.lab.fleet.Ports;
import tideline.lab.fleet.ReplicaSpec;
import tideline.lab.flood.FloodCommand;
import tideline.lab.rig.history.Entry.Run;
import tideline.lab.rig.history.History;
import tideline.lab.rig.host.FolderPreparer;
import tideline.lab.rig.host.Placement;
import tideline.lab.rig.host.Releases;
import tideline.lab.rig.host.RigHost;
import tideline.lab.rig.scenario.Action;
import tideline.lab.rig.scenario.Scenario;
import tideline.lab.rig.scenario.ScenarioText;
import tideline.server.certs.CertificateAuthority;

/** {@code tideline rig}. */
@Command(
        name = "rig",
        mixinStandardHelpOptions = true,
        subcommands = {ReportCommand.class, ExtremesCommand.class, FloodCommand.class},
        description = {
            "Runs a scenario of load and faults on real processes, and checks the five promises.",
            "On several machines, run it on each with --hosts, --index and --start, gather the records, and run 'rig report' on them."
        })
public final class RigCommand implements Callable<Integer> {
    static final class Timing {
        @Option(names = "--start", description = "When the load begins, in seconds since 1970.")
        long startEpochSeconds;

        @Option(names = "--prepare", description = "Only fills the folders in --data from --history, for the next run.")
        boolean onlyPrepares;
    }

    static final class Shared {
        @Option(names = "--hosts", required = true, split = ",", description = "Every host, in the same order on all.")
        List<String> hosts = List.of();

        @Option(names = "--index", required = true, description = "This host's place in that list, from 0.")
        int index;

        @ArgGroup(multiplicity = "1")
        Timing timing = new Timing();

        @Option(names = "--first-port", description = "Replicas take two ports each from here (default: 12000).")
        int firstPort = 12_000;

        @Option(
                names = "--depots-alone",
                description = "Puts no train on a depot's host, whose link can then be capped.")
        boolean depotsAlone;
    }

    @Parameters(paramLabel = "SCENARIO", arity = "0..1", description = "A file such as those in scenarios/.")
    @Nullable
    Path file;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Replaces a setting of the scenario.")
    Map<String, String> overrides = new LinkedHashMap<>();

    @Option(names = "--seed", description = "Default: a fresh one, or the start time.")
    @Nullable
    Long seed;

    @Option(names = "--out", description = "Where the record and the report go (default: a new folder in target/rig).")
    Path out = Path.of("target", "rig", Long.toString(System.currentTimeMillis()));

    @Option(
            names = "--data",
            description =
                    "Where the replicas' data and logs go, and stay. Default: a temporary folder, kept only if the check fails.")
    @Nullable
    Path data;

    @Option(names = "--launcher", description = "The bin/tideline of another checkout, to run the replicas with.")
    Path launcher = ReplicaSpec.ownLauncher();

    @Option(names = "--previous", description = "The bin/tideline of the release that a scenario upgrades from.")
    @Nullable
    Path previous;

    @Option(
            names = "--tls",
            paramLabel = "DIR",
            description = "Links use TLS, under this authority from 'certs init'. Give every host a copy.")
    @Nullable
    Path tls;

    @Option(names = "--history", description = "The URL, http or file, of what 'bench history' recorded.")
    @Nullable
    URI history;

    @ArgGroup(exclusive = false, heading = "On several machines:%n")
    @Nullable
    Shared shared;

    private final PrintWriter console = new PrintWriter(System.out, true, System.out.charset());

    @Override
    public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
        if (file == null) {
            throw new IllegalArgumentException("name a scenario, such as scenarios/faults.rig");
        }
        String name = file.getFileName().toString().replaceFirst("\\.rig$", "");
        String text = Files.readString(file)
                + overrides.entrySet().stream()
                        .map(set -> "\n" + set.getKey() + " " + set.getValue())
                        .collect(joining());
        long runSeed = Objects.requireNonNullElseGet(
                seed, () -> shared == null ? new SecureRandom().nextLong(1L << 48) : shared.timing.startEpochSeconds);
        Scenario scenario = ScenarioText.parse(text, runSeed);
        LongFunction<Run> run = start -> new Run(name, text, runSeed, start, shared == null ? 1 : shared.hosts.size());
        Path folder = data == null ? Files.createTempDirectory("tideline-rig") : data;
        return shared == null
                ? runAlone(scenario, runSeed, run, folder)
                : runShare(scenario, runSeed, run, folder, shared);
    }

    private Releases releases(Scenario scenario) {
        if (scenario.steps().stream().anyMatch(step -> step.action() == Action.UPGRADE) != (previous != null)) {
            throw new IllegalArgumentException("give --previous for a scenario with upgrades, and for no other");
        }
        return new Releases(Objects.requireNonNullElse(previous, launcher), launcher);
    }

    private @Nullable FolderPreparer preparer(Scenario scenario) throws IOException, InterruptedException {
        if (scenario.startsFromHistory() != (history != null)) {
            throw new IllegalArgumentException("give --history for a scenario with gaps, and for no other");
        }
        return history == null ? null : new FolderPreparer(history);
    }

    private int runAlone(Scenario scenario, long runSeed, LongFunction<Run> run, Path folder)
            throws IOException, InterruptedException, GeneralSecurityException {
        int firstPort = Ports.freeBlock(2 * scenario.layout().replicas().size());
        try (RigHost host = new RigHost(
                scenario,
                runSeed,
                new Placement(List.of("127.0.0.1"), 0, firstPort, false, folder, releases(scenario), authority()),
                preparer(scenario),
                out,
                console)) {
            host.runAlone(run);
        }
        int exitCode = ReportCommand.report(History.read(List.of(out)), out, console);
        if (exitCode == 0 && data == null) {
            FileTrees.delete(folder);
        } else {
            System.err.println("The replicas' data and logs are in " + folder);
        }
        return exitCode;
    }

    private int runShare(Scenario scenario, long runSeed, LongFunction<Run> run, Path folder, Shared shared)
            throws IOException, InterruptedException, GeneralSecurityException {
        Placement placement = new Placement(
                shared.hosts,
                shared.index,
                shared.firstPort,
                shared.depotsAlone,
                folder,
                releases(scenario),
                authority());
        try (RigHost host = new RigHost(scenario, runSeed, placement, preparer(scenario), out, console)) {
            if (shared.timing.onlyPrepares) {
                host.prepare();
                console.println("The folders are ready in " + folder);
                return 0;
            }
            host.runWithOthers(run.apply(shared.timing.startEpochSeconds * 1000));
        }
        console.println("The record is in " + out + ", and the replicas' data and logs are in " + folder);
        return 0;
    }

    private @Nullable CertificateAuthority authority() throws IOException, GeneralSecurityException {
        return tls == null ? null : CertificateAuthority.open(tls.toAbsolutePath());
    }
}
