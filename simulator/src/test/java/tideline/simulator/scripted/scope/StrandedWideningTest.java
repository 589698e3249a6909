package tideline.simulator.scripted.scope;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Wait;

/** Every depot loses its disk while a train waits for a depot's map, as the last step of widening its scope. */
class StrandedWideningTest extends RangeScript {
    @RepeatedTest(SEEDS)
    void depotsThatHaveAcceptedTheLossStayCurrentAndTheTrainGoesOnSayingThatItIsStranded() {
        startWith(NARROW);
        changeScope(WIDE);
        runUntilMidSnapshot();
        save(train, 1);
        fleet.runUntil(() -> train.process().store().scope().held().contains(WIDE));
        List<Machine> depots = List.of(depot, otherDepot);
        depots.forEach(each -> each.restore(DiskImage.blank()));
        depots.forEach(Machine::start);
        fleet.runFor(ofSeconds(40));
        assertEquals(NARROW, held());

        depots.forEach(Machine::acceptLoss);
        fleet.runFor(ofSeconds(25));

        for (int second = 0; second < 60; second++) {
            fleet.runFor(ofSeconds(1));
            depots.forEach(each -> assertEquals(ReplicaState.CURRENT, each.state()));
            assertTrue(train.status().waitingFor().contains(Wait.forStrandedCover()));
        }
    }
}
