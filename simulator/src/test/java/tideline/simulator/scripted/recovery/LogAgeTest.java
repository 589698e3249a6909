package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

/** The log ages by the time for which its replica has run, so no wall clock can empty it, or keep it for ever. */
class LogAgeTest extends Script {
    private Machine depot;
    private Machine train;

    @BeforeEach
    void addFleet() {
        depot = addDepotWithWitness();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(depot, 1);
        fleet.converge();
        train.kill();
    }

    @RepeatedTest(SEEDS)
    void aStartWithAWallClockThatIsFastCostsAnAbsentTrainNoSnapshot() {
        writeFor(ofSeconds(10));
        restartWithClockMoved(ofDays(1));
        writeFor(ofSeconds(10));

        finish();
        assertEquals(0, snapshotsInstalled());
    }

    @RepeatedTest(SEEDS)
    void norDoesTheNextStartAfterOneThatWasSlow() {
        restartWithClockMoved(ofDays(-1));
        writeFor(ofSeconds(10));
        restartWithClockMoved(ofDays(1));
        writeFor(ofSeconds(10));

        finish();
        assertEquals(0, snapshotsInstalled());
    }

    @RepeatedTest(SEEDS)
    void shortRunsAddUpToTheRetention() {
        for (int run = 0; run < 6; run++) {
            writeFor(RETENTION.dividedBy(3));
            restartWithClockMoved(ofDays(-1));
        }

        finish();
        assertEquals(1, snapshotsInstalled());
    }

    private void writeFor(Duration time) {
        keepWriting(depot);
        fleet.runFor(time);
        keepWriting();
    }

    private void restartWithClockMoved(Duration by) {
        depot.kill();
        depot.jumpWallClock(by.toMillis());
        depot.start();
    }
}
