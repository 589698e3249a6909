package tideline.simulator.scripted.scope;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;

import org.junit.jupiter.api.RepeatedTest;
import tideline.sync.host.Lane;
import tideline.sync.model.Wait;

class SlowCatchUpTest extends RangeScript {
    @RepeatedTest(SEEDS)
    void aTrainThatHasYetToLearnAWritersNewClockIsNotStranded() {
        startWith(NARROW);
        save(otherDepot, 1);
        runUntilCaughtUp(train);
        Runnable exit = fleet.network().isolate(train);
        for (int batch = 0; batch < 60; batch++) {
            save(depot, 10);
        }
        otherDepot.kill();
        otherDepot.start();
        fleet.runFor(ofSeconds(8));
        save(otherDepot, 1);
        // The map in a handshake may be a little old.
        fleet.runFor(ofSeconds(6));
        train.slowDown(Lane.BULK, 30_000, 30_001);
        exit.run();

        for (int step = 0; step < 100; step++) {
            fleet.runFor(ofMillis(250));
            assertFalse(train.status().waitingFor().contains(Wait.forStrandedCover()));
        }
        assertFalse(train.shown().containsAll(fleet.clients().saved()), "it caught up too soon to tell");
        train.workWithoutDelay();
        finishWith(NARROW);
    }
}
