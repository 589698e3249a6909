package tideline.simulator.world;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tideline.files.content.CopyKind;
import tideline.files.content.CopyName;
import tideline.files.content.FileChunks;
import tideline.files.content.FileId;
import tideline.files.content.FileReference;
import tideline.files.host.FileSettings;
import tideline.record.Merged;
import tideline.simulator.model.Milestone;
import tideline.simulator.model.StoreContents;
import tideline.simulator.model.Violation;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;

/** Judges each copy of a file that a replica gives up, by what all the disks and stores hold at that instant. */
public final class FileAudit {
    private final Fleet fleet;
    private final Set<Machine> machines = new HashSet<>();
    private final Set<FileId> confirmed = new HashSet<>();
    private final Map<FileId, Integer> copiesOnLostDisks = new HashMap<>();
    private final Set<FileId> beyondSaving = new HashSet<>();
    private final Set<FileId> reclaimed = new HashSet<>();
    private boolean hasOldDisks;

    FileAudit(Fleet fleet) {
        this.fleet = fleet;
    }

    /** The files that a running replica's clients can find references to. One that is restoring refuses reads. */
    public static Set<FileId> referencedAt(Machine machine) {
        return StoreContents.visible(machine.process().store().shown().records()).stream()
                .filter(_ -> machine.state() != ReplicaState.RESTORING)
                .flatMap(FileAudit::referencesIn)
                .map(FileReference::id)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    public static Stream<FileReference> referencesIn(Merged record) {
        return Stream.concat(record.body().stream(), record.conflicts().stream().map(Merged.Conflict::field))
                .map(field -> FileReference.parse(Objects.requireNonNull(field.json())))
                .filter(Objects::nonNull);
    }

    /** Whether faults destroyed its last sound copy, or an old disk may have brought back a reference after it was reclaimed. */
    public boolean isBeyondSaving(FileId id) {
        return beyondSaving.contains(id) || (hasOldDisks && reclaimed.contains(id));
    }

    /** The machines that have a sound copy which is not disposable. */
    public Set<Machine> soundKeepersOf(FileId id) {
        return machines.stream()
                .filter(machine -> keptAt(machine, id).anyMatch(name -> isSound(machine, name)))
                .collect(Collectors.toSet());
    }

    /** For a fault that has just harmed a copy. */
    public void noteHarmed(FileId id) {
        if (soundKeepersOf(id).isEmpty()) {
            beyondSaving.add(id);
        }
    }

    void add(Machine machine) {
        machines.add(machine);
    }

    void noteConfirmed(FileId id) {
        confirmed.add(id);
    }

    /** Just before the disk is swapped. */
    void noteDiskLost(Machine machine, boolean isForAnOldOne) {
        hasOldDisks |= isForAnOldOne;
        for (CopyName name : machine.fileFolder().copies().toList()) {
            if (!name.kind().isDisposable()) {
                copiesOnLostDisks.merge(name.id(), 1, Integer::sum);
                noteIfLastSoundCopy(machine, name.id());
            }
        }
    }

    /** Just before a replica deletes a copy that is not disposable, or makes it so. */
    void checkGivingUp(Machine giver, FileId id) {
        if (!confirmed.contains(id) || isBeyondSaving(id) || keptAt(giver, id).count() > 1) {
            return;
        }
        List<Machine> others =
                machines.stream().filter(machine -> !machine.equals(giver)).toList();
        long atDepots = others.stream()
                .filter(machine ->
                        isDepot(machine) && keptAt(machine, id).findAny().isPresent())
                .count();
        long depots = machines.stream()
                .filter(FileAudit::isDepot)
                .map(Machine::toString)
                .distinct()
                .count();
        if (atDepots + copiesOnLostDisks.getOrDefault(id, 0) >= Math.min(FileSettings.SAFE_COPIES, depots)
                && !(isDepot(giver) && atDepots == 0)) {
            fleet.milestones().count(Milestone.FILE_HANDED_OVER);
            noteIfLastSoundCopy(giver, id);
        } else if (others.stream()
                .flatMap(machine -> keptAt(machine, id))
                .noneMatch(name -> name.kind() == CopyKind.UNSENT)) {
            fleet.milestones().count(Milestone.FILE_RECLAIMED);
            reclaimed.add(id);
            for (Machine machine : fleet.machines()) {
                Violation.unless(
                        hasOldDisks
                                || !machine.isUp()
                                || fleet.retired().contains(machine.toString())
                                || !referencedAt(machine).contains(id),
                        "it gives up %s, which %d other depots keep, and which %s refers to",
                        id,
                        atDepots,
                        machine);
            }
        }
    }

    private void noteIfLastSoundCopy(Machine loser, FileId id) {
        if (soundKeepersOf(id).stream().allMatch(loser::equals)) {
            beyondSaving.add(id);
        }
    }

    private static boolean isSound(Machine machine, CopyName name) {
        try {
            return FileChunks.areAllSound(machine.fileFolder().top(), name);
        } catch (UncheckedIOException _) {
            return false;
        }
    }

    private static Stream<CopyName> keptAt(Machine machine, FileId id) {
        return machine.fileFolder().copiesIn(id.group()).stream()
                .filter(name -> name.id().equals(id) && !name.kind().isDisposable());
    }

    private static boolean isDepot(Machine machine) {
        return machine.settings().role() == Role.DEPOT;
    }
}
