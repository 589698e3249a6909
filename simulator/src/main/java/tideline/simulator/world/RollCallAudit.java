package tideline.simulator.world;

import static java.util.stream.Collectors.toSet;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tideline.simulator.model.Milestone;
import tideline.simulator.model.WriteSet;
import tideline.sync.metadata.Memo;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.metadata.SavedState;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;

/**
 * A replica on an empty disk must not answer until it shows every write that its last disk held and that survives anywhere.
 *
 * <p>Some faults make a replica forget writes without knowing it, so that it leads no roll call to their holders. Only the
 * writes that it held are then excused, and the rest of the run is still checked. Those faults are a disk that is rolled back, and
 * a disk that is lost under the previous release or before the fleet had recorded its members. An operator who ends a wait
 * excuses all writes so far. Nothing is asked of a fleet with clones, or of a train whose depot has no roster. A depot that has
 * met only trains of the previous release must show what those hold.
 */
final class RollCallAudit {
    private final Fleet fleet;
    private final Map<Machine, WriteSet> pasts = new LinkedHashMap<>();

    /** The peers that each new disk has linked with, while none has had a roster to give it. */
    private final Map<Machine, Set<String>> metWithoutRoster = new LinkedHashMap<>();

    private WriteSet excused = WriteSet.union(List.of());

    RollCallAudit(Fleet fleet) {
        this.fleet = fleet;
    }

    /** Before the disk goes, as is the next. */
    void noteWipe(Machine machine) {
        if (holdsRollCalls(machine) && areAllRecorded()) {
            pasts.merge(machine, machine.held(), WriteSet::plus);
            watchLinksOf(machine);
        } else {
            noteRollback(machine);
        }
    }

    void noteRollback(Machine machine) {
        excused = excused.plus(machine.held());
        if (pasts.remove(machine) instanceof WriteSet past) {
            excused = excused.plus(past);
        }
    }

    /** Nobody asks a member that is retired or revoked. */
    void noteDismissal(String nameOrCertificate) {
        fleet.machines().stream()
                .filter(machine ->
                        machine.toString().equals(nameOrCertificate) || nameOrCertificate.startsWith(machine + "#"))
                .forEach(this::noteRollback);
    }

    void excuseAll() {
        fleet.machines().forEach(this::noteRollback);
    }

    void check(Machine machine) {
        if (pasts.containsKey(machine)
                && machine.state() != ReplicaState.RESTORING
                && pasts.remove(machine) instanceof WriteSet past
                && !fleet.hasClones()) {
            WriteSet owed = past.within(WriteSet.union(fleet.machines().stream()
                    .filter(holder -> canKnowOf(machine, holder))
                    .map(Machine::heldWhole)
                    .toList()));
            fleet.ledger().requireWithin(owed, machine.shown().plus(excused), "it denies writes that it once held");
            if (!excused.containsAll(owed)) {
                fleet.milestones().count(Milestone.ROLL_CALL_CHECKED);
            }
        }
    }

    private void watchLinksOf(Machine wiped) {
        Set<String> met = new HashSet<>();
        metWithoutRoster.put(wiped, met);
        fleet.listen((machine, event) -> {
            if (machine == wiped && event instanceof ReplicaEvent.LinkUp(String peer, Role role, int version)) {
                met.add(peer);
                if (role == Role.DEPOT || version == ProtocolVersions.NEWEST) {
                    metWithoutRoster.remove(wiped);
                }
            }
        });
    }

    private boolean canKnowOf(Machine wiped, Machine holder) {
        return wiped.settings().role() != Role.DEPOT
                || !wiped.settings().peers().isEmpty()
                || !(metWithoutRoster.get(wiped) instanceof Set<String> met)
                || met.isEmpty()
                || holder == wiped
                || met.contains(holder.toString());
    }

    private boolean holdsRollCalls(Machine machine) {
        return isUpgraded(machine)
                && (machine.settings().role() == Role.DEPOT
                        || machine.settings().peers().stream().map(fleet::at).allMatch(RollCallAudit::isUpgraded));
    }

    /** Whichever replica the new disk catches up from can name every member. Until one is level, that is the founder. */
    private boolean areAllRecorded() {
        Set<String> names = fleet.machines().stream().map(Machine::toString).collect(toSet());
        List<Machine> upgraded =
                fleet.machines().stream().filter(RollCallAudit::isUpgraded).toList();
        boolean isFounded = upgraded.stream().anyMatch(RollCallAudit::isLevel);
        return upgraded.stream()
                .filter(each -> isFounded ? isLevel(each) : each.settings().newFleet())
                .map(RollCallAudit::stateOf)
                .allMatch(state ->
                        state.roster().stream().map(Listing::name).toList().containsAll(names));
    }

    private static boolean isLevel(Machine machine) {
        return stateOf(machine).disk().entry() instanceof Member entry && entry.isLevel();
    }

    private static SavedState stateOf(Machine machine) {
        return Memo.load(machine.disk()) instanceof ReplicaMetadata saved ? saved.state() : SavedState.BLANK;
    }

    private static boolean isUpgraded(Machine machine) {
        return machine.settings().linkVersion() == ProtocolVersions.NEWEST;
    }
}
