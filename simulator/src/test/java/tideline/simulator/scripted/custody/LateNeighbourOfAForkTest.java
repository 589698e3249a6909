package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Revert;
import tideline.sync.model.ReplicaEvent;

class LateNeighbourOfAForkTest extends Script {
    @RepeatedTest(SEEDS)
    void aNeighbourThatTakesTheSecondBranchAfterTheForkIsFoundGetsTheFirst() {
        Machine depot = addDepots(2).getFirst();
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine train = fleet.addTrain("train-1", "depot-1");
        Machine neighbour = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        Runnable neighbourIsBack = fleet.network().isolate(neighbour);
        var revert = new Revert(fleet, train, 1);
        revert.write("first", 4);
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION.multipliedBy(2));
        keepWriting();
        Runnable leaveTunnel = fleet.network().isolate(train);
        revert.revert();
        revert.write("second", 6);
        fleet.runUntil(revert::areAllAnswered);
        leaveTunnel.run();
        fleet.runUntil(() -> wasReported(ReplicaEvent.ForkFound.class));

        fleet.cutOffFromDepots(List.of(train, neighbour));
        neighbourIsBack.run();
        fleet.runFor(ofSeconds(30));

        finish();
    }
}
