package tideline.simulator.world;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.merge.RecordState;
import tideline.simulator.model.StoreContents;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;

/** The checks that end a run: promise 4, and what should follow it. */
public record Convergence(Fleet fleet) {
    private static final String DIFFER = "replicas differ";
    private static final Duration PROMISED = Duration.ofSeconds(60);
    private static final Duration SETTLING = Duration.ofSeconds(12);

    /** Longer than a train takes to move to another depot, and its neighbours to follow. */
    private static final Duration MOVING = Duration.ofSeconds(8);

    /** In a large fleet, a depot that was slow gets its place in the tree back after this long. */
    private static final Duration SLOWNESS_REMEMBERED = Duration.ofSeconds(30);

    /**
     * Within a minute, every replica must show every write that any surviving disk holds, with the same records, and
     * know that it is current.
     */
    public void require() {
        require(() -> false);
    }

    /** @param hasHelped asked all the while, and the minute begins again if an operator has had to step in */
    public void require(BooleanSupplier hasHelped) {
        require(hasHelped, () -> {});
    }

    /** @param finishCommands run while replicas differ, which a command on a train can cause. It earns no more time. */
    public void require(BooleanSupplier hasHelped, Runnable finishCommands) {
        long deadline = fleet.nowMillis() + PROMISED.toMillis();
        long healedDeadline = deadline;
        WriteSet beforeCommand = WriteSet.EMPTY;
        int lateCommands = 0;
        for (Optional<String> problem = unsettled(); problem.isPresent(); problem = unsettled()) {
            // A command may free or copy parked writes. Only those get a new minute in which to spread, and only once.
            Violation.unless(
                    fleet.nowMillis() < healedDeadline
                            || (lateCommands <= 1
                                    ? allShow(beforeCommand)
                                    : !problem.get().equals(DIFFER)),
                    "a minute after healing, replicas differ:%n%s",
                    fleet);
            Violation.unless(fleet.nowMillis() < deadline, "a minute after healing, %s:%n%s", problem.get(), fleet);
            // Promise 4 has no operator in it, so none is asked while replicas differ.
            if (problem.get().equals(DIFFER)) {
                finishCommands.run();
            } else if (hasHelped.getAsBoolean()) {
                beforeCommand = fleet.heldAnywhere();
                lateCommands += fleet.nowMillis() < healedDeadline ? 0 : 1;
                deadline = fleet.nowMillis() + PROMISED.toMillis();
            }
            fleet.runFor(Duration.ofMillis(250));
        }
        WriteSet all = fleet.heldAnywhere();
        Machine full = fleet.machines().stream()
                .filter(machine -> !machine.isScoped())
                .findFirst()
                .orElseThrow();
        SortedMap<Key, RecordState> first = full.process().store().shown().records();
        List<Merged> expected = StoreContents.visible(first);
        Violation.unless(fleet.ledger().addUpTo(all, first), "%s is not what the writes add up to", expected);
        for (Machine machine : fleet.machines()) {
            List<Merged> records =
                    StoreContents.visible(machine.process().store().shown().records());
            List<Merged> wanted = expected.stream()
                    .filter(record -> machine.wantedScope().contains(record.key()))
                    .toList();
            Violation.unless(records.equals(wanted), "%s holds %s, not %s", machine, records, wanted);
        }
        fleet.clients().requireNoneRefused(all);
    }

    public void requireNothingLost() {
        fleet.ledger().requireWithin(fleet.clients().saved(), fleet.heldAnywhere(), "acknowledged writes are lost");
    }

    /** For a run in which faults may have destroyed every copy of some writes. Only those may be missing. */
    public void requireOnlyDestroyedWritesLost() {
        fleet.losses()
                .requireAccountedFor(fleet.clients().saved(), "acknowledged writes are lost that no fault destroyed");
    }

    /** A fleet that has converged must fall quiet: a loop of requests or redials would otherwise go unnoticed. */
    public void requireRest() {
        int depots = fleet.machinesThatAre(Role.DEPOT).size();
        boolean isLarge =
                depots >= fleet.machines().getFirst().settings().tuning().largeFleetDepots();
        fleet.runFor((isLarge ? SETTLING.plus(SLOWNESS_REMEMBERED) : SETTLING).minus(MOVING));
        long verdictsBefore;
        long movesBefore;
        // A train goes back to its preferred depot at a random moment, and each move takes it further up its list.
        long mostMoves = fleet.milestones().movesBack()
                + (long) fleet.machinesThatAre(Role.TRAIN).size() * (depots - 1);
        do {
            movesBefore = fleet.milestones().movesBack();
            Violation.unless(movesBefore <= mostMoves, "trains are still moving at rest:%n%s", fleet);
            fleet.runFor(MOVING);
            verdictsBefore = fleet.milestones().verdicts();
            fleet.runFor(Duration.ofSeconds(3));
        } while (fleet.milestones().movesBack() > movesBefore);
        Violation.unless(
                fleet.milestones().verdicts() == verdictsBefore, "verdicts are still being given at rest:%n%s", fleet);
        Violation.unless(
                fleet.machines().stream()
                        .allMatch(machine -> machine.replica().stragglers().isEmpty()),
                "there are stragglers at rest:%n%s",
                fleet);
        unsettled().ifPresent(problem -> {
            throw new Violation("at rest, %s:%n%s".formatted(problem, fleet));
        });
    }

    public boolean allSayCurrent() {
        return fleet.machines().stream().allMatch(machine -> machine.isUp() && machine.state() == ReplicaState.CURRENT);
    }

    /** What is still amiss, if anything. */
    private Optional<String> unsettled() {
        WriteSet all = fleet.heldAnywhere();
        if (!allShow(all) || !fleet.machines().stream().allMatch(machine -> all.containsAll(machine.shown()))) {
            return Optional.of(DIFFER);
        }
        if (!allSayCurrent()) {
            return Optional.of("not all say current");
        }
        if (!fleet.machines().stream().allMatch(machine -> machine.status().unsentWrites() == 0)) {
            return Optional.of("some writes are said to be unsent");
        }
        if (fleet.machines().stream().anyMatch(this::parksNeedlessly)) {
            return Optional.of("some parcels are still parked");
        }
        return fleet.clients().allAnswered() ? Optional.empty() : Optional.of("a write has no answer");
    }

    /** A parcel may stay parked only behind a write that is gone. */
    private boolean parksNeedlessly(Machine machine) {
        if (machine.status().outbox().parkedWrites() == 0) {
            return false;
        }
        WriteSet parked = KeptWrites.parkedOn(machine, fleet.ledger());
        return parked.isEmpty()
                || fleet.ledger().destroyed().isEmpty()
                || parked.overlaps(fleet.losses().recoverable());
    }

    private boolean allShow(WriteSet writes) {
        return fleet.machines().stream()
                .allMatch(machine -> machine.isUp()
                        && machine.shown().containsAll(writes)
                        && fleet.reverts().stream().allMatch(revert -> revert.isAllShownBy(machine)));
    }
}
