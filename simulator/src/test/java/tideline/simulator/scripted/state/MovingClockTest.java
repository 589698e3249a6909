package tideline.simulator.scripted.state;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaEvent;

class MovingClockTest extends StateScript {
    @RepeatedTest(SEEDS)
    void aTrainThatWaitsLongForAnAbsentDepotsWritesKeepsItsLink() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        Runnable arrive = fleet.network().separate(train, depots.getLast());
        fleet.runFor(ofSeconds(30));
        fleet.network().separate(depots.getFirst(), depots.getLast());
        train.leaveRoomFor(0);
        saveBacklog(depots.getFirst());
        fleet.runFor(ofSeconds(8));
        fleet.network().isolate(depots.getFirst());
        arrive.run();
        fleet.runFor(ofMinutes(1));

        fleet.listen((_, event) -> assertFalse(event instanceof ReplicaEvent.LinkDown, event::toString));
        train.loop().letStepsTakeTime();
        fleet.runFor(ofMinutes(10));

        assertEquals("depot-2", sourceOf(train));
    }
}
