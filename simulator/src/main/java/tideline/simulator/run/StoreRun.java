package tideline.simulator.run;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tideline.base.budget.Thresholds;
import tideline.base.disk.FileTrees;
import tideline.log.LogLimits;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.StoreRunFocus;
import tideline.sync.model.SyncTuning;

/**
 * One seed of the shipped store. The fleet is small and its logs are short, so that most absences end in a snapshot;
 * tombstones are reclaimed within seconds; and routes are slow, so that a fault can fall anywhere in a transfer.
 */
final class StoreRun {

    /** Where there is one, since a run makes thousands of small files and syncs each. */
    private static final Path FOLDER_IN_MEMORY = Path.of("/dev/shm");

    private static final Set<Fault> IN_EVERY_RUN = EnumSet.of(Fault.TUNNEL, Fault.RESET_CONNECTION, Fault.KILL);

    /** Together with a damaged log, that is. Such a fleet rightly waits for an operator. */
    private static final Set<Fault> MAY_LEAVE_NO_DEPOT_SOUND =
            EnumSet.of(Fault.WIPE_DISK, Fault.RESTORE_DISK, Fault.CLONE_DISK);

    private final Fleet fleet;
    private final RandomGenerator random;
    private final StoreRunFocus focus;
    private final int reclaimAfterMillis;
    private final boolean hasScopes;

    private StoreRun(Fleet fleet, boolean hasScopes) {
        this.hasScopes = hasScopes;
        this.fleet = fleet;
        this.random = fleet.random();
        this.focus = StoreRunFocus.values()[random.nextInt(StoreRunFocus.values().length)];
        this.reclaimAfterMillis = switch (focus) {
            case PREPARED_SNAPSHOTS -> oneOf(10_000, 15_000);
            case JOINS -> oneOf(2_000, 4_000);
            case NONE, SALVAGE -> oneOf(3_000, 8_000, 15_000);
        };
    }

    /** @throws Violation if a check fails */
    static Fleet run(Fleet fleet, boolean hasScopes) {
        Thresholds.shrink();
        try {
            Path folder = Files.isWritable(FOLDER_IN_MEMORY)
                    ? Files.createTempDirectory(FOLDER_IN_MEMORY, "tideline-stores")
                    : Files.createTempDirectory("tideline-stores");
            // As resources, so that a failure in the ending does not hide the one that caused it.
            try (Closeable _ = () -> FileTrees.delete(folder);
                    Closeable _ = () -> fleet.machines().forEach(Machine::kill)) {
                new StoreRun(fleet, hasScopes).run(folder);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return fleet;
    }

    private void run(Path folder) {
        fleet.keepStoresIn(folder, focus);
        fleet.tell(() -> "the focus is " + focus);
        tuneFleet();
        List<Machine> depots = addDepots();
        List<Machine> trains = addTrains(depots.stream().map(Machine::toString).toList());
        fleet.machines().forEach(machine -> fleet.tell(() -> machine.settings() + " " + machine.limits()));

        Nemesis nemesis = new Nemesis(fleet, chooseFaults(), null);
        if (hasScopes && random.nextBoolean()) {
            nemesis.keepChangingScopes(() -> RandomScopes.any(random), 20_000);
        }
        // One train stays, since a depot reclaims only what some peer holds.
        List<Machine> leaving = trains.subList(1, trains.size());
        switch (focus) {
            case SALVAGE -> aimAtSalvage(nemesis, depots, trains);
            case PREPARED_SNAPSHOTS -> aimAtBands(nemesis, leaving);
            case JOINS -> aimAtLongAbsences(nemesis, leaving, 15_000, 100);
            case NONE -> {
                aimAtLongAbsences(nemesis, leaving, oneOf(1_500, 5_000), 15);
                nemesis.lieInWait();
            }
        }
        new FaultsUnderLoad(fleet).run(nemesis);
    }

    /** A gap in a log matters if unsent writes follow it, and the next depot never had what it held. */
    private void aimAtSalvage(Nemesis nemesis, List<Machine> depots, List<Machine> trains) {
        nemesis.strikeAtRandom(3_000);
        depots.subList(1, depots.size()).forEach(depot -> nemesis.keepSeparating(depots.getFirst(), depot));
        trains.forEach(nemesis::keepDamagingUnsent);
    }

    /**
     * A prepared snapshot goes on as a whole one only if, between the two, the reclaimed map passes the train's map and
     * not the snapshot's. So both absences are about as long as a tombstone is kept, or a little less.
     */
    private void aimAtBands(Nemesis nemesis, List<Machine> leaving) {
        nemesis.strikeAtRandom(15_000);
        BandWatcher bands = new BandWatcher();
        nemesis.cutSnapshots(
                chunk -> bands.beginsLaterBand(chunk.bytes()) && random.nextInt(4) > 0,
                reclaimAfterMillis * 4 / 5,
                reclaimAfterMillis * 11 / 10);
        leaving.forEach(
                train -> nemesis.keepSendingAwayWhenCurrent(train, reclaimAfterMillis * 2 / 3, reclaimAfterMillis));
    }

    private void aimAtLongAbsences(Nemesis nemesis, List<Machine> leaving, int faultGapMillis, int chunksToACut) {
        nemesis.strikeAtRandom(faultGapMillis);
        int cutMillis = oneOf(500, 4_000, reclaimAfterMillis);
        nemesis.cutSnapshots(_ -> random.nextInt(chunksToACut) == 0, cutMillis / 2, cutMillis * 3 / 2);
        leaving.forEach(train -> nemesis.keepSendingAway(train, 3 * reclaimAfterMillis));
    }

    private List<Fault> chooseFaults() {
        // The reference that every read is held against knows of no tag with two writes.
        List<Fault> faults = Fault.usual()
                .filter(fault -> fault != Fault.REVERT_MACHINE)
                .filter(fault -> fault != Fault.LOSE_STORE)
                .filter(fault -> IN_EVERY_RUN.contains(fault)
                        || random.nextInt(fault.needsShippedStore() || fault == Fault.FILL_DISK ? 3 : 5) == 0)
                .collect(Collectors.toCollection(ArrayList::new));
        if (focus == StoreRunFocus.SALVAGE) {
            faults.addAll(Collections.nCopies(faults.size(), Fault.DAMAGE_LOG));
        }
        if (faults.contains(Fault.DAMAGE_LOG)) {
            faults.removeAll(MAY_LEAVE_NO_DEPOT_SOUND);
        }
        return faults;
    }

    private void tuneFleet() {
        fleet.network().setUsualRoute(new NetworkRoute(oneOf(1, 25), oneOf(20, 20, 10_000), oneOf(256, 4_096)));
        int readBytes = oneOf(500, 1 << 20);
        fleet.tune(new SyncTuning(
                        oneOf(5, 1_000),
                        readBytes,
                        oneOf(256, 1 << 16),
                        0,
                        8,
                        2,
                        oneOf(0, 45_000),
                        readBytes == 500 ? oneOf(0, 2_000) : 0)
                .withLongGap(new SyncTuning.LongGap(20, 1_000)));
        fleet.prepareSnapshots(focus == StoreRunFocus.PREPARED_SNAPSHOTS || random.nextBoolean());
        // A value comes back from a band only if its record is made, deleted and left alone, all within seconds.
        boolean isFleeting = focus == StoreRunFocus.PREPARED_SNAPSHOTS && random.nextInt(4) > 0;
        fleet.clients().use(isFleeting ? 2 : oneOf(4, 8, 20), focus == StoreRunFocus.JOINS ? 200 : oneOf(10, 100, 300));
        fleet.clients().shapeEdits(oneOf(3, 8), oneOf(3, 10));
        if (isFleeting || random.nextInt(3) > 0) {
            fleet.clients().moveOn(isFleeting ? 2 : oneOf(5, 15));
        }
        if (random.nextBoolean()) {
            fleet.clients().useIndexes();
        }
    }

    private List<Machine> addDepots() {
        int count = focus == StoreRunFocus.SALVAGE
                ? oneOf(2, 2, 3)
                : focus == StoreRunFocus.NONE ? oneOf(1, 2, 3) : oneOf(1, 1, 2);
        List<String> names = IntStream.rangeClosed(1, count)
                .mapToObj(number -> "depot-" + number)
                .toList();
        List<Machine> depots = new ArrayList<>();
        for (String name : names) {
            chooseNextMachine();
            depots.add(fleet.addDepot(
                    name, names.stream().filter(peer -> !peer.equals(name)).toArray(String[]::new)));
        }
        return depots;
    }

    private List<Machine> addTrains(List<String> depots) {
        List<Machine> trains = new ArrayList<>();
        int count = oneOf(2, 3, 4);
        if (focus == StoreRunFocus.NONE && random.nextBoolean()) {
            fleet.neighbours(IntStream.rangeClosed(1, count)
                    .mapToObj(number -> "train-" + number)
                    .toList());
        }
        for (int train = count; train > 0; train--) {
            List<String> preferred = new ArrayList<>(depots);
            Collections.shuffle(preferred, random);
            chooseNextMachine();
            String[] itsDepots = preferred.toArray(String[]::new);
            // The first stays full, since a lone depot needs a second copy.
            trains.add(
                    hasScopes && train < count
                            ? fleet.addScopedTrain("train-" + train, RandomScopes.any(random), itsDepots)
                            : fleet.addTrain("train-" + train, itsDepots));
        }
        return trains;
    }

    private void chooseNextMachine() {
        int retentionMillis = switch (focus) {
            case NONE -> oneOf(1_500, 3_000, 10_000, 60_000);
            case PREPARED_SNAPSHOTS, JOINS -> oneOf(1_500, 3_000);
            case SALVAGE -> oneOf(10_000, 60_000, 60_000);
        };
        fleet.limitLogs(new LogLimits(retentionMillis, 1 << 30, oneOf(1_000, 4_000)));
        fleet.reclaimAfter(
                focus == StoreRunFocus.NONE && random.nextInt(3) == 0 ? oneOf(0, 2_000, 15_000) : reclaimAfterMillis);
    }

    private int oneOf(int... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
