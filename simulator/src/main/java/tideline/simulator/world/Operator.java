package tideline.simulator.world;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tideline.clock.ClockMap;
import tideline.log.outbox.Parcel;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;
import tideline.sync.metadata.Memo;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.metadata.SavedState;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.model.Wait;
import tideline.sync.wire.Target;

/**
 * Runs {@code accept-loss} on a healed fleet, but only where it can be shown that no wait would help: a replica knows of
 * writes that no disk has, or no sound replica is left. Any other fleet must recover by itself, and no replica gets the
 * command twice, except a depot after a stranded train has been replaced.
 */
public final class Operator {

    /** Time for every peer to come back, and for the claims of those that have lost their disks to lapse. */
    private static final long PATIENCE_MILLIS = 25_000;

    /** Time for a scoped train to ask for its depot's new map, and to take back that it is stranded. */
    private static final long AFTER_TRUST_MILLIS = 7_000;

    private final Fleet fleet;
    private long nextLookMillis;
    private boolean hasReplacedAny;
    private final Set<Machine> helped = new HashSet<>();
    private final List<Complaint> complaints = new ArrayList<>();
    private final Set<Complaint> heeded = new HashSet<>();

    // Just before the first accept-loss: the writes that needed none, and those that clients had saved.
    private WriteSet recoverableBefore = WriteSet.EMPTY;
    private WriteSet savedBefore = WriteSet.EMPTY;

    /** A depot has logged that it does not take some writes of a train's. */
    private record Complaint(Machine depot, String train) {}

    /** From the moment of healing. */
    public Operator(Fleet fleet) {
        this.fleet = fleet;
        nextLookMillis = fleet.nowMillis() + PATIENCE_MILLIS;
        fleet.listen((machine, event) -> {
            if (event instanceof ReplicaEvent.WritesUnsigned(String train)
                    && machine.settings().role() == Role.DEPOT
                    && hasSteppedIn()
                    && holdsFreedWritesLackedBy(machine, train)) {
                complaints.add(new Complaint(machine, train));
            } else if (event instanceof ReplicaEvent.SuspectRemovalsParked(String train)
                    && !train.startsWith(StolenTrain.NAME_PREFIX)
                    && hasSteppedIn()
                    && hasFreedParcelOf(machine, train)) {
                complaints.add(new Complaint(machine, train));
            }
        });
    }

    public boolean hasSteppedIn() {
        return !helped.isEmpty() || hasReplacedAny;
    }

    /** Returns whether it ran the command. */
    public boolean stepInIfNeeded() {
        if (fleet.nowMillis() < nextLookMillis || !fleet.machines().stream().allMatch(Machine::isUp)) {
            return false;
        }
        retireThieves();
        if (trustTrainsThatAcceptedLoss()) {
            nextLookMillis = fleet.nowMillis() + AFTER_TRUST_MILLIS;
            return true;
        }
        WriteSet surviving = recoverableWrites();
        if (!hasSteppedIn()) {
            recoverableBefore = surviving;
            savedBefore = fleet.clients().saved();
        }
        if (replaceStrandedScopes()) {
            return true;
        }
        List<Machine> unhelped = fleet.machines().stream()
                .filter(machine -> !helped.contains(machine))
                .toList();
        List<Machine> stuck = unhelped.stream()
                .filter(machine -> waitsInVain(machine, surviving))
                .toList();
        if (stuck.isEmpty() && fleet.machines().stream().anyMatch(Operator::isRestoring)) {
            // A roll call waits for parked parcels, also for those that can never be admitted.
            stuck = unhelped.stream()
                    .filter(machine ->
                            parcelsOf(machine).stream().anyMatch(parcel -> !surviving.containsAll(writesOf(parcel))))
                    .limit(1)
                    .toList();
        }
        if (stuck.isEmpty()) {
            stuck = depotToStartAgainFrom().filter(unhelped::contains).stream().toList();
        }

        stuck.forEach(Machine::acceptLoss);
        helped.addAll(stuck);
        nextLookMillis = fleet.nowMillis() + (stuck.isEmpty() ? 1_000 : PATIENCE_MILLIS);
        return !stuck.isEmpty();
    }

    /** A scoped train cannot give back what the fleet has lost, so the runbook has it start again on an empty folder. */
    private boolean replaceStrandedScopes() {
        List<Machine> stranded = fleet.machines().stream()
                .filter(machine -> machine.status().waitingFor().contains(Wait.forStrandedCover())
                        && !machine.status().waitingFor().contains(Wait.forStrandedUploads()))
                .toList();
        for (Machine train : stranded) {
            Violation.unless(
                    !recoverableWrites().containsAll(train.held()), "%s is said to be stranded, and is not", train);
            requireDepotsKeepParcelsOf(train);
            fleet.tell(() -> train + " covers lost writes, and gets an empty folder");
            fleet.rollCalls().excuseAll();
            train.restore(DiskImage.blank());
            train.start();
            // It has gone on parking writes at the depots, also at those that have had the command.
            helped.removeIf(machine -> machine.settings().role() == Role.DEPOT);
            heeded.removeIf(
                    complaint -> complaint.train().equals(train.settings().name()));
            hasReplacedAny = true;
            nextLookMillis = fleet.nowMillis() + PATIENCE_MILLIS;
        }
        return !stranded.isEmpty();
    }

    /** The train says that it has nothing left to upload, and its disk is about to be wiped on that word. */
    private void requireDepotsKeepParcelsOf(Machine train) {
        WriteSet kept = WriteSet.union(fleet.machinesThatAre(Role.DEPOT).stream()
                .map(depot -> depot.held().plus(parcelledAt(depot)))
                .toList());
        WriteSet own = fleet.ledger().writtenBy(train.settings().name(), parcelledAt(train));
        fleet.ledger().requireWithin(own, kept, train + " reports no uploads, but no depot keeps some of its parcels");
    }

    private WriteSet parcelledAt(Machine machine) {
        return WriteSet.union(parcelsOf(machine).stream().map(this::writesOf).toList());
    }

    /** The writes that a train has freed may remove lost ones. A depot cannot tell them from a thief's, and logs what to do. */
    private boolean trustTrainsThatAcceptedLoss() {
        List<Complaint> fresh = complaints.stream().filter(heeded::add).toList();
        complaints.clear();
        fresh.forEach(each ->
                each.depot().loop().schedule(0, () -> each.depot().replica().trust(each.train())));
        return !fresh.isEmpty();
    }

    private boolean holdsFreedWritesLackedBy(Machine depot, String train) {
        WriteSet ordinary = recoverableBefore
                .plus(fleet.clients().saved().minus(savedBefore))
                .plus(depot.held());
        return fleet.machinesThatAre(Role.TRAIN).stream()
                .anyMatch(each -> each.settings().name().equals(train) && !ordinary.containsAll(each.held()));
    }

    private boolean hasFreedParcelOf(Machine holder, String train) {
        return parcelsOf(holder).stream()
                .anyMatch(parcel -> parcel.lacksNeeds()
                        && parcel.claimants().stream()
                                .anyMatch(each -> each.writer().equals(train)));
    }

    /** The writes in some log or store, and those in parcels whose needs can be met from them. */
    private WriteSet recoverableWrites() {
        List<Parcel> parcels = fleet.machines().stream()
                .flatMap(machine -> parcelsOf(machine).stream())
                .toList();
        WriteSet writes =
                WriteSet.union(fleet.machines().stream().map(Machine::heldWhole).toList());
        WriteSet before;
        do {
            before = writes;
            for (Parcel parcel : parcels) {
                WriteSet with = writes.plus(writesOf(parcel));
                ClockMap claims =
                        parcel.needs().where(need -> need.clock() != 0).union(parcel.lastTags());
                if (!parcel.lacksNeeds() && with.containsAll(fleet.ledger().claimedBy(claims))) {
                    writes = with;
                }
            }
        } while (!writes.equals(before));
        return writes;
    }

    private WriteSet writesOf(Parcel parcel) {
        return WriteSet.of(parcel.blocks().stream()
                .flatMap(block -> block.writes().stream())
                .mapToInt(write -> fleet.ledger().numberOf(write.tag())));
    }

    private static List<Parcel> parcelsOf(Machine machine) {
        List<Parcel> parcels = new ArrayList<>();
        machine.process().outbox().forEach(entry -> parcels.add(entry.parcel()));
        return parcels;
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
