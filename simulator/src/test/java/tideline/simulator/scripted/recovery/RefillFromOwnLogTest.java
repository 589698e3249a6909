package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;

import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

/** A depot loses its store, and its intact log has the only copies of its latest writes. A train has the earlier ones. */
class RefillFromOwnLogTest extends Script {
    @RepeatedTest(SEEDS)
    void itTakesThemAllBackAlthoughABlindWriteHasSearchedThatLogForStamps() {
        Machine depot = addDepotWithWitness();
        Machine fast = fleet.addTrain("fast", "depot-1");
        fleet.converge();
        Runnable back = fleet.network().isolate(fast);
        fast.kill();
        fast.jumpWallClock(ofHours(10).toMillis());
        fast.start();
        save(fast, 1);
        back.run();
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        finish();
        fleet.network().isolate(depot);
        keepWriting(depot);
        fleet.runFor(ofSeconds(30));
        keepWriting();
        runUntilOutboxIsEmpty(depot);

        depot.loseStore();
        depot.start();
        save(depot, 1);

        finish();
    }
}
