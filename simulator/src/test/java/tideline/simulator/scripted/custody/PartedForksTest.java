package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.simulator.scripted.ExpectedToFail;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Revert;
import tideline.sync.model.ReplicaEvent;

/** A train gives one branch to each side of a partition. Neither side had the other's tags, so the train suspects nothing. */
class PartedForksTest extends Script {
    private Machine train;

    @RepeatedTest(SEEDS)
    void theDepotsMergeBothBranchesWithoutTheirWriter() {
        for (int[] sides : new int[][] {{1, 1}, {2, 1}, {1, 2}}) {
            for (int secondWrites : List.of(2, 5, 12)) {
                forkAcrossPartition(sides[0], sides[1], secondWrites);
                fleet.scrap(train);

                finish();
            }
        }
    }

    @RepeatedTest(SEEDS)
    void evenIfTheWriterHasBroughtTheEndOfTheSecondBranchToTheFirstSide() {
        Runnable goBack = forkAcrossPartition(2, 1, 12);

        goBack.run();
        fleet.runFor(ofSeconds(15));

        finish();
    }

    @RepeatedTest(SEEDS)
    void writesThatATrainHasCarriedToBothSidesAreNoFork() {
        forkAcrossPartition(1, 1, 0);

        finish();
        fleet.runFor(ofSeconds(20));

        assertFalse(wasReported(ReplicaEvent.ForkFound.class));
    }

    @ExpectedToFail(bug = "L17", saying = "replicas differ")
    @RepeatedTest(1)
    void branchesThatEachSideHasSettledAreMergedToo() {
        forkAcrossPartition(2, 2, 5);

        finish();
    }

    /** Returns what takes the train back to the first side. */
    private Runnable forkAcrossPartition(int firstSide, int secondSide, int secondWrites) {
        startAfresh();
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        List<Machine> depots = addDepots(firstSide + secondSide);
        train = fleet.addTrain("train-1", "depot-1", depots.getLast().toString());
        fleet.converge();
        for (Machine one : depots.subList(0, firstSide)) {
            depots.subList(firstSide, depots.size())
                    .forEach(other -> fleet.network().separate(one, other));
        }
        Runnable reachesLast = fleet.network().separate(train, depots.getLast());
        var revert = new Revert(fleet, train, 2);
        revert.write("first", 5);
        fleet.runFor(ofSeconds(15));
        Runnable reachesFirst = fleet.network().separate(train, depots.getFirst());
        reachesLast.run();
        revert.revert();
        revert.write("second", secondWrites);
        fleet.runUntil(() -> revert.areAllAnswered() && depots.getLast().shown().containsAll(train.shown()));
        fleet.runFor(ofSeconds(3));
        return () -> {
            fleet.network().separate(train, depots.getLast());
            reachesFirst.run();
        };
    }
}
