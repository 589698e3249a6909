package tideline.simulator.run;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tideline.simulator.model.Violation;
import tideline.simulator.world.Fleet;

class SeedLimitTest {
    private final Fleet fleet = new Fleet(1);

    @Test
    void aRunThatGoesRoundInCirclesFails() {
        fleet.addDepot("depot");

        var failure = assertThrows(
                Violation.class,
                () -> new SeedLimit(ofMinutes(1), ofMinutes(10)).run(fleet, _ -> {
                    while (true) {
                        fleet.runFor(ofSeconds(1));
                    }
                }));

        assertEquals("the run has not ended after 60000 ms of simulated time", failure.getMessage());
    }

    @Test
    void aStepThatNeverReturnsFails() {
        var failure = assertThrows(
                Violation.class,
                () -> new SeedLimit(ofMinutes(1), ofMillis(100)).run(fleet, _ -> {
                    while (!Thread.interrupted()) {
                        Thread.onSpinWait();
                    }
                    return fleet;
                }));

        assertEquals("the run has not ended after 100 ms of a core", failure.getMessage());
    }

    @Test
    void timeWithoutACoreDoesNotCount() {
        var limit = new SeedLimit(ofMinutes(1), ofSeconds(2));

        assertSame(
                fleet,
                limit.run(
                        fleet,
                        _ -> new CompletableFuture<Fleet>()
                                .completeOnTimeout(fleet, 3, TimeUnit.SECONDS)
                                .join()));
    }
}
