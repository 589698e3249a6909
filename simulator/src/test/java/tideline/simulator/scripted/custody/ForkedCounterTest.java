package tideline.simulator.scripted.custody;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.range.RangeSet;
import tideline.record.update.Operators;
import tideline.simulator.model.Ledger;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Revert;
import tideline.sync.model.ReplicaSettings;

/** A machine that is reverted with its memory and its wall clock continues one running total twice. */
class ForkedCounterTest extends Script {
    private static final Key KEY = new Key(Ledger.FORKED_COLLECTION, "counter");
    private static final int FIRST_WRITES = 5;

    private RangeSet scope = RangeSet.ALL;

    @RepeatedTest(SEEDS)
    void eachIncrementCountsOnceWhicheverBranchIsLonger() {
        IntStream.of(1, FIRST_WRITES, 12).forEach(secondWrites -> fork(secondWrites, Duration.ZERO, false));
    }

    @RepeatedTest(SEEDS)
    void eachIncrementCountsOnceThoughTheWriterRestartsBeforeItLinks() {
        IntStream.of(1, FIRST_WRITES, 12).forEach(secondWrites -> fork(secondWrites, Duration.ZERO, true));
    }

    /** A second increment that was unsent at the snapshot would count twice here, so a conflict shows the sum without those that may. */
    @RepeatedTest(SEEDS)
    void eachIncrementCountsOnceThoughTheFirstBranchHasLeftEveryLog() {
        IntStream.of(1, FIRST_WRITES, 12).forEach(secondWrites -> fork(secondWrites, BEYOND_RETENTION, false));
    }

    /** Nothing says how many of the shorter branch's increments the longer has too. */
    @RepeatedTest(SEEDS)
    void incrementsThatMayBeLeftOutShowAsAConflictUntilTheCounterIsSet() {
        fleet.reclaimAfter(ReplicaSettings.NEVER);
        List<Machine> depots = addDepots(4);
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-4");
        fleet.converge();
        depots.subList(0, 2)
                .forEach(one ->
                        depots.subList(2, 4).forEach(other -> fleet.network().separate(one, other)));
        Runnable reachesLast = fleet.network().separate(train, depots.getLast());
        var revert = new Revert(fleet, train, 0);
        increment(revert, train, 1, 1);
        increment(revert, train, 100, 4);
        revert.write("first", 1);
        deliver(revert, train, depots.getFirst(), BEYOND_RETENTION);

        fleet.network().separate(train, depots.getFirst());
        revert.revert();
        reachesLast.run();
        increment(revert, train, 1, 1);
        increment(revert, train, 10_000, 5);
        deliver(revert, train, depots.getLast(), BEYOND_RETENTION);
        fleet.scrap(train);
        finish();
        requireEverywhere(50_001, List.of(Field.of("n", "50402")));

        revert.request(
                depots.getFirst(),
                List.of(new Edit(Op.PATCH, Merge.KEEP, KEY, List.of(Field.of("n", "7")), List.of())));
        fleet.runUntil(revert::areAllAnswered);
        finish();
        requireEverywhere(7, List.of());
    }

    /** The depot copies its total at the point where the two logs agree again. That must not count beside its later ones. */
    @RepeatedTest(SEEDS)
    void eachIncrementCountsOnceThoughANeighbourHasLoggedPartsOfBothBranches() {
        Machine depot = addDepotWithWitness();
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine train = fleet.addTrain("train-1", "depot-1");
        Machine neighbour = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        Runnable isBack = fleet.network().separate(train, depot);
        fleet.network().separate(neighbour, depot);
        fleet.runFor(Duration.ofSeconds(15));
        var revert = new Revert(fleet, train, 0);
        revert.write("first", 3);
        fleet.runUntil(() -> revert.areAllAnswered() && revert.isAllShownBy(neighbour));
        fleet.network().separate(train, neighbour);
        revert.revert();
        increment(revert, train, 100, 6);
        fleet.runUntil(revert::areAllAnswered);
        train.process().outbox().forEach(entry -> neighbour.process().outbox().keep(List.of(entry.parcel())));
        fleet.runUntil(() -> neighbour.held().containsAll(train.held()));
        isBack.run();
        deliver(revert, train, depot, Duration.ZERO);
        fleet.scrap(train);
        finish();
        requireEverywhere(600, List.of());
    }

    /** The depot's total overwrites the writer's earlier ones, which says nothing of their increments. */
    @RepeatedTest(SEEDS)
    void noIncrementOfAShorterBranchIsDroppedForSeemingSuperseded() {
        Machine depot = addDepotWithWitness();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        var revert = new Revert(fleet, train, 0);
        increment(revert, train, 1, 1);
        fleet.runFor(Duration.ofSeconds(1));
        increment(revert, train, 100, FIRST_WRITES);
        deliver(revert, train, depot, BEYOND_RETENTION);

        Runnable exit = fleet.network().isolate(train);
        revert.revert();
        increment(revert, train, 1, 1);
        increment(revert, train, 10_000, 3);
        fleet.runUntil(revert::areAllAnswered);
        exit.run();
        finish();
        requireEverywhere(30_501, List.of(Field.of("n", "501")));
    }

    @RepeatedTest(SEEDS)
    void eachIncrementCountsOnceOutsideTheWritersScope() {
        scope = RangeSet.parse(List.of("photos"));
        IntStream.of(1, FIRST_WRITES, 12).forEach(secondWrites -> fork(secondWrites, BEYOND_RETENTION, false));
    }

    private void fork(int secondWrites, Duration revertedBy, boolean restarts) {
        startAfresh();
        addDepots(2);
        fleet.addTrain("train-2", "depot-2");
        Machine train = fleet.addScopedTrain("train-1", scope, "depot-1");
        fleet.converge();

        var revert = new Revert(fleet, train, 0);
        increment(revert, train, 1, 1);
        increment(revert, train, 100, FIRST_WRITES);
        deliver(revert, train, fleet.at("depot-1"), revertedBy);

        Runnable exit = fleet.network().isolate(train);
        revert.revert();
        // The same write again, which is how the simulator brings a machine back to its snapshot.
        increment(revert, train, 1, 1);
        increment(revert, train, 10_000, secondWrites);
        fleet.runUntil(revert::areAllAnswered);
        if (restarts) {
            train.cutPower();
            train.start();
        }
        exit.run();
        finish();

        int sum = 1 + 100 * FIRST_WRITES + 10_000 * secondWrites;
        // A total that is copied from a record shows only its last two increments to be its branch's own.
        int doubtful = 10_000 * Math.min(secondWrites, FIRST_WRITES - 2);
        requireEverywhere(
                sum, revertedBy.isZero() ? List.of() : List.of(Field.of("n", Integer.toString(sum - doubtful))));
    }

    private void deliver(Revert revert, Machine train, Machine depot, Duration thenWait) {
        fleet.runUntil(() -> revert.areAllAnswered() && train.status().unsentWrites() == 0);
        for (long second = 0; second < thenWait.toSeconds() + 2; second++) {
            fleet.clients().write(depot, 1);
            fleet.runFor(Duration.ofSeconds(1));
        }
    }

    private void requireEverywhere(int sum, List<Field> conflicts) {
        for (Machine machine :
                fleet.machines().stream().filter(each -> !each.isScoped()).toList()) {
            Merged record = machine.process().store().shown().get(KEY);
            assertEquals(List.of(Field.of("n", Integer.toString(sum))), record.body());
            assertEquals(
                    conflicts,
                    record.conflicts().stream().map(Merged.Conflict::field).toList());
        }
    }

    private static void increment(Revert revert, Machine writer, long amount, int times) {
        for (int i = 0; i < times; i++) {
            revert.request(
                    writer,
                    List.of(new Edit(Op.PATCH, Merge.KEEP, KEY, List.of(Operators.increment("n", amount)), List.of())));
        }
    }
}
