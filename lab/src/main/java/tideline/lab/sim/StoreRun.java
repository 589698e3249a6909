package tideline.lab.sim;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tideline.lab.fleet.Folders;
import tideline.log.LogLimits;
import tideline.record.Thresholds;
import tideline.sync.Role;
import tideline.sync.Tuning;

/**
 * One seed of the shipped store. The fleet is small and its logs are short, so that most absences end in a snapshot;
 * removals are reclaimed within seconds; and routes are slow, so that a fault can fall anywhere in a transfer.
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
    private final int reclaimAfterMillis;

    private StoreRun(Fleet fleet) {
        this.fleet = fleet;
        this.random = fleet.random();
        this.reclaimAfterMillis = oneOf(3_000, 8_000, 15_000);
    }

    /** @throws Violation if a check fails */
    static Fleet run(Fleet fleet) {
        Thresholds.shrink();
        try {
            Path folder = Files.isWritable(FOLDER_IN_MEMORY)
                    ? Files.createTempDirectory(FOLDER_IN_MEMORY, "tideline-stores")
                    : Files.createTempDirectory("tideline-stores");
            try {
                fleet.keepStoresIn(folder);
                new StoreRun(fleet).run();
            } finally {
                fleet.machines().forEach(Machine::kill);
                Folders.delete(folder);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return fleet;
    }

    private void run() {
        buildFleet();
        List<Fault> faults = Arrays.stream(Fault.values())
                .filter(fault -> IN_EVERY_RUN.contains(fault)
                        || random.nextInt(fault.needsShippedStore() || fault == Fault.FILL_DISK ? 3 : 5) == 0)
                .collect(Collectors.toCollection(ArrayList::new));
        if (faults.contains(Fault.DAMAGE_LOG)) {
            faults.removeAll(MAY_LEAVE_NO_DEPOT_SOUND);
        }
        Nemesis nemesis = new Nemesis(fleet, faults);
        nemesis.strikeAtRandom(oneOf(1_500, 5_000, 15_000));
        nemesis.cutSnapshots(2 * reclaimAfterMillis);
        fleet.machines().stream()
                .filter(machine -> machine.settings().role() == Role.TRAIN && random.nextInt(3) > 0)
                .forEach(train -> nemesis.keepSendingAway(train, 2 * reclaimAfterMillis));
        if (random.nextBoolean()) {
            nemesis.lieInWait();
        }
        new FaultsUnderLoad(fleet).run(nemesis);
    }

    private void buildFleet() {
        fleet.network().setUsualRoute(new Route(oneOf(1, 25), oneOf(20, 20, 10_000), oneOf(256, 4_096)));
        int readBytes = oneOf(500, 1 << 20);
        fleet.tune(new Tuning(
                oneOf(5, 1_000),
                readBytes,
                oneOf(256, 1 << 16),
                0,
                8,
                2,
                oneOf(0, 45_000),
                readBytes == 500 ? oneOf(0, 2_000) : 0));
        fleet.prepareSnapshots(random.nextInt(4) > 0);
        fleet.clients().use(oneOf(4, 12, 30), oneOf(10, 100, 300));
        fleet.clients().useFields(oneOf(3, 3, 8));

        List<String> depots = IntStream.rangeClosed(1, oneOf(1, 2, 2, 3))
                .mapToObj(number -> "depot-" + number)
                .toList();

        for (String depot : depots) {
            chooseNextMachine();
            describe(fleet.addDepot(
                    depot, depots.stream().filter(peer -> !peer.equals(depot)).toArray(String[]::new)));
        }
        for (int train = oneOf(2, 2, 3); train > 0; train--) {
            List<String> preferred = new ArrayList<>(depots);
            Collections.shuffle(preferred, random);
            chooseNextMachine();
            describe(fleet.addTrain("train-" + train, preferred.toArray(String[]::new)));
        }
    }

    private void chooseNextMachine() {
        fleet.limitLogs(new LogLimits(oneOf(1_500, 3_000, 3_000, 10_000, 60_000), 1 << 30, oneOf(1_000, 4_000)));
        fleet.reclaimAfter(random.nextInt(5) > 0 ? reclaimAfterMillis : oneOf(0, 2_000, 15_000));
    }

    private void describe(Machine machine) {
        fleet.tell(() -> machine.settings() + " " + machine.limits());
    }

    private int oneOf(int... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
