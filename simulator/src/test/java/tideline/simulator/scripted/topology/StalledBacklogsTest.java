package tideline.simulator.scripted.topology;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.scripted.Storm;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaState;

/** A train whose disk is full stays linked and takes nothing, so its backlog only gets older. */
class StalledBacklogsTest extends Script {
    @RepeatedTest(1)
    void trainsWithFullDisksLeaveRoomForOneThatCanTakeItsBacklog() {
        Storm storm = new Storm(fleet, Storm.TUNING);
        List<Machine> full = storm.addTrains(128, "depot-1");
        List<Machine> healthy = storm.addTrains(1, "depot-1");
        fleet.converge();
        storm.leave(full);
        storm.leave(healthy);
        storm.miss(2);
        full.forEach(train -> train.leaveRoomFor(0));
        storm.bringBack(full, 1_000);
        fleet.runFor(ofSeconds(120));
        storm.bringBack(healthy, 0);
        fleet.runFor(ofSeconds(120));

        assertEquals(ReplicaState.CURRENT, healthy.getFirst().state());
    }
}
