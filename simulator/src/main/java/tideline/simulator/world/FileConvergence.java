package tideline.simulator.world;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tideline.files.content.CopyName;
import tideline.files.content.FileDraft;
import tideline.files.content.FileId;
import tideline.files.link.DepotRanking;
import tideline.files.link.FileReply.Outcome;
import tideline.simulator.model.Violation;
import tideline.sync.model.Role;

/** The checks on files that end a run, once its records have converged. */
public record FileConvergence(Fleet fleet) {
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    /** Every replica can read every file that is referred to, just the right depots keep it, and nothing else is left. */
    public void require() {
        FileAudit audit = fleet.clients().files().audit();
        Set<FileId> referenced =
                FileAudit.referencedAt(fleet.machinesThatAre(Role.DEPOT).getFirst());
        for (FileId id : referenced) {
            if (!audit.isBeyondSaving(id)) {
                fleet.machines().forEach(machine -> requireReadable(machine, id));
            }
        }
        long deadline = fleet.nowMillis() + PATIENCE.toMillis();
        for (var problem = problemWith(referenced); problem.isPresent(); problem = problemWith(referenced)) {
            Violation.unless(fleet.nowMillis() < deadline, "%s:%n%s", problem.get(), describe());
            retireThieves();
            fleet.runFor(Duration.ofSeconds(2));
        }
    }

    public void requireReadable(Machine machine, FileId id) {
        long deadline = fleet.nowMillis() + PATIENCE.toMillis();
        while (readOnce(machine, id) != Outcome.HELD
                && !fleet.clients().files().audit().isBeyondSaving(id)) {
            Violation.unless(fleet.nowMillis() < deadline, "%s cannot read %s:%n%s", machine, id, describe());
            fleet.runFor(Duration.ofSeconds(1));
        }
    }

    /** As the runbook says. A thief that met only neighbours has no certificate in the roster, so its revocation does not show. */
    private void retireThieves() {
        Machine depot = fleet.machinesThatAre(Role.DEPOT).getFirst();
        fleet.machines().stream()
                .flatMap(machine -> machine.files().status().fileReclaimingAwaits().stream())
                .filter(name -> name.startsWith(StolenTrain.NAME_PREFIX))
                .distinct()
                .toList()
                .forEach(name -> fleet.retire(name, depot));
    }

    private Outcome readOnce(Machine machine, FileId id) {
        Outcome[] outcome = {null};
        fleet.clients().files().read(machine, id, null, result -> outcome[0] = result);
        fleet.runUntil(() -> outcome[0] != null);
        return outcome[0];
    }

    private Optional<String> problemWith(Set<FileId> referenced) {
        FileAudit audit = fleet.clients().files().audit();
        List<String> depots = fleet.machinesThatAre(Role.DEPOT).stream()
                .map(Machine::toString)
                .toList();
        for (FileId id : referenced) {
            int copies = Math.min(
                    depots.size(), fleet.machines().getFirst().fileSettings().copies());
            Set<String> keepers = Set.copyOf(DepotRanking.of(id.group(), depots).subList(0, copies));
            Set<String> holders =
                    audit.soundKeepersOf(id).stream().map(Machine::toString).collect(Collectors.toSet());
            if (!audit.isBeyondSaving(id) && !holders.equals(keepers)) {
                return Optional.of("%s is kept by %s, and not by %s".formatted(id, holders, keepers));
            }
        }
        // Writes that a lost disk has left parked may hold any reference.
        boolean mayReclaim = fleet.machines().stream()
                .allMatch(machine -> machine.status().outbox().parkedWrites() == 0);
        for (Machine machine : fleet.machines()) {
            if (machine.fileFolder().top().list().stream().anyMatch(name -> name.endsWith(FileDraft.SUFFIX))) {
                return Optional.of(machine + " has the remains of an upload");
            }
            List<CopyName> copies = machine.fileFolder().copies().toList();
            for (CopyName copy : copies) {
                if (mayReclaim && !referenced.contains(copy.id()) && !audit.isBeyondSaving(copy.id())) {
                    return Optional.of("%s has not reclaimed %s".formatted(machine, copy));
                }
            }
            if (machine.files().handedOverAgoMillis() == null
                    && copies.stream().noneMatch(copy -> audit.isBeyondSaving(copy.id()))) {
                return Optional.of(machine + " has not handed its files over");
            }
        }
        return Optional.empty();
    }

    private String describe() {
        return fleet.machines().stream()
                .map(machine -> machine + " " + machine.files().status())
                .collect(Collectors.joining("\n"));
    }
}
