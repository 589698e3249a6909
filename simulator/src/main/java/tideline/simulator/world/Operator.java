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
    private long nextLookMillis;

    /** From the moment of healing. */
    public Operator(Fleet fleet) {
        this.fleet = fleet;
        nextLookMillis = fleet.nowMillis() + PATIENCE_MILLIS;
    }

    /** Returns whether it ran the command. */
    public boolean stepInIfNeeded() {
        if (fleet.nowMillis() < nextLookMillis || !fleet.machines().stream().allMatch(Machine::isUp)) {
            return false;
        }
        WriteSet surviving =
                WriteSet.union(fleet.machines().stream().map(Machine::held).toList());
        List<Machine> stuck = fleet.machines().stream()
                .filter(machine -> waitsInVain(stateOf(machine), surviving))
                .toList();
        if (stuck.isEmpty()) {
            stuck = depotToStartAgainFrom().stream().toList();
        }
        stuck.forEach(Machine::acceptLoss);
        nextLookMillis = fleet.nowMillis() + (stuck.isEmpty() ? 1_000 : PATIENCE_MILLIS);
        return !stuck.isEmpty();
    }

    private Optional<Machine> depotToStartAgainFrom() {
        List<Machine> depots = fleet.machinesThatAre(Role.DEPOT);
        if (!depots.stream().allMatch(Operator::isRestoring)) {
            return Optional.empty();
        }
        // Damage can leave a gap whose writes nothing names, so that no train can be known to have filled it.
        Optional<Machine> damaged = depots.stream()
                .filter(Machine::hasHadDamage)
                .filter(depot -> stateOf(depot).losses().lost().isEmpty()
                        && depot.status().waitingFor().stream()
                                .anyMatch(wait -> wait.reason() == Wait.Reason.LOST_WRITES))
                .findFirst();
        boolean isNoneSound = fleet.machines().stream()
                .allMatch(machine ->
                        isRestoring(machine) && !stateOf(machine).disk().newFleet());
        return damaged.or(() -> depots.stream().filter(_ -> isNoneSound).findFirst());
    }

    private static boolean isRestoring(Machine machine) {
        return machine.state() == ReplicaState.RESTORING;
    }

    /** A depot's return ends its targets throughout the fleet, unless the previous release or a namesake is in the way. */
    private boolean waitsInVain(SavedState state, WriteSet surviving) {
        boolean mustLapse = !fleet.hasClones()
                && fleet.machines().stream()
                        .allMatch(machine -> machine.settings().linkVersion() == ProtocolVersions.NEWEST);
        Stream<Target> targets = Stream.concat(state.backlogs().stream(), state.ownWrites().stream());
        return Stream.concat(
                        Stream.of(state.losses().lost()),
                        targets.filter(_ -> !mustLapse).map(Target::writes))
                .anyMatch(writes -> !surviving.containsAll(
                        WriteSet.of(writes.heads().stream().mapToInt(fleet.ledger()::numberOf))));
    }

    private static SavedState stateOf(Machine machine) {
        return Memo.load(machine.disk()) instanceof ReplicaMetadata saved ? saved.state() : SavedState.BLANK;
    }
}
