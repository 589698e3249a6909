package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.range.RangeSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

class ParkedSpreadTest extends Script {
    @RepeatedTest(SEEDS)
    void aParcelThatNoDepotCanAdmitGoesOneLinkFurtherOnlyOnceItsGiverIsGone() {
        List<Machine> depots = addDepots(7);
        List<Machine> near = depots.subList(0, 5);
        Machine train = fleet.addScopedTrain("train-1", RangeSet.parse(List.of("notes")), "depot-7", "depot-5");
        fleet.converge();
        near.forEach(one -> depots.subList(5, 7).forEach(far -> fleet.network().separate(one, far)));
        save(depots.getLast(), 3);
        fleet.runFor(ofSeconds(20));
        fleet.network().separate(train, depots.getLast());

        save(train, 5);
        fleet.runFor(ofSeconds(40));
        assertEquals(2, countKeepers(near));

        near.getLast().cutPower();
        fleet.runFor(ofSeconds(20));
        assertTrue(countKeepers(near.subList(0, 4)) >= 2);
        finish();
    }

    private static long countKeepers(List<Machine> depots) {
        return depots.stream()
                .filter(depot -> depot.status().outbox().parkedWrites() == 5)
                .count();
    }
}
