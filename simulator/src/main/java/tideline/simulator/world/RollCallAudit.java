package tideline.simulator.world;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tideline.simulator.model.Milestone;
import tideline.simulator.model.WriteSet;
import tideline.sync.metadata.Memo;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaState;

/**
 * A replica on an empty disk must not answer until it shows every write that its last disk held and that survives anywhere.
 *
 * <p>That cannot be asked if the fleet had yet to record the replica or its contacts, or once a disk has been rolled back,
 * damaged or cloned, or an operator has ended a wait. Nor can it be asked of a fleet in which some release has no roster.
 */
final class RollCallAudit {
    private final Fleet fleet;
    private final Map<Machine, WriteSet> pasts = new LinkedHashMap<>();
    private boolean isExcused;

    RollCallAudit(Fleet fleet) {
        this.fleet = fleet;
    }

    /** Before the disk goes. */
    void noteWipe(Machine machine) {
        List<?> contacts = contactsSavedBy(machine);
        if (!contacts.isEmpty()
                && fleet.machines().stream().map(RollCallAudit::contactsSavedBy).allMatch(contacts::equals)) {
            pasts.merge(machine, machine.held(), WriteSet::plus);
        }
    }

    void excuseAll() {
        isExcused = true;
    }

    void check(Machine machine) {
        if (machine.state() != ReplicaState.RESTORING && pasts.remove(machine) instanceof WriteSet past && applies()) {
            WriteSet surviving =
                    WriteSet.union(fleet.machines().stream().map(Machine::held).toList());
            fleet.ledger().requireWithin(past.within(surviving), machine.shown(), "it denies writes that it once held");
            fleet.milestones().count(Milestone.ROLL_CALL_CHECKED);
        }
    }

    private boolean applies() {
        return !isExcused
                && !fleet.hasClones()
                && fleet.retired().isEmpty()
                && fleet.machines().stream()
                        .allMatch(machine -> machine.settings().linkVersion() == ProtocolVersions.NEWEST);
    }

    private static List<?> contactsSavedBy(Machine machine) {
        return Memo.load(machine.disk()) instanceof ReplicaMetadata saved
                ? saved.state().roster().stream()
                        .flatMap(listing -> listing.disks().stream())
                        .map(disk -> List.of(disk.disk(), disk.contacts()))
                        .toList()
                : List.of();
    }
}
