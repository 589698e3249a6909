package tideline.simulator.world;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tideline.simulator.model.Milestone;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;
import tideline.sync.metadata.SavedState;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.model.Wait;

/**
 * Runs {@code accept-loss} on a healed fleet, but only where the simulator's own knowledge shows that no wait would help: a
 * replica waits for writes that a fault has put out of reach, or no sound replica is left. Any other fleet must recover by itself,
 * and no replica gets a second command for the same loss.
 */
public final class Operator {

    /** Time for every peer to come back, and for the claims of those that have lost their disks to lapse. */
    private static final long PATIENCE_MILLIS = 25_000;

    /** For a loss to be accepted, and for a train then to find that its depot will not catch up with it. */
    private static final long STRANDED_MILLIS = 120_000;

    private final Fleet fleet;
    private long nextLookMillis;

    /** The lost writes that each replica was waiting for when it got a command. */
    private final Map<Machine, WriteSet> accepted = new HashMap<>();

    private final Set<String> trusted = new HashSet<>();
    private boolean hasReplacedTrain;
    private boolean hasStartedAgain;

    /** From the moment of healing. */
    public Operator(Fleet fleet) {
        this.fleet = fleet;
        nextLookMillis = fleet.nowMillis() + PATIENCE_MILLIS;
    }

    public boolean hasSteppedIn() {
        return !accepted.isEmpty() || hasReplacedTrain;
    }

    /**
     * Runs until no scoped train has seen writes that a fault has destroyed. Each such train must say that it is stranded. It gets
     * an empty folder once it no longer says that it has writes to hand over, which must be true.
     */
    public void replaceStrandedTrains() {
        if (!strandedTrains().isEmpty()) {
            // The operator stops the clients before reading a status.
            fleet.runUntil(fleet.clients()::allAnswered);
            fleet.runFor(Duration.ofSeconds(1));
        }
        long deadline = fleet.nowMillis() + STRANDED_MILLIS;
        for (List<Machine> stranded = strandedTrains(); !stranded.isEmpty(); stranded = strandedTrains()) {
            Violation.unless(fleet.nowMillis() < deadline, "%s is stranded, and does not say so:%n%s", stranded, fleet);
            for (Machine train : stranded) {
                if (train.isUp() && mayBeEmptied(train)) {
                    replace(train);
                    deadline = fleet.nowMillis() + STRANDED_MILLIS;
                }
            }
            stepInIfNeeded();
            fleet.runFor(Duration.ofSeconds(1));
        }
    }

    private static boolean mayBeEmptied(Machine train) {
        List<Wait> waits = train.status().waitingFor();
        return waits.stream()
                .anyMatch(wait -> wait.reason() == Wait.Reason.STRANDED
                        && !waits.contains(Wait.forLastParcels(Objects.requireNonNull(wait.peer())))
                        && !waits.contains(Wait.forLastFiles(wait.peer())));
    }

    private List<Machine> strandedTrains() {
        List<Machine> scoped =
                fleet.machines().stream().filter(Machine::isScoped).toList();
        WriteSet recoverable =
                scoped.isEmpty() ? WriteSet.EMPTY : fleet.losses().recoverable();
        return scoped.stream()
                .filter(train -> !recoverable.containsAll(train.held()))
                .toList();
    }

    private void replace(Machine train) {
        fleet.tell(() -> train + " is stranded, and gets an empty folder");
        fleet.losses().requireStrandedByAFault(train);
        WriteSet unsettled =
                fleet.ledger().needingParcels(KeptWrites.writesOf(KeptWrites.parcelsOn(train, fleet.ledger())));
        train.restore(DiskImage.blank());
        Violation.unless(
                !unsettled.overlaps(fleet.ledger().destroyed()),
                "%s said stranded before its depot had its parcels",
                train);
        train.start();
        hasReplacedTrain = true;
        fleet.milestones().count(Milestone.STRANDED_TRAIN_REPLACED);
    }

    /** Returns whether it ran the command. */
    public boolean stepInIfNeeded() {
        if (!mayLook()) {
            return false;
        }
        retireThieves();
        WriteSet lost = lostWrites();
        if (trustCarriersOfFreedWrites(lost)) {
            nextLookMillis = fleet.nowMillis() + 1_000;
            return true;
        }
        List<Machine> stuck = fleet.machines().stream()
                .filter(machine -> hasNewLoss(machine, awaitedBy(machine).within(lost)))
                .toList();
        if (stuck.isEmpty() && fleet.machines().stream().anyMatch(Operator::isRestoring)) {
            // A roll call waits for parked parcels, even for those that can never be admitted.
            stuck = fleet.machines().stream()
                    .filter(machine -> hasNewLoss(machine, parkedAt(machine).within(lost)))
                    .limit(1)
                    .toList();
        }
        if (stuck.isEmpty()) {
            stuck = depotToStartAgainFrom().stream().toList();
        }
        stuck.forEach(machine -> acceptLoss(machine, lost));
        nextLookMillis = fleet.nowMillis() + (stuck.isEmpty() ? 1_000 : PATIENCE_MILLIS);
        return !stuck.isEmpty();
    }

    /**
     * For a run in which no disk has lost anything. Two copies of a depot each find the other's writes, and so can leave no sound
     * replica. The failure model promises nothing for them. This command excuses no write, and does not count as stepping in.
     */
    public boolean startAgainBesideACopy() {
        if (hasStartedAgain
                || !mayLook()
                || !hasClonedDepot()
                || !(depotToStartAgainFrom().orElse(null) instanceof Machine depot)) {
            return false;
        }
        hasStartedAgain = true;
        depot.acceptLoss(true, Set.of(), WriteSet.EMPTY);
        return true;
    }

    private boolean mayLook() {
        return fleet.nowMillis() >= nextLookMillis && fleet.machines().stream().allMatch(Machine::isUp);
    }

    private boolean hasClonedDepot() {
        return fleet.machinesThatAre(Role.DEPOT).stream().anyMatch(depot -> fleet.isCloned(depot.toString()));
    }

    /** The step that the status of a depot asks for after a command on a train. It begins nothing new. */
    public void finishCommands() {
        if (hasSteppedIn() && fleet.machines().stream().allMatch(Machine::isUp)) {
            trustCarriersOfFreedWrites(lostWrites());
        }
    }

    private WriteSet lostWrites() {
        return fleet.ledger().all().minus(fleet.losses().recoverable());
    }

    /** A depot does not take a train's word that a write may do without lost ones, even after a command on that train. */
    private boolean trustCarriersOfFreedWrites(WriteSet lost) {
        boolean hasTrusted = false;
        for (Machine depot : fleet.machinesThatAre(Role.DEPOT)) {
            for (Wait wait : depot.status().waitingFor()) {
                if (hasSteppedIn()
                        && wait.reason() == Wait.Reason.SIGNATURE
                        && wait.peer() instanceof String train
                        && !train.startsWith(StolenTrain.NAME_PREFIX)
                        && parksBehind(lost, depot)
                        && trusted.add(depot + "/" + train)) {
                    depot.loop().run(() -> depot.replica().waiveSignatures(train));
                    hasTrusted = true;
                }
            }
        }
        return hasTrusted;
    }

    /** A train may have freed those same writes, so that they are not lost themselves. */
    private boolean parksBehind(WriteSet lost, Machine depot) {
        WriteSet parked = parkedAt(depot);
        return parked.overlaps(lost)
                || KeptWrites.on(depot, fleet.ledger()).stream()
                        .anyMatch(kept ->
                                kept.writes().overlaps(parked) && kept.needs().overlaps(lost));
    }

    private boolean hasNewLoss(Machine machine, WriteSet awaitedInVain) {
        return !accepted.getOrDefault(machine, WriteSet.EMPTY).containsAll(awaitedInVain);
    }

    private void acceptLoss(Machine machine, WriteSet lost) {
        WriteSet awaitedInVain = awaitedBy(machine).plus(parkedAt(machine)).within(lost);
        fleet.losses().requireAccountedFor(awaitedInVain, machine + " waits for lost writes that no fault destroyed");
        accepted.merge(machine, awaitedInVain, WriteSet::plus);
        machine.acceptLoss(true, Set.of(), lost);
    }

    private WriteSet parkedAt(Machine machine) {
        return KeptWrites.parkedOn(machine, fleet.ledger());
    }

    /** The runbook says to, since a thief that met only neighbours has no certificate in the roster, and would be waited for. */
    private void retireThieves() {
        fleet.machines().stream()
                .flatMap(machine -> machine.status().waitingFor().stream())
                .map(Wait::peer)
                .filter(name -> name != null && name.startsWith(StolenTrain.NAME_PREFIX))
                .distinct()
                .toList()
                .forEach(name ->
                        fleet.retire(name, fleet.machinesThatAre(Role.DEPOT).getFirst()));
    }

    private Optional<Machine> depotToStartAgainFrom() {
        List<Machine> depots = fleet.machinesThatAre(Role.DEPOT);
        if (!depots.stream().allMatch(Operator::isRestoring)) {
            return Optional.empty();
        }
        boolean isNoneSound = fleet.machines().stream()
                .filter(machine -> !machine.isScoped())
                .allMatch(machine ->
                        isRestoring(machine) && !machine.savedState().disk().newFleet() && hasCauseToRestore(machine));
        return depots.stream().findFirst().filter(depot -> isNoneSound && !accepted.containsKey(depot));
    }

    private boolean hasCauseToRestore(Machine machine) {
        return machine.disksLost() > 0 || !machine.hasAnswered() || fleet.isCloned(machine.toString());
    }

    private static boolean isRestoring(Machine machine) {
        return machine.state() == ReplicaState.RESTORING;
    }

    /** A depot's return ends its targets throughout the fleet, unless a namesake is in the way. */
    private WriteSet awaitedBy(Machine waiting) {
        SavedState state = waiting.savedState();
        return Stream.concat(state.backlogs().stream(), state.ownWrites().stream())
                .filter(target -> fleet.isCloned(target.holder()) || fleet.isCloned(waiting.toString()))
                .map(target -> fleet.ledger().claimedBy(target.writes()))
                .reduce(fleet.ledger().claimedBy(waiting.process().outbox().shown()), WriteSet::plus);
    }
}
