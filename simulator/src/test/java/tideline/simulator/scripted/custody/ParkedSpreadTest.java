package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.host.Lane;
import tideline.sync.wire.ParcelMessage;

/** Parking and admitting a parcel costs far more than logging its writes from a stream, so few depots may do it. */
class ParkedSpreadTest extends Script {
    @RepeatedTest(SEEDS)
    void aParcelThatNoDepotCanAdmitGoesOneLinkFurtherOnlyOnceItsGiverIsGone() {
        Machine train = fleet.addTrain("train-1", "depot-7", "depot-5");
        List<Machine> depots = addDepots(7);
        List<Machine> near = depots.subList(0, 5);
        fleet.clients().use(2_000, 400);
        fleet.converge();
        near.forEach(one -> depots.subList(5, 7).forEach(far -> fleet.network().separate(one, far)));
        for (int batch = 0; batch < 10; batch++) {
            save(depots.getLast(), 50);
        }
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().setRoute(train, near.getLast(), NetworkRoute.slow(1));
        fleet.network().separate(train, depots.getLast());

        save(train, 5);
        fleet.runUntil(() -> countKeepers(near) > 0);
        fleet.runFor(ofSeconds(10));
        assertEquals(2, countKeepers(near));

        near.getLast().cutPower();
        fleet.runFor(ofSeconds(20));
        assertTrue(countKeepers(near.subList(0, 4)) >= 2);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aBusyDepotPassesOnNoParcelThatItIsAboutToAdmit() {
        Machine train = fleet.addTrain("train-1", "depot-3", "depot-1");
        List<Machine> all = addDepots(3);
        List<Machine> depots = all.subList(0, 2);
        fleet.converge();
        depots.forEach(other -> fleet.network().separate(all.getLast(), other));
        save(train, 5);
        fleet.runUntil(() -> train.status().unsentWrites() == 0);
        Runnable back = fleet.network().isolate(train);
        fleet.scrap(all.getLast());
        fleet.retire("depot-3", depots.getFirst());
        fleet.runFor(BEYOND_RETENTION);
        fleet.runUntil(() -> train.status().log().writes() == 0);
        depots.getFirst().slowDown(Lane.BULK, 2_000, 2_500);
        boolean[] wasPassedOn = {false};
        fleet.network()
                .eavesdrop((_, to, message) -> wasPassedOn[0] |= to == depots.getLast()
                        && message instanceof ParcelMessage.Offer offer
                        && !offer.parcels().isEmpty());

        back.run();
        runUntilCaughtUp(depots.getLast());

        assertFalse(wasPassedOn[0]);
        finish();
    }

    private static long countKeepers(List<Machine> depots) {
        return depots.stream()
                .filter(depot -> depot.status().outbox().parkedWrites() == 5)
                .count();
    }
}
