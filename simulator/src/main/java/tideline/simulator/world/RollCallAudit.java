package tideline.simulator.world;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tideline.simulator.model.Milestone;
import tideline.simulator.model.WriteSet;
import tideline.sync.model.ReplicaState;

/**
 * A replica on an empty disk must not answer until it shows every write that its last disk held and that survives anywhere.
 *
 * <p>That cannot be asked if the fleet had yet to record the replica or its contacts, or if the replica has a namesake.
 * Nor is it asked for writes that an operator has given
 * up, that a rollback has taken from a member which might have passed them on, or that survive only on members which no roll call
 * can rely on.
 */
final class RollCallAudit {
    private final Fleet fleet;
    private final Map<Machine, WriteSet> pasts = new LinkedHashMap<>();
    private WriteSet excused = WriteSet.EMPTY;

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

    /** A disk that is rolled back is not empty, and cannot know what it has forgotten. */
    void noteRollback(Machine machine, WriteSet left) {
        pasts.remove(machine);
        excused = excused.plus(machine.held().minus(left));
    }

    void noteLossAccepted(WriteSet lost) {
        excused = excused.plus(lost);
    }

    void check(Machine machine) {
        if (machine.state() != ReplicaState.RESTORING
                && pasts.remove(machine) instanceof WriteSet past
                && takesPart(machine)) {
            // What it has only logged so far may have come from any member.
            fleet.machines().stream()
                    .filter(holder -> holder.equals(machine)
                            ? fleet.machines().stream().allMatch(this::takesPart)
                            : takesPart(holder))
                    .forEach(holder -> fleet.ledger()
                            .requireWithin(
                                    past.within(holder.held()).minus(excused),
                                    machine.shown(),
                                    "it denies writes that it once held, and that " + holder + " has"));
            fleet.milestones().count(Milestone.ROLL_CALL_CHECKED);
        }
    }

    /** A namesake may answer for a clone, and nobody waits for a member that is retired. */
    private boolean takesPart(Machine member) {
        return !fleet.isCloned(member.toString()) && !fleet.retired().contains(member.toString());
    }

    private static List<?> contactsSavedBy(Machine machine) {
        return machine.savedState().roster().stream()
                .flatMap(listing -> listing.disks().stream())
                .map(disk -> List.of(disk.disk(), disk.contacts()))
                .toList();
    }
}
