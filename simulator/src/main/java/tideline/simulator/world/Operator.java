package tideline.simulator.world;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tideline.simulator.model.WriteSet;
import tideline.sync.metadata.Memo;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.metadata.SavedState;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.model.Wait;
import tideline.sync.wire.Target;

/**
 * Runs {@code accept-loss} on a healed fleet, but only where it can be shown that no wait would help: a replica knows of
 * writes that no disk has, or no sound replica is left. Any other fleet must recover by itself.
 */
public final class Operator {

    /** Time for every peer to come back, and for the claims of those that have lost their disks to lapse. */
    private static final long PATIENCE_MILLIS = 25_000;

    private final Fleet fleet;
    private final StuckParcels parcels;
    private long nextLookMillis;
    private boolean hasSteppedIn;

    /** From the moment of healing. */
    public Operator(Fleet fleet) {
        this.fleet = fleet;
        parcels = new StuckParcels(fleet);
        nextLookMillis = fleet.nowMillis() + PATIENCE_MILLIS;
    }

    public boolean hasSteppedIn() {
        return hasSteppedIn;
    }

    /** Returns whether it ran the command. */
    public boolean stepInIfNeeded() {
        parcels.look();
        if (fleet.nowMillis() < nextLookMillis || !fleet.machines().stream().allMatch(Machine::isUp)) {
            return false;
        }
        retireThieves();
        WriteSet surviving =
                WriteSet.union(fleet.machines().stream().map(Machine::held).toList());
        List<Machine> stuck = fleet.machines().stream()
                .filter(machine -> waitsInVain(machine, surviving))
                .toList();
        if (stuck.isEmpty() && fleet.machines().stream().anyMatch(Operator::isRestoring)) {
            // The fleet has long been whole, so what these parcels need is on no disk, and a roll call waits for them.
            stuck = fleet.machines().stream().filter(parcels::areAt).limit(1).toList();
        }
        if (stuck.isEmpty()) {
            stuck = depotToStartAgainFrom().stream().toList();
        }
        stuck.forEach(Machine::acceptLoss);
        hasSteppedIn |= !stuck.isEmpty();
        nextLookMillis = fleet.nowMillis() + (stuck.isEmpty() ? 1_000 : PATIENCE_MILLIS);
        return !stuck.isEmpty();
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
                .allMatch(machine ->
                        isRestoring(machine) && !stateOf(machine).disk().newFleet());
        return depots.stream().filter(_ -> isNoneSound).findFirst();
    }

    private static boolean isRestoring(Machine machine) {
        return machine.state() == ReplicaState.RESTORING;
    }

    /** A depot's return ends its targets throughout the fleet, unless the previous release or a namesake is in the way. */
    private boolean waitsInVain(Machine waiting, WriteSet surviving) {
        SavedState state = stateOf(waiting);
        boolean mustLapse = !fleet.hasClones()
                && fleet.machines().stream()
                        .allMatch(machine -> machine.settings().linkVersion() == ProtocolVersions.NEWEST);
        Stream<Target> targets = Stream.concat(state.backlogs().stream(), state.ownWrites().stream());
        return Stream.concat(
                        Stream.of(waiting.process().outbox().shown()),
                        targets.filter(_ -> !mustLapse).map(Target::writes))
                .anyMatch(writes -> !surviving.containsAll(
                        WriteSet.of(writes.heads().stream().mapToInt(fleet.ledger()::numberOf))));
    }

    private static SavedState stateOf(Machine machine) {
        return Memo.load(machine.disk()) instanceof ReplicaMetadata saved ? saved.state() : SavedState.BLANK;
    }
}
