package tideline.simulator.world;

import java.util.List;
import java.util.Optional;
import tideline.simulator.model.WriteSet;
import tideline.sync.metadata.Claim;
import tideline.sync.metadata.Memo;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.metadata.SavedGaps;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.model.Wait;
import tideline.sync.wire.UpstreamLag;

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
                .filter(machine -> gapsOf(machine).claims().stream().anyMatch(claim -> isHopeless(claim, surviving)))
                .toList();
        if (stuck.isEmpty()) {
            stuck = depotToStartAgainFrom().stream().toList();
        }
        stuck.forEach(Machine::acceptLoss);
        nextLookMillis = fleet.nowMillis() + (stuck.isEmpty() ? 1_000 : PATIENCE_MILLIS);
        return !stuck.isEmpty();
    }

    private boolean isHopeless(Claim claim, WriteSet surviving) {
        WriteSet heads = WriteSet.of(claim.writes().heads().stream()
                .filter(head -> !head.equals(UpstreamLag.UNNAMED))
                .mapToInt(fleet.ledger()::numberOf));
        return !surviving.containsAll(heads) && !mustLapse(claim);
    }

    /** Every depot's return is reported throughout the fleet, unless a namesake is in the way. */
    private boolean mustLapse(Claim claim) {
        return !fleet.hasClones()
                && fleet.machinesThatAre(Role.DEPOT).stream()
                        .anyMatch(
                                depot -> depot.toString().equals(claim.holder().name()));
    }

    private Optional<Machine> depotToStartAgainFrom() {
        List<Machine> depots = fleet.machinesThatAre(Role.DEPOT);
        if (!depots.stream().allMatch(Operator::isRestoring)) {
            return Optional.empty();
        }
        // Damage can leave a gap whose writes nothing names, so that no train can be known to have filled it.
        Optional<Machine> damaged = depots.stream()
                .filter(Machine::hasHadDamage)
                .filter(depot -> gapsOf(depot).claims().isEmpty()
                        && depot.status().waitingFor().stream()
                                .anyMatch(wait -> wait.reason() == Wait.Reason.LOST_WRITES))
                .findFirst();
        boolean isNoneSound = fleet.machines().stream()
                .allMatch(machine -> isRestoring(machine) && !gapsOf(machine).newFleet());
        return damaged.or(() -> depots.stream().filter(_ -> isNoneSound).findFirst());
    }

    private static boolean isRestoring(Machine machine) {
        return machine.state() == ReplicaState.RESTORING;
    }

    private static SavedGaps gapsOf(Machine machine) {
        return Memo.load(machine.disk()) instanceof ReplicaMetadata saved ? saved.gaps() : SavedGaps.NONE;
    }
}
