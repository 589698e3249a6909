package tideline.simulator.run;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.log.LogLimits;
import tideline.record.range.Scope;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Socket;
import tideline.sync.model.CatchUpMode;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;
import tideline.sync.model.SyncTuning;

/**
 * One seed: a fleet, nearly always a small one, under load and faults, then healed. The seed also chooses the topology, the limits and which
 * kinds of fault occur at all, since a run with every kind in it seldom stays calm long enough to get anywhere deep.
 */
final class RandomRun {
    /** Which depots list which. The hub of a star lists nobody. */
    private enum Topology {
        MESH,
        CHAIN,
        ONE_WAY_RING,
        STAR
    }

    /** A large fleet's seed costs several usual ones. */
    private static final int SEEDS_TO_A_LARGE_FLEET = 32;

    private final Fleet fleet;
    private final RandomGenerator random;
    private final boolean logsAreRoomy;

    /** Many trains, which all prefer the same depot, whose own link is narrow while the faults last. */
    private final boolean isCrowded;

    /** Halfway through an upgrade: some replicas speak only an older version of the protocol. */
    private final boolean isMixed;

    private final boolean reclaims;

    /** Some of the trains, or all, are told of each other. */
    private final boolean hasNeighbours;

    /** Ten depots or more, some of which are slow at times. */
    private final boolean isLarge;

    private final @Nullable WiderFault wider;
    private final boolean hasScopes;
    private @Nullable FileTraffic files;

    private RandomRun(Fleet fleet, @Nullable WiderFault wider, boolean hasScopes) {
        this.hasScopes = hasScopes;
        this.wider = wider;
        this.fleet = fleet;
        this.random = fleet.random();
        // Not drawn, so that a sweep can pick these seeds out.
        this.isLarge = fleet.seed() % SEEDS_TO_A_LARGE_FLEET == SEEDS_TO_A_LARGE_FLEET - 1;
        this.logsAreRoomy = random.nextInt(3) == 0;
        this.isCrowded = random.nextInt(8) == 0;
        this.isMixed = random.nextInt(4) == 0;
        this.reclaims = random.nextInt(3) > 0;
        this.hasNeighbours = random.nextBoolean() || wider == WiderFault.REVERTS_AMONG_NEIGHBOURS;
    }

    /** @throws Violation if a check fails */
    static Fleet run(Fleet fleet) {
        new RandomRun(fleet, null, false).run(false, false);
        return fleet;
    }

    static Fleet runWithRevocations(Fleet fleet) {
        new RandomRun(fleet, null, false).run(true, false);
        return fleet;
    }

    static Fleet runWithDamage(Fleet fleet) {
        new RandomRun(fleet, null, false).run(false, true);
        return fleet;
    }

    static Fleet runWithScopes(Fleet fleet, boolean revokes, boolean damages) {
        new RandomRun(fleet, null, true).run(revokes, damages);
        return fleet;
    }

    static Fleet runWithWiderFault(Fleet fleet) {
        WiderFault wider = WiderFault.of(fleet.seed());
        fleet.tell(wider::toString);
        new RandomRun(fleet, wider, false).run(wider.base == Simulation.REVOCATIONS, wider.base == Simulation.DAMAGE);
        return fleet;
    }

    static Fleet runWithFiles(Fleet fleet, boolean hasScopes) {
        var run = new RandomRun(fleet, null, hasScopes);
        var files = new FileTraffic(fleet);
        run.files = files;
        run.run(false, fleet.random().nextInt(5) == 0);
        files.finish();
        return fleet;
    }

    private void run(boolean revokes, boolean damages) {
        buildFleet();
        fleet.foundAt(fleet.at("depot-1"));
        fleet.auditFreshness();
        if (files != null) {
            files.prepare();
        }
        if (isCrowded) {
            beginWithAStorm();
        } else if (random.nextInt(6) == 0) {
            beginWithALongGapOnASlowLink();
        }
        List<Fault> faults = Fault.usual()
                .filter(fault -> !fault.needsShippedStore() && fault != Fault.LOSE_STORE)
                .filter(fault -> fault == Fault.TUNNEL || fault == Fault.RESET_CONNECTION || random.nextInt(5) < 2)
                // Across a revocation, an old copy of a disk may rightly take its own writes for a thief's claim.
                .filter(fault -> !revokes || (fault != Fault.RESTORE_DISK && fault != Fault.CLONE_DISK))
                // Questions about files go to a name, so two live copies of a replica would each miss some.
                .filter(fault -> files == null || fault != Fault.CLONE_DISK)
                .collect(Collectors.toCollection(ArrayList::new));
        if (damages) {
            faults.addAll(Collections.nCopies(1 + faults.size() / 5, Fault.DAMAGE_LOG));
            faults.addAll(Collections.nCopies(1 + faults.size() / 5, Fault.LOSE_STORE));
        }
        if (isLarge) {
            int weight = 1 + faults.size() / 4;
            faults.addAll(Collections.nCopies(weight, Fault.STARVE_LOOP));
            faults.addAll(Collections.nCopies(weight, Fault.SLOW_DISK));
        }
        if (wider != null) {
            widen(faults, wider);
        }
        Nemesis nemesis = new Nemesis(fleet, faults, wider);
        if (revokes) {
            nemesis.keepRevoking(oneOf(5_000, 20_000, 40_000));
            nemesis.keepCrashingAwayFromDepots(fleet.at("train-1"));
        }
        nemesis.strikeAtRandom(oneOf(500, 2_000, 6_000));
        if (random.nextBoolean()) {
            nemesis.lieInWait();
        }
        if (hasScopes && random.nextBoolean()) {
            nemesis.keepChangingScopes(this::anyScope, oneOf(4_000, 20_000));
        }
        if (files != null) {
            files.runUntilStopOf(nemesis);
        }
        new FaultsUnderLoad(fleet).run(nemesis);
    }

    private void widen(List<Fault> faults, WiderFault wider) {
        int weight = 1 + faults.size() / 5;
        wider.added.forEach(fault -> faults.addAll(Collections.nCopies(weight, fault)));
        switch (wider) {
            case REVERTS_AMONG_NEIGHBOURS ->
                faults.removeIf(fault -> fault.destroysData() || fault == Fault.CLONE_DISK);
            case SMALL_DISKS -> fleet.machines().forEach(machine -> machine.limitDisk(oneOf(150_000, 300_000)));
            case LOST_OUTBOXES -> fleet.loseOutboxesWithLogs();
            case DAMAGE_ANYWHERE, DAMAGED_OUTBOXES, COPIES_AMID_REVOCATIONS, DISTANT_FLAPPING, BACKUPS_UNDER_LOAD -> {}
        }
    }

    /** The other faults seldom leave a depot in peace for long enough to have a queue. */
    private void beginWithAStorm() {
        Machine depot = fleet.at("depot-1");
        List<Runnable> exits = fleet.machines().stream()
                .filter(machine -> machine.settings().role() == Role.TRAIN)
                .map(fleet.network()::isolate)
                .toList();
        for (int batch = 0; batch < 10; batch++) {
            fleet.runFor(Duration.ofMillis(300));
            fleet.clients().write(depot, 25);
        }
        fleet.runFor(Duration.ofSeconds(2));
        fleet.network().share(List.of(depot), oneOf(2, 5), oneOf(20, 500));
        exits.forEach(Runnable::run);
    }

    /** Nor do they often leave a gap that is worth compacting: many rewrites of few records, and a slow way back. */
    private void beginWithALongGapOnASlowLink() {
        Machine train = fleet.at("train-1");
        Machine depot = fleet.at(train.settings().peers().getFirst());
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        List.copyOf(train.sockets()).forEach(Socket::reset);
        for (int batch = 0; batch < 20; batch++) {
            fleet.runFor(Duration.ofMillis(100));
            fleet.clients().write(depot, 25);
        }
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        exit.run();
        fleet.runFor(Duration.ofSeconds(oneOf(2, 10)));
    }

    private void buildFleet() {
        if (random.nextInt(3) > 0 || wider == WiderFault.BACKUPS_UNDER_LOAD) {
            fleet.issueCertificates();
        }
        fleet.network().setUsualRoute(new NetworkRoute(oneOf(1, 25, 100), oneOf(20, 10_000), oneOf(256, 65_536)));
        int readBytes = oneOf(100, 1 << 20);
        fleet.tune(new SyncTuning(
                oneOf(2, 20, 1000),
                readBytes,
                oneOf(64, 1 << 16),
                oneOf(0, 0, 0, 50_000),
                oneOf(0, 8),
                oneOf(1, 2, 4),
                oneOf(0, 0, 45_000),
                (long) readBytes * oneOf(0, 4, 16),
                // Not drawn, since the fixed seeds that reach rare milestones would then take other courses.
                fleet.seed() % 3 == 0 ? 2 : SyncTuning.DEFAULT.largeFleetDepots(),
                fleet.seed() % 2 == 0 ? new SyncTuning.LongGap(20, 1_000) : SyncTuning.DEFAULT.longGap()));
        fleet.prepareSnapshots(random.nextBoolean());
        if (random.nextBoolean()) {
            fleet.name("railway");
        }
        fleet.clients().use(oneOf(3, 12, 40), oneOf(4, 200));
        List<String> depots = IntStream.rangeClosed(1, isLarge ? oneOf(10, 11, 13) : oneOf(1, 2, 2, 3, 3, 4, 5))
                .mapToObj(number -> "depot-" + number)
                .toList();
        Topology topology = anyTopology();
        for (int i = 0; i < depots.size(); i++) {
            List<String> peers = new ArrayList<>(peersOf(i, depots, topology));
            peers.remove(depots.get(i));
            chooseNextMachine(!hasScopes);
            Machine depot = fleet.addDepot(depots.get(i), peers.toArray(String[]::new));
            describe(depot);
        }
        int trains = isCrowded ? 6 : hasNeighbours ? random.nextInt(2, 7) : random.nextInt(1, 5);
        boolean allMeet = random.nextBoolean();
        for (int train = trains; train > 0; train--) {
            List<String> preferred = new ArrayList<>(depots);
            if (!isCrowded) {
                Collections.shuffle(preferred, random);
                preferred = preferred.subList(0, 1 + random.nextInt(depots.size()));
            }
            boolean isScoped = hasScopes && (train == 1 || random.nextInt(3) > 0);
            chooseNextMachine(!isScoped);
            fleet.neighbours(hasNeighbours ? anyNeighbours(trains, allMeet) : List.of());
            String[] itsDepots = preferred.toArray(String[]::new);
            describe(
                    isScoped
                            ? fleet.addScopedTrain("train-" + train, anyScope(), itsDepots)
                            : fleet.addTrain("train-" + train, itsDepots));
        }
        if (hasScopes && depots.size() == 1) {
            // Only a full replica can be the second copy of a depot's writes.
            describe(fleet.addTrain("train-" + (trains + 1), depots.getFirst()));
        }
    }

    private Scope anyScope() {
        return files == null ? RandomScopes.any(random) : FileTraffic.widen(RandomScopes.any(random));
    }

    /** A snapshot takes over a minute to pass down a dozen depots, so only the wider runs draw long chains and rings. */
    private Topology anyTopology() {
        if (isLarge && wider == null) {
            return random.nextInt(6) == 0 ? Topology.STAR : Topology.MESH;
        }
        return Topology.values()[random.nextInt(Topology.values().length)];
    }

    private static List<String> peersOf(int depot, List<String> depots, Topology topology) {
        int last = depots.size() - 1;
        return switch (topology) {
            case MESH -> depots;
            case CHAIN -> depots.subList(Math.max(0, depot - 1), Math.min(depot + 1, last) + 1);
            case ONE_WAY_RING -> List.of(depots.get(depot == last ? 0 : depot + 1));
            case STAR -> List.of(depots.getLast());
        };
    }

    /** Some lists are one-sided, some are empty, and now and then an operator has put a depot in one. */
    private List<String> anyNeighbours(int trains, boolean allMeet) {
        List<String> neighbours = new ArrayList<>();
        IntStream.rangeClosed(1, trains)
                .filter(_ -> allMeet || random.nextInt(5) < 2)
                .forEach(number -> neighbours.add("train-" + number));
        if (random.nextInt(20) == 0) {
            neighbours.add("depot-1");
        }
        return neighbours;
    }

    /** @param mayBeOld false for a scoped train and its depots, since the oldest version knows of no scopes */
    private void chooseNextMachine(boolean mayBeOld) {
        fleet.limitLogs(anyLimits());
        fleet.reclaimAfter(reclaims ? oneOf(0, 2_000, 2_000, 10_000, 10_000) : ReplicaSettings.NEVER);
        fleet.catchUp(random.nextInt(5) == 0 ? CatchUpMode.EXACT : CatchUpMode.AUTO);
        boolean isOld = mayBeOld && isMixed && random.nextBoolean();
        boolean isPrevious = isMixed && fleet.machines().size() % 2 == 1;
        fleet.speak(
                isOld ? ProtocolVersions.OLDEST : isPrevious ? ProtocolVersions.APPLICATIONS : ProtocolVersions.NEWEST);
    }

    /** So small that the log is being truncated for most of the run. */
    private LogLimits anyLimits() {
        return new LogLimits(
                oneOf(10_000, 10_000, 30_000, 600_000),
                logsAreRoomy ? 1 << 30 : oneOf(LogOverflowWatch.TINY_LOG_BYTES, 20_000, 1 << 30),
                oneOf(500, 4_000));
    }

    private void describe(Machine machine) {
        fleet.tell(() -> machine.settings() + " " + machine.limits() + " " + machine.scope());
    }

    private int oneOf(int... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
