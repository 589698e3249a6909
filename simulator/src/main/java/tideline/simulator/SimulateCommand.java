package tideline.simulator;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.simulator.load.LoadCommand;
import tideline.simulator.model.Milestone;
import tideline.simulator.run.FleetViewCost;
import tideline.simulator.run.RailwayDay;
import tideline.simulator.run.SeedBatch;
import tideline.simulator.run.Simulation;
import tideline.simulator.world.Fleet;

/** {@code bin/tideline simulate}. */
@Command(
        name = "simulate",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        subcommands = LoadCommand.class,
        description =
                "Runs the shipped protocol and log, and if asked the store, on virtual time, network and disk, under random faults.")
public final class SimulateCommand implements Callable<Integer> {
    @Option(names = "--seed", description = "The first seed. A fresh one unless given.")
    long firstSeed = RandomGenerator.getDefault().nextLong(1_000_000_000_000L);

    @Option(names = "--seeds", description = "How many to run. A single one tells its story as it goes.")
    long count = 1000;

    @Option(names = "--threads", description = "How many to run at once.")
    int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--failures", description = "Stop after this many have failed.")
    int mostFailures = 1;

    /**
     * Finds faults in the store, of which the stand-in hid four through 200,000 seeds. Off because a seed then takes
     * about three CPU-seconds, against some hundredths. Turn it on after a change to the store or to snapshots. See
     * journal/store-simulation.md.
     */
    @Option(names = "--store", description = "Run the shipped store too, on RocksDB, in place of a quicker stand-in.")
    boolean runsStore;

    @Option(names = "--revocations", description = "Also revoke certificates, and neither restore nor clone any disk.")
    boolean revokes;

    @Option(names = "--damage", description = "Also damage logs and lose stores, again and again.")
    boolean damages;

    @Option(
            names = "--counters",
            description = "Also change counters and sets, and upgrade any older replicas meanwhile.")
    boolean usesCounters;

    @Option(
            names = "--scopes",
            description =
                    "Give most trains a scope. It may be combined with --revocations, --damage, --files or --store.")
    boolean hasScopes;

    @Option(
            names = "--wider",
            description = "Add to each seed one of the faults that still find open bugs, so some seeds fail.")
    boolean addsWiderFaults;

    @Option(names = "--files", description = "Also upload, read and remove files, and let their copies rot.")
    boolean hasFiles;

    @Option(names = "--messages", description = "In a single seed's story, show every message too.")
    boolean showsMessages;

    @Option(
            names = "--railway-day",
            paramLabel = "REPLICAS",
            description = "Instead of random faults, take a fleet of this size through a storm and a nine-hour outage.")
    int replicas;

    @Option(names = "--speed-up", description = "Divides the railway day's outages and retention.")
    int speedUp = 1;

    @Option(
            names = "--view-cost",
            paramLabel = "TRAINS",
            description = "Instead of random faults, count what the view of this many trains adds to 60 depots' links.")
    int viewedTrains;

    @Option(names = "--writes-per-second", description = "Of that whole fleet.")
    int writesPerSecond;

    private final ObjectMapper json = new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    @Override
    public Integer call() throws JsonProcessingException {
        // The store warns of each cache that a fault spoils.
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.defaultLogLevel", "error");
        if (replicas > 0) {
            System.err.println("seed " + firstSeed);
            RailwayDay.Report report = new RailwayDay(firstSeed, speedUp, System.err::println).run(replicas);
            System.out.println(json.writeValueAsString(report));
            return 0;
        }
        if (viewedTrains > 0) {
            System.err.println("seed " + firstSeed);
            new FleetViewCost(
                            firstSeed,
                            phase -> System.out.println(json.valueToTree(phase).toString()))
                    .run(viewedTrains, writesPerSecond);
            return 0;
        }
        if (count == 1) {
            replay();
            return 0;
        }
        System.err.printf("seeds %d to %d%n", firstSeed, firstSeed + count - 1);
        long startedNanos = System.nanoTime();
        SeedBatch seeds =
                SeedBatch.run(simulation(), usesCounters, firstSeed, count, threads, mostFailures, this::showProgress);
        System.out.println(summary(seeds, (System.nanoTime() - startedNanos) / 1_000_000_000));
        List<Milestone> missed = simulation().missedBy(seeds.milestones());
        boolean toothless = seeds.clean() >= simulation().enoughSeeds && !missed.isEmpty();
        if (toothless) {
            System.err.println("never reached: " + missed);
        }
        return seeds.failures().isEmpty() && !toothless ? 0 : 1;
    }

    private Simulation simulation() {
        if (runsStore) {
            return hasScopes ? Simulation.SCOPES_AND_STORE : Simulation.STORE;
        }
        if (hasFiles) {
            return hasScopes ? Simulation.SCOPES_AND_FILES : Simulation.FILES;
        }
        if (addsWiderFaults) {
            return Simulation.WIDER;
        }
        if (hasScopes) {
            return damages
                    ? Simulation.SCOPES_AND_DAMAGE
                    : revokes ? Simulation.SCOPES_AND_REVOCATIONS : Simulation.SCOPES;
        }
        return damages ? Simulation.DAMAGE : revokes ? Simulation.REVOCATIONS : Simulation.PROTOCOL;
    }

    private void replay() {
        Fleet fleet = new Fleet(firstSeed).withCounters(usesCounters);
        fleet.narrate();
        if (showsMessages) {
            fleet.network().eavesdrop((from, to, message) -> fleet.tell(() -> from + " > " + to + "  " + message));
        }
        simulation().run(fleet);
        System.out.printf("clean, with fingerprint %016x%n", fleet.timeline().fingerprint());
    }

    private void showProgress(long done) {
        if (done % Math.max(1, count / 20) == 0) {
            System.err.printf("%d of %d%n", done, count);
        }
    }

    private String summary(SeedBatch seeds, long seconds) throws JsonProcessingException {
        ObjectNode line = json.createObjectNode()
                .put("first_seed", firstSeed)
                .put("clean", seeds.clean())
                .put("failed", seeds.failures().size())
                .put("seconds", seconds)
                .put("steps", seeds.steps())
                .put("simulated_hours", seeds.simulatedMillis() / 3_600_000);
        line.set("reached", json.valueToTree(seeds.milestones().counts()));
        return json.writeValueAsString(line);
    }
}
