package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.ExpectedToFail;
import tideline.simulator.world.Machine;

/** Two copies of a train run at once, and only one of them has a write of its neighbour's. */
class ClonedNeighbourTest extends StateScript {
    @RepeatedTest(SEEDS)
    @ExpectedToFail(bug = "N632", saying = "it denies its own write")
    void oneCopyDoesNotAnswerARollCallForTheOther() {
        Machine depot = fleet.addDepot("depot-1");
        List<Machine> trains = addYard(2, "depot-1");
        Machine train = trains.getFirst();
        Machine holder = trains.getLast();
        Machine clone = fleet.addClone(holder);
        Runnable cloneBack = fleet.network().isolate(clone);
        fleet.network().separate(holder, depot);
        Runnable toDepot = fleet.network().separate(train, depot);
        fleet.runFor(ofSeconds(15));
        save(train, Op.PUT, Merge.KEEP, "last", Field.of("speed", "40"));
        runUntilCaughtUp(holder);
        fleet.network().isolate(holder);

        wipe(train);
        toDepot.run();
        clone.start();
        cloneBack.run();
        fleet.runFor(ofSeconds(40));

        assertTrue(train.state() == RESTORING || read(train, "last") != null, "it denies its own write");
    }
}
