package tideline.simulator.scripted.counters;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Revert;
import tideline.sync.model.ReplicaEvent;

/** A machine that is reverted with its memory and its wall clock continues one running total twice. */
class ForkedCountersTest extends CounterScript {
    private static final int FIRST_INCREMENTS = 5;
    private static final List<Integer> SECOND_INCREMENTS = List.of(1, 3, FIRST_INCREMENTS, 9);

    private Machine train;
    private Revert revert;

    @RepeatedTest(SEEDS)
    void eachIncrementCountsOnceWhicheverBranchIsLonger() {
        for (int second : SECOND_INCREMENTS) {
            for (boolean restarts : List.of(false, true)) {
                fork(second, false);
                if (restarts) {
                    train.cutPower();
                    train.start();
                }
                finish();
                requireExactSum(false);
            }
        }
    }

    /** The depot's total overwrites the writer's earlier ones, which says nothing of their increments. */
    @RepeatedTest(SEEDS)
    void eachIncrementCountsOnceThoughTheFirstBranchHasLeftEveryLog() {
        for (int second : SECOND_INCREMENTS) {
            fork(second, true);
            finish();
            requireExactSum(true);
        }
    }

    /** A writer whose stamps are ahead of its wall clock only counts them up, so both branches have the same ones. */
    @RepeatedTest(SEEDS)
    void andThoughBothBranchesEndWithTheSameTagAndStamp() {
        Machine depot = addDepots(2).getFirst();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(train, 1);
        train.jumpWallClock(-RETENTION.toMillis());
        revert = new Revert(fleet, train, 0, true);
        increment(2);
        outlastTheLogs(depot);
        fleet.network().isolate(train);
        revert.revert();
        increment(2);

        finish();
        requireExactSum(true);
    }

    @RepeatedTest(SEEDS)
    void eachIncrementCountsOnceThoughTheWriterLosesItsLogAndStore() {
        for (int second : SECOND_INCREMENTS) {
            fork(second, false);
            train.damageLog();
            train.loseStore();
            train.start();
            finish();
            requireExactSum(false);
        }
    }

    /** The neighbour has the first branch, and knows that its tags are settled. */
    @RepeatedTest(SEEDS)
    void theOnlyHolderOfTheSecondBranchDropsNothingOnANeighboursWord() {
        for (boolean outlastsLogs : List.of(false, true)) {
            startAfresh();
            Machine depot = addDepots(2).getFirst();
            fleet.neighbours(List.of("train-1", "train-2"));
            train = fleet.addTrain("train-1", "depot-1");
            Machine neighbour = fleet.addTrain("train-2", "depot-1");
            fleet.converge();
            revert = new Revert(fleet, train, 0, true);
            increment(FIRST_INCREMENTS);
            fleet.runFor(ofSeconds(15));
            if (outlastsLogs) {
                outlastTheLogs(depot);
            }
            fleet.cutOffFromDepots(List.of(train, neighbour));
            Runnable meetsNeighbour = fleet.network().separate(train, neighbour);
            revert.revert();
            increment(3);
            meetsNeighbour.run();
            fleet.runFor(ofSeconds(30));
            outlastTheLogs(depot);

            finish();
            requireExactSum(true);
        }
    }

    @RepeatedTest(SEEDS)
    void partedDepotsShowTheSumOfBothBranchesAtLeastAsAConflict() {
        for (int second : SECOND_INCREMENTS) {
            startAfresh();
            fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
            List<Machine> depots = addDepots(2);
            train = fleet.addTrain("train-1", "depot-1", "depot-2");
            fleet.converge();
            fleet.network().separate(depots.getFirst(), depots.getLast());
            Runnable reachesLast = fleet.network().separate(train, depots.getLast());
            revert = new Revert(fleet, train, 0, true);
            increment(FIRST_INCREMENTS);
            fleet.runFor(ofSeconds(15));
            fleet.network().separate(train, depots.getFirst());
            reachesLast.run();
            revert.revert();
            increment(second);
            fleet.runUntil(() -> depots.getLast().shown().containsAll(train.shown()));
            fleet.runFor(ofSeconds(3));
            fleet.scrap(train);

            finish();
            for (Machine depot : depots) {
                List<Long> sums = revert.sumsAt(depot);
                assertTrue(sums.stream().anyMatch(revert::isExact), () -> depot + " shows " + sums);
            }
        }
    }

    /** The original has never sent the write, and so takes it for a fork unless the depot can show that it had it. */
    @RepeatedTest(SEEDS)
    void anUpdateThatACopyOfItsDiskHasDeliveredStaysDeleted() {
        Machine depot = addDepots(2).getFirst();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().isolate(train);
        fleet.runFor(ofSeconds(15));
        update(train, inc(1), add(1));
        train.replaceStoreWhenGivenUp();
        Machine clone = fleet.addClone(train);
        fleet.runUntil(() -> read(depot, ID) != null);
        fleet.scrap(clone);
        save(depot, Op.DELETE, Merge.KEEP, ID);
        outlastTheLogs(depot);

        finish();

        requireEverywhere("s");
        assertFalse(wasReported(ReplicaEvent.ForkFound.class));
    }

    private void fork(int secondIncrements, boolean outlastsLogs) {
        startAfresh();
        Machine depot = addDepots(2).getFirst();
        fleet.addTrain("train-2", "depot-2");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        revert = new Revert(fleet, train, 0, true);
        increment(FIRST_INCREMENTS);
        fleet.runUntil(() -> train.status().unsentWrites() == 0);
        fleet.runFor(ofSeconds(2));
        if (outlastsLogs) {
            outlastTheLogs(depot);
        }
        fleet.network().isolate(train);
        revert.revert();
        increment(secondIncrements);
    }

    private void increment(int times) {
        fleet.runUntil(revert::areAllAnswered);
        for (int i = 0; i < times; i++) {
            revert.increment();
            fleet.runFor(ofMillis(100));
        }
        fleet.runUntil(revert::areAllAnswered);
    }

    private void requireExactSum(boolean mayConflict) {
        for (Machine machine : fleet.machines()) {
            List<Long> sums = revert.sumsAt(machine);
            assertTrue(revert.isExactOrSaysWhy(sums), () -> machine + " shows " + sums);
            if (!mayConflict) {
                assertEquals(1, sums.size(), () -> machine + " shows " + sums);
            }
        }
    }
}
